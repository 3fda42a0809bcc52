package io.muster.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundLogTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aReaderThatStallsCostsLinesAndHoldsNobodyUp() {
        CompletableFuture<Void> reading = new CompletableFuture<>();
        ByteArrayOutputStream read = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                reading.join();
                super.write(bytes, offset, length);
            }
        };
        BackgroundLog log = new BackgroundLog(new PrintStream(read, true, UTF_8));
        PrintStream lines = new PrintStream(log, true, UTF_8);
        lines.println("first");
        for (int i = 0; i < 3000; i++) {
            lines.println("x".repeat(1000));
        }
        log.drain(Duration.ofMillis(1));

        reading.complete(null);
        log.drain(Duration.ofMinutes(1));
        lines.println("last");
        log.drain(Duration.ofMinutes(1));
        assertThat(read.toString(UTF_8))
                .startsWith("first")
                .contains("bytes of this log were dropped")
                .endsWith("last\n")
                .hasSizeLessThan(1_100_000);
    }
}
