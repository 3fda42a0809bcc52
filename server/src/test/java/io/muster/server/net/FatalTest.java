package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FatalTest {
    @ParameterizedTest
    @ValueSource(strings = {"task", "timer", "turn"})
    void aFailureOnAnEventThreadHaltsTheProcess(String where) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Failing.class.getName(), where)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.waitFor()).isEqualTo(70);
    }

    /** Exits with 0 if it survives. */
    static final class Failing {
        public static void main(String[] where) throws InterruptedException {
            EventThread thread = new EventThread("node", Transport.nio());
            switch (where[0]) {
                case "task" -> thread.execute(Failing::fail);
                case "timer" -> thread.after(1, Failing::fail);
                default -> thread.afterEachBatch(Failing::fail);
            }
            thread.start();
            Thread.sleep(30_000);
        }

        private static boolean fail() {
            throw new OutOfMemoryError("planted");
        }
    }
}
