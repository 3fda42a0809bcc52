package io.muster.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.muster.node.replica.FailedStarts.Ending;
import io.muster.storage.disk.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that tells a start how the run before it ended. A run fills it with the kernel's count of kills for want of memory.
 * A want of memory then empties it, and any other failure deletes or spoils it: see node-jvm.options. So only a kill from
 * outside leaves both the file and the count as they were.
 */
public final class LastRun {
    private static final Logger LOG = LoggerFactory.getLogger(LastRun.class);

    /** How the commands that the dying JVM runs learn of the file. */
    private static final String PATH_VARIABLE = "MUSTER_LAST_RUN";

    private static final String KILL_COUNT = "oom_kill ";

    private static volatile @Nullable Path watched;

    private LastRun() {}

    /** Returns how the last run ended, and watches this one. Where that cannot be done, it will pass for a failure. */
    public static Ending replace(Path file) {
        return replace(file, Path.of("/proc/vmstat"));
    }

    public static Ending replace(Path file, Path kernelCounts) {
        Optional<String> kills = killCount(kernelCounts);
        Ending ending = read(file, kills);
        try {
            Files.deleteIfExists(file); // It may be linked into a copy of the folder.
            if (kills.isPresent() && tellJvmOf(file)) {
                watched = file;
                Files.writeString(file, kills.get());
            }
        } catch (IOException e) {
            LOG.warn("Cannot keep {}: {}", file, e.toString());
            var _ = file.toFile().delete(); // A full disk leaves it empty.
        }
        return ending;
    }

    /** The process is about to end of this. */
    public static void noteFailure(Throwable cause) {
        Path file = watched;
        try {
            if (file != null && cause instanceof OutOfMemoryError) {
                Files.writeString(file, "");
            } else if (file != null) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot keep {}: {}", file, e.toString());
        }
    }

    private static Ending read(Path file, Optional<String> kills) {
        try {
            String text = Files.readString(file, US_ASCII);
            if (text.startsWith(KILL_COUNT) && kills.isPresent()) {
                return text.equals(kills.get()) ? Ending.KILLED : Ending.OUT_OF_MEMORY;
            }
            return text.isEmpty() ? Ending.OUT_OF_MEMORY : Ending.FAILED;
        } catch (IOException _) {
            return Ending.FAILED;
        }
    }

    /** Linux counts for the whole machine, containers included. */
    private static Optional<String> killCount(Path kernelCounts) {
        try (Stream<String> lines = Files.lines(kernelCounts)) {
            return lines.filter(line -> line.startsWith(KILL_COUNT)).findAny();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Returns false if the JVM could die and leave the file as it is. */
    private static boolean tellJvmOf(Path file) {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (!Files.isExecutable(Path.of("/bin/sh"))
                || !Stream.of("OnOutOfMemoryError", "OnError")
                        .allMatch(flag -> options.getVMOption(flag).getValue().contains(PATH_VARIABLE))) {
            return false;
        }
        MethodHandle setenv = Libc.link("setenv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT));
        try (Arena arena = Arena.ofConfined()) {
            String path = file.toAbsolutePath().toString();
            return Libc.call(() ->
                            (int) setenv.invokeExact(arena.allocateFrom(PATH_VARIABLE), arena.allocateFrom(path), 1))
                    == 0;
        }
    }
}
