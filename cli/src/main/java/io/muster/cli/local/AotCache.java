package io.muster.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.ThisProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache for nodes, with their classes and the profiles of their methods. Without it, a fresh node
 * spends its first ten seconds of work in code that gathers those profiles. {@code scripts/launch} picks it by the same rules.
 */
public final class AotCache {
    public static final Path FILE = ThisProgram.JAR.resolveSibling("nodes.aot");

    /** The JVM refuses to start with one of these beside the cache. */
    private static final Pattern RIVAL_FLAGS = Pattern.compile("-Xshare|Archive|ClassList|AOT(Mode|Cache|Conf)");

    /** The profiles shorten a first forest on shared cores, but lengthen small calls' p99. See journal/small-calls-and-the-cache.md. */
    private static final List<String> CLASSES_ALONE =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

    private AotCache() {}

    /**
     * It must have its jar's time, so that one which an earlier release left in the folder is never used. A damaged one would
     * crash a JVM that did not check it.
     */
    static List<String> flagsBeside(List<String> others, boolean withProfiles) throws IOException {
        Stream<String> inherited = Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
                .map(System::getenv)
                .filter(Objects::nonNull);
        boolean suits = Files.exists(FILE)
                && Files.getLastModifiedTime(FILE).equals(Files.getLastModifiedTime(ThisProgram.JAR))
                && Stream.concat(others.stream(), inherited).noneMatch(RIVAL_FLAGS.asPredicate());
        if (!suits) {
            return List.of();
        }
        List<String> flags =
                new ArrayList<>(List.of("-XX:AOTCache=" + FILE, "-XX:+VerifySharedSpaces", "-Xlog:aot*=off"));
        if (!withProfiles) {
            flags.addAll(CLASSES_ALONE);
        }
        return flags;
    }

    /** Has a node write what it has run to this file when it exits. It ends within ten minutes, even if its starter is killed. */
    public static List<String> flagsToRecordIn(String file) {
        return List.of(
                "-XX:AOTMode=record",
                "-XX:AOTConfiguration=" + file,
                "-XX:TieredStopAtLevel=4",
                "-XX:SelfDestructTimer=10");
    }

    public static void makeFrom(Path recording) throws IOException, InterruptedException {
        Path made = recording.resolveSibling(FILE.getFileName());
        List<String> command = new ArrayList<>(List.of(ThisProgram.JAVA));
        command.addAll(JvmFlags.forOneOf(
                1,
                1,
                true,
                List.of("-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + made)));
        // It may go into an image that runs on other processors, so it must hold no machine code.
        command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
        command.addAll(List.of("-cp", ThisProgram.JAR.toString()));
        Process maker = new ProcessBuilder(command).redirectErrorStream(true).start();
        Runtime.getRuntime().addShutdownHook(new Thread(maker::destroyForcibly)); // It ignores Ctrl-C.
        List<String> output = maker.inputReader().lines().toList();
        if (maker.waitFor() != 0) {
            throw CommandFailure.refused("the JVM could not make its cache: " + String.join("\n", output));
        }
        install(made);
    }

    /** In one step, as nodes may be starting, and another process may be installing its own. */
    private static void install(Path made) throws IOException {
        Path next = Files.createTempFile(FILE.resolveSibling("."), "next", ".aot");
        next.toFile().deleteOnExit();
        Files.move(made, next, REPLACE_EXISTING);
        Files.setLastModifiedTime(next, Files.getLastModifiedTime(ThisProgram.JAR));
        Files.move(next, FILE, ATOMIC_MOVE);
    }
}
