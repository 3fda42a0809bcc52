package io.muster.server.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shares out the cores that a node was given for itself, as by {@code taskset}. Left alone, Linux lets two busy threads
 * take turns on one of them for milliseconds while another is idle.
 */
public final class OwnCores {
    private static final Set<String> PROCESSORS = Set.of("amd64", "aarch64");
    private static final long LOG_SLICE_NANOS = 100_000;

    private OwnCores() {}

    /** Call it once all threads run. Nodes that were given the same cores start at different ones. */
    public static void shareOut(int node, int relayThreads) {
        try {
            List<Integer> cores = find();
            if (relayThreads > 0 && cores.size() == relayThreads + 1) {
                try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
                    threads.forEach(thread -> place(thread, cores, node));
                }
            }
        } catch (IOException notLinux) {
            // The system places the threads.
        }
    }

    /** None if the process may use the whole machine, which others may share, or if the JVM was told to use fewer. */
    private static List<Integer> find() throws IOException {
        List<Integer> online = parse(Files.readString(Path.of("/sys/devices/system/cpu/online")));
        List<Integer> allowed = allowedTo(Path.of("/proc/self")).stream()
                .filter(online::contains)
                .toList();
        boolean own = allowed.size() < online.size()
                && allowed.size() == Runtime.getRuntime().availableProcessors();
        return own && PROCESSORS.contains(System.getProperty("os.arch")) ? allowed : List.of();
    }

    static void place(Path thread, List<Integer> cores, int first) {
        int id = Integer.parseInt(thread.getFileName().toString());
        String name;
        try {
            name = Files.readString(thread.resolve("comm")).strip();
        } catch (IOException ended) {
            return;
        }
        if (name.equals("node")) {
            Scheduler.confine(id, cores.get(first % cores.size()));
        } else if (name.matches("relay-[0-9]+")) {
            int relay = Integer.parseInt(name.substring("relay-".length()));
            Scheduler.confine(id, cores.get((first + 1 + relay) % cores.size()));
        } else if (name.equals("log")) {
            Scheduler.setSlice(id, LOG_SLICE_NANOS); // It wakes several times for each sync, and then hardly works.
        }
    }

    static List<Integer> allowedTo(Path task) throws IOException {
        return parse(
                Files.readString(task.resolve("status")).replaceFirst("(?s).*Cpus_allowed_list:(\\s*\\S+).*", "$1"));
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
