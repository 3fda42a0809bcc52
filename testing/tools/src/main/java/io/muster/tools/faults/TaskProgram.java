package io.muster.tools.faults;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.DoubleStream;

/** A worker, as a process of its own, that does level after level of tasks. No two of its attempts are alike. */
final class TaskProgram {
    static final int TASKS = 48;
    static final List<String> MAPS = List.of("left", "right");
    static final String OVER = "the trial is over";

    /** Shorter than a failover, so that leases lapse in one. */
    private static final Duration LEASE = Duration.ofMillis(300);

    private static final long MOST_THINKING_NANOS = 40_000_000;

    /** Two such vectors join a wave. */
    private static final int WAVE_LENGTH = 1100;

    private TaskProgram() {}

    /** Takes the nodes' addresses and a namespace's token. */
    public static void main(String[] arguments) {
        // It must not outlive the suite, however that ends.
        ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(1));
        try (Muster muster =
                Muster.builder().addresses(arguments[0]).namespace(arguments[1]).build()) {
            for (int level = 0; ; level++) {
                doLevel(muster, level);
            }
        } catch (MusterException e) {
            if (!String.valueOf(e.getMessage()).contains(OVER)) {
                throw e;
            }
        }
    }

    static String nameOf(int level) {
        return "level-" + level;
    }

    private static void doLevel(Muster muster, int level) {
        muster.tasks(nameOf(level), TASKS)
                .withLease(LEASE)
                .inBatchesOf(1 + level % 2)
                .run(task -> write(task, level));
    }

    /** Each vector counts the task at its own place, and has noise after those. In half of the levels, the maps' are long. */
    private static void write(Task task, int level) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MOST_THINKING_NANOS));
        double[] mark = new double[TASKS + 1];
        mark[task.index()] = 1;
        mark[TASKS] = ThreadLocalRandom.current().nextDouble();
        long padding = level % 4 < 2 ? 0 : WAVE_LENGTH;
        double[] padded = DoubleStream.concat(
                        DoubleStream.of(mark), ThreadLocalRandom.current().doubles(padding))
                .toArray();
        List<Runnable> writes = new ArrayList<>();
        MAPS.forEach(map -> writes.add(() -> task.map(map).merge(nameOf(level), padded)));
        writes.add(() -> task.allreduce("sum-" + level, TASKS).contribute(0, mark));
        Collections.shuffle(writes);
        writes.forEach(Runnable::run);
    }
}
