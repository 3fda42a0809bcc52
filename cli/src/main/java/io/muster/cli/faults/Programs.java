package io.muster.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.cli.MusterCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs other programs, and this one again. */
final class Programs {
    record Outcome(int status, String output) {}

    private Programs() {}

    /** The command line that runs {@code muster} in a new JVM. */
    static List<String> muster(List<String> jvmFlags, List<String> arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return Stream.of(
                        List.of(java, "--enable-native-access=ALL-UNNAMED", "-XX:-UsePerfData"),
                        jvmFlags,
                        List.of("-cp", System.getProperty("java.class.path"), MusterCommand.class.getName()),
                        arguments)
                .flatMap(List::stream)
                .toList();
    }

    static Outcome run(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(process.onExit().join().exitValue(), output.strip());
    }
}
