package io.muster.tools.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.cli.common.ThisProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs other programs, and this one again. */
final class Processes {
    /** For a JVM that ends too soon to gain from the optimizing compiler. */
    static final List<String> BRIEF_JVM = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx128m");

    private static final String OWN_CLASS_PATH = System.getProperty("java.class.path");

    record Outcome(int status, String output) {}

    private Processes() {}

    /** The command line that runs {@code muster} in a new JVM. */
    static List<String> muster(List<String> jvmFlags, List<String> arguments) {
        return muster(OWN_CLASS_PATH, jvmFlags, arguments);
    }

    static List<String> muster(String classPath, List<String> jvmFlags, List<String> arguments) {
        return java(classPath, jvmFlags, "io.muster.tools.ToolsCommand", arguments);
    }

    static List<String> java(List<String> jvmFlags, Class<?> main, List<String> arguments) {
        return java(OWN_CLASS_PATH, jvmFlags, main.getName(), arguments);
    }

    private static List<String> java(String classPath, List<String> jvmFlags, String main, List<String> arguments) {
        return Stream.of(
                        List.of(ThisProgram.JAVA, "--enable-native-access=ALL-UNNAMED", "-XX:-UsePerfData"),
                        jvmFlags,
                        List.of("-cp", classPath, main),
                        arguments)
                .flatMap(List::stream)
                .toList();
    }

    static Outcome run(List<String> command) throws IOException {
        return outcomeOf(start(command));
    }

    static Outcome signal(String name, long pid) throws IOException {
        return run(List.of("sh", "-c", "kill -s " + name + " " + pid));
    }

    /** All its threads, and whatever it starts from now on. */
    static void confine(long pid, long core) throws IOException {
        Outcome outcome = run(List.of("taskset", "-a", "-p", "-c", "" + core, "" + pid));
        if (outcome.status() != 0) {
            throw new IOException("could not confine process " + pid + ": " + outcome.output());
        }
    }

    /** Other scenarios confine their nodes to the first. */
    static void confineToLastCore(long pid) throws IOException {
        String status = Files.readString(Path.of("/proc/" + pid + "/status"));
        confine(pid, Long.parseLong(status.replaceFirst("(?s).*\\nCpus_allowed_list:[^\\n]*?(\\d+)\\n.*", "$1")));
    }

    static Process start(List<String> command) throws IOException {
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    static Outcome outcomeOf(Process process) throws IOException {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(process.onExit().join().exitValue(), output.strip());
    }
}
