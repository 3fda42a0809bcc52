package io.muster.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.replica.FailedStarts.Ending;
import io.muster.server.net.Fatal;
import io.muster.server.net.LastRun;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real JVMs with a node's flags end in each way. */
class LastRunTest {
    private static final String READY = "ready";

    @ParameterizedTest
    @CsvSource({
        "wait, 7, true, KILLED",
        "wait, 8, true, OUT_OF_MEMORY",
        "allocate, 7, true, OUT_OF_MEMORY",
        "halt, 7, true, FAILED",
        "crash, 7, true, FAILED",
        "allocate, 7, false, FAILED"
    })
    void onlyAKillFromOutsidePassesForOne(
            String deed, int kernelKills, boolean hasNodeFlags, Ending expected, @TempDir Path scratch)
            throws Exception {
        Path file = Files.createDirectory(scratch.resolve("a node's; folder")).resolve("last-run");
        Path counts = Files.writeString(scratch.resolve("vmstat"), "pgfault 1\noom_kill 7\n");
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        if (hasNodeFlags) {
            command.add("@" + Path.of("src/main/resources/node-jvm.options").toAbsolutePath());
        }
        command.addAll(List.of("-Xmx256m", "-XX:ActiveProcessorCount=1", "-XX:-CreateCoredumpOnCrash"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Run.class.getName()));
        command.addAll(List.of(file.toString(), counts.toString(), deed));
        Process run = new ProcessBuilder(command)
                .directory(scratch.toFile())
                .redirectErrorStream(true)
                .start();
        try {
            // The output of the others ends when they do.
            assertThat(run.inputReader().lines().anyMatch(READY::equals)).isEqualTo(deed.equals("wait"));
        } finally {
            run.destroyForcibly().waitFor();
        }

        Files.writeString(counts, "pgfault 2\noom_kill " + kernelKills + "\n");
        assertThat(LastRun.replace(file, counts)).isEqualTo(expected);
    }

    static final class Run {
        private Run() {}

        @SuppressWarnings("restricted")
        static void main(String[] arguments) throws IOException, InterruptedException {
            LastRun.replace(Path.of(arguments[0]), Path.of(arguments[1]));
            switch (arguments[2]) {
                case "allocate" -> System.out.println(new long[1 << 28].length);
                case "halt" -> Fatal.halt(new IllegalStateException("planted"));
                case "crash" -> MemorySegment.NULL.reinterpret(1).set(ValueLayout.JAVA_BYTE, 0, (byte) 1);
                default -> {
                    System.out.println(READY);
                    Thread.sleep(Long.MAX_VALUE);
                }
            }
        }
    }
}
