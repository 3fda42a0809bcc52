package io.muster.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.client.SharedMap.Merge;
import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.simulation.cluster.Disturbances;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.WriteOrder;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one level's tasks write, and what must hold once they are done. No two attempts are alike: each writes its own
 * number, in its own order, and under its own key. In some levels each also picks its own object. In others, some or
 * all attempts make only sums, and long ones, so that they join waves.
 */
final class TaskLevel {
    private static final List<String> KEYS = List.of("left", "right");

    private static final int WAVE_LENGTH = 1030;

    /** No packing shortens it. */
    private static final long PADDING = 1L << 40;

    private static final Pattern FAILED_TASK =
            Pattern.compile("task (\\d+) failed (?:once|\\d+ times, the last time): (.*)");

    private final String name;
    private final int count;
    private final World world;
    private final Dice dice;
    private final boolean objectsDiffer;
    private final double waveChance;
    private final int length;
    private final Map<Long, Integer> taskOfAttempt = new HashMap<>();
    private final Map<Long, String> workerOfAttempt = new HashMap<>();
    private final Set<Long> attemptsWithOrder = new HashSet<>();
    private final Set<Integer> tasksThatThrew = new HashSet<>();
    private final Map<SimulatedProcess, Long> joinedAt = new HashMap<>();
    private @Nullable ModelResult firstSeen;
    private String set;

    TaskLevel(String name, int count, double waveChance, World world, Dice dice) {
        this.name = name;
        set = name;
        this.count = count;
        this.world = world;
        this.dice = dice;
        objectsDiffer = dice.chance(0.25);
        this.waveChance = waveChance;
        length = waveChance > 0 ? WAVE_LENGTH : dice.oneOf(2 * count, Math.max(2 * count, Stampedes.LENGTH));
    }

    Tasks tasks(Muster muster) {
        return muster.tasks(set, count);
    }

    void becomeLevelOf(String team, int number) {
        set = team + "/" + number;
    }

    void requireOrder(WriteOrder order, long namespace) {
        order.require(namespace, name + "/earlier", name + "/later");
    }

    void noteWorker(SimulatedProcess worker) {
        joinedAt.putIfAbsent(worker, world.now());
    }

    Exception failureOf(Task task) {
        tasksThatThrew.add(task.index());
        return new WorkFailed();
    }

    /** Only a task that threw, or the lapse of a worker that a fault has reached, may abort the set. */
    void checkAbort(String reason, Disturbances disturbances) {
        Matcher failure = FAILED_TASK.matcher(reason);
        require(failure.find(), "was aborted with no failed task: " + reason);
        String cause = failure.group(2);
        boolean threw = cause.contains(WorkFailed.class.getSimpleName())
                && tasksThatThrew.contains(Integer.valueOf(failure.group(1)));
        boolean lapsed = joinedAt.entrySet().stream()
                .filter(joined -> cause.startsWith("its worker " + joined.getKey() + " died"))
                .anyMatch(joined -> !disturbances.haveSparedSince(joined.getKey(), joined.getValue()));
        require(threw || lapsed, "was aborted for a failure that never was: " + reason);
    }

    /** A task has two elements in each vector: one counts its merges, and one says which attempt made them. */
    void write(Task task, String worker) {
        long attempt = taskOfAttempt.size() + 1L;
        taskOfAttempt.put(attempt, task.index());
        workerOfAttempt.put(attempt, worker);
        long[] mark = new long[length];
        Arrays.fill(mark, 2 * count, length, waveChance > 0 ? PADDING : 0);
        mark[2 * task.index()] = 1;
        mark[2 * task.index() + 1] = attempt;
        List<Runnable> writes = new ArrayList<>();
        KEYS.forEach(key -> writes.add(() -> task.map(name + "/stats").merge(key, mark)));
        writes.add(() -> task.map(name + "/by-worker").merge(worker, 1));
        writes.add(() -> task.counter(name + "/count-" + (objectsDiffer ? dice.nextInt(2) : 0))
                .add(1));
        writes.add(() -> {
            attemptsWithOrder.add(attempt);
            String key = Integer.toString(task.index());
            task.map(name + "/earlier").set(key, 0);
            task.map(name + "/earlier").merge(key, attempt);
            task.map(name + "/later").merge(key, attempt, Merge.MAX);
        });
        if (dice.chance(waveChance)) {
            writes.removeLast();
        }
        Collections.shuffle(writes, dice);
        writes.forEach(Runnable::run);
    }

    /** At any time, a task's later write is seen only after its earlier ones, and those of the same attempt. */
    void checkOrder(SimulatedClient client, Runnable next) {
        Muster muster = client.muster().unrecorded();
        client.follow(muster.readAsync("map", name + "/later", "all")
                        .thenCompose(later -> muster.readAsync("map", name + "/earlier", "all")
                                .thenApply(earlier -> Arrays.asList(later, earlier))))
                .then(seen -> {
                    if (seen.isOk()) {
                        List<?> maps = (List<?>) requireNonNull(seen.value());
                        boolean ordered =
                                ((Map<?, ?>) maps.get(1)).entrySet().containsAll(((Map<?, ?>) maps.get(0)).entrySet());
                        require(ordered, "shows later writes without the earlier: " + maps);
                    }
                    next.run();
                });
    }

    /** A worker that does not overlap has just finished the task, and begun another. */
    void checkWritten(int task, SimulatedClient worker) {
        for (String key : KEYS) {
            worker.follow(worker.muster().readAsync("map", name + "/stats", "get", key))
                    .then(seen -> {
                        boolean isWritten =
                                seen.isOk() && seen.value() instanceof Vector marks && marks.elements()[2 * task] == 1;
                        require(
                                isWritten || !seen.isOk(),
                                "let " + worker + " go on before task " + task + " was written");
                    });
        }
    }

    /** Checks how the level ended for this client, and then goes on. */
    void check(ModelResult ending, SimulatedClient client, Runnable next) {
        require(ending.isOk(), client + " ended with " + ending);
        Muster muster = client.muster().unrecorded();
        List<CompletableFuture<@Nullable Object>> reads = List.of(
                muster.readAsync("map", name + "/stats", "all"),
                muster.readAsync("map", name + "/by-worker", "all"),
                muster.readAsync("counter", name + "/count-0", "get"),
                muster.readAsync("counter", name + "/count-1", "get"),
                muster.readAsync("map", name + "/earlier", "all"),
                muster.readAsync("map", name + "/later", "all"));
        client.follow(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                        .thenApply(
                                _ -> reads.stream().map(CompletableFuture::join).toList()))
                .then(seen -> {
                    if (seen.isOk()) {
                        check(seen);
                        next.run();
                    } else {
                        check(ending, client, next);
                    }
                });
    }

    private Map<String, Long> mergesByWorker(Vector merged) {
        long[] marks = merged.elements();
        Map<String, Long> merges = new HashMap<>();
        for (int task = 0; task < count; task++) {
            merges.merge(requireNonNull(workerOfAttempt.get(marks[2 * task + 1])), 1L, Long::sum);
        }
        return merges;
    }

    private Map<String, Long> winnersWithOrder(Vector merged) {
        long[] marks = merged.elements();
        return IntStream.range(0, count)
                .filter(task -> attemptsWithOrder.contains(marks[2 * task + 1]))
                .boxed()
                .collect(Collectors.toMap(String::valueOf, task -> marks[2 * task + 1]));
    }

    private void check(ModelResult seen) {
        require(firstSeen == null || firstSeen.equals(seen), "changed after its end: " + firstSeen + ", then " + seen);
        firstSeen = seen;
        List<?> values = (List<?>) requireNonNull(seen.value());
        Map<?, ?> stats = (Map<?, ?>) values.get(0);
        for (String key : KEYS) {
            require(stats.containsKey(key), "has no merge into " + key);
            long[] marks = ((Vector) requireNonNull(stats.get(key))).elements();
            require(waveChance == 0 || marks[length - 1] == count * PADDING, "has a wrong end in " + key);
            for (int task = 0; task < count; task++) {
                boolean once = marks[2 * task] == 1 && taskOfAttempt.getOrDefault(marks[2 * task + 1], -1) == task;
                require(
                        once,
                        "did not count task " + task + " once: " + Arrays.toString(Arrays.copyOf(marks, 2 * count)));
            }
        }
        require(
                KEYS.stream().map(stats::get).distinct().count() == 1
                        && mergesByWorker((Vector) requireNonNull(stats.get("left")))
                                .equals(values.get(1)),
                "mixed the writes of two attempts");
        if (taskOfAttempt.size() > count) {
            world.count(name, "task attempted again");
        }
        long byWorker = ((Map<?, ?>) values.get(1))
                .values().stream().mapToLong(Long.class::cast).sum();
        require(byWorker == count, "counted " + byWorker + " tasks under its workers' keys");
        require((Long) values.get(2) + (Long) values.get(3) == count, "has counters at " + values.subList(2, 4));
        Map<String, Long> winners = winnersWithOrder((Vector) requireNonNull(stats.get("left")));
        require(
                winners.equals(values.get(4)) && winners.equals(values.get(5)),
                "did not make the writes of " + winners + " in order: " + values.subList(4, 6));
    }

    @Override
    public String toString() {
        return name;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Violation(name + " of " + count + " tasks " + otherwise);
        }
    }

    static final class WorkFailed extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** A stack trace would be sent to the set, and make the run depend on who had called the simulator. */
        WorkFailed() {
            super(null, null, false, false);
        }
    }
}
