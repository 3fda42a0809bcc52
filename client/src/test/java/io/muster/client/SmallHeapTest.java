package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SmallHeapTest {
    private static final int RESULT_BYTES = 60 << 20;

    @Test
    void aWaitForAResultThatTheHeapCannotHoldFailsAndTheConnectionGoesOn() throws IOException {
        Process worker = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Worker.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(worker.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("OutcomeUnknownException: its result does not fit", "then 7");
    }

    static final class Worker {
        private Worker() {}

        public static void main(String[] arguments) {
            ScriptedCluster cluster = new ScriptedCluster();
            Muster muster = threeNodes().build(cluster);
            var model = muster.value("model").awaitAsync();
            for (; !model.isDone(); cluster.run(1000)) {
                answerAtLength(cluster.next());
            }
            var next = muster.counter("trees").getAsync();
            cluster.next().answer(7);
            System.out.println(ScriptedCluster.failureOf(model) + ", and then " + next.join());
        }

        private static void answerAtLength(Received call) {
            byte[] piece = new byte[64 << 10];
            ByteWriter head = new ByteWriter()
                    .u8(Frames.REPLY)
                    .varint(call.call().requestId())
                    .varint(0)
                    .u8(Status.OK.code());
            call.connection()
                    .deliver(new ByteWriter()
                            .i32(head.size() + RESULT_BYTES)
                            .raw(head.toArray())
                            .raw(piece)
                            .toArray());
            for (int sent = piece.length; sent < RESULT_BYTES; sent += piece.length) {
                call.connection().deliver(piece);
            }
        }
    }
}
