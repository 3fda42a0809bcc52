package io.muster.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AlarmsTest {
    @Test
    void aTickThatThrowsIsRunAgainAndDropsNoOtherClients() {
        Loop loop = Loop.next();
        AtomicBoolean hasThrown = new AtomicBoolean();
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        CompletableFuture<Boolean> others = new CompletableFuture<>();

        loop.execute(() -> {
            loop.wakeAt(new Alarms.Alarm(), 0, () -> {
                if (!hasThrown.getAndSet(true)) {
                    throw new OutOfMemoryError("a test's");
                }
                own.complete(true);
            });
            loop.wakeAt(new Alarms.Alarm(), 0, () -> others.complete(true));
        });

        assertThat(others).succeedsWithin(Duration.ofSeconds(30));
        assertThat(own).succeedsWithin(Duration.ofSeconds(30));
    }
}
