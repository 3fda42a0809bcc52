package io.muster.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cores that a node was given for itself, as by {@code taskset}. Left alone, Linux lets two busy threads share one
 * of them for milliseconds while another is idle, so each such thread keeps to its own.
 */
public final class OwnCores {
    private static final Logger LOG = LoggerFactory.getLogger(OwnCores.class);

    private OwnCores() {}

    /** None if the process may use the whole machine, which others may share, or if the JVM was told to use fewer. */
    public static List<Integer> ofThisProcess() {
        try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
            List<Integer> online = parse(Files.readString(Path.of("/sys/devices/system/cpu/online")));
            List<Integer> allowed = status.filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .flatMap(line -> parse(line.split(":", 2)[1]).stream())
                    .filter(online::contains)
                    .toList();
            boolean own = allowed.size() < online.size()
                    && allowed.size() == Runtime.getRuntime().availableProcessors();
            return own ? allowed : List.of();
        } catch (IOException notLinux) {
            return List.of();
        }
    }

    /** Confines the calling thread, and any that it starts later. */
    @SuppressWarnings("restricted") // A node runs with native access.
    public static void keepThisThreadOn(int core) {
        BitSet cores = new BitSet();
        cores.set(core);
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
            int result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("sched_setaffinity"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                    .invokeExact(0, mask.byteSize(), mask);
            if (result != 0) {
                LOG.warn("The system refused to keep a thread on core {}", core);
            }
        } catch (Throwable e) {
            LOG.warn("Cannot keep a thread on core {}: {}", core, e.toString());
        }
    }

    /** Reads a list such as {@code 0-3,8}. */
    static List<Integer> parse(String list) {
        return Stream.of(list.strip().split(","))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }
}
