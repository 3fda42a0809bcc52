package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Namespace;
import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.client.Team;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Levels of tasks, on a platform whose workers die for good, freeze, dawdle, throw and leave. Whoever sees a level end
 * checks its writes, and they are checked again once every frozen worker has woken. In some runs the workers are a team,
 * and in some most tasks take no time, so that they finish together.
 */
public final class TaskRun implements Workload {
    private static final String TEAM = "team";

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Namespace namespace;
    private final List<TaskLevel> levels = new ArrayList<>();
    private final List<SimulatedClient> workers = new ArrayList<>();
    private final List<SimulatedClient> frozen = new ArrayList<>();
    private final long taskTime;
    private final long leaseMillis;
    private final double mishapChance;
    private final int count;
    private final boolean isTeam;
    private final boolean areTiny;
    private final Map<SimulatedClient, Team<Integer>> teams = new HashMap<>();

    /** A fragile run's last. Its one task takes three leases once the faults are over, so that a lapse has no excuse. */
    private @Nullable TaskLevel longLevel;

    private int latestLevel;
    private boolean finishing;
    private boolean finished;

    /** Left alone, the run takes about {@code duration}. */
    public TaskRun(Cluster cluster, Namespace namespace, long duration) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.namespace = namespace;
        int levelCount = dice.between(2, 6);
        int fleet = dice.between(2, 6);
        count = dice.between(1, 4 * fleet);
        for (int level = 0; level < levelCount; level++) {
            levels.add(new TaskLevel("level-" + level, count, 0, world, dice.split()));
            if (dice.chance(0.6)) {
                levels.add(
                        new TaskLevel("waves-" + level, count, dice.oneOf(70, 100, 100) / 100.0, world, dice.split()));
            }
        }
        levels.forEach(level -> level.requireOrder(cluster.writeOrder(), namespace.generation()));
        Collections.shuffle(levels, dice);
        taskTime = duration / levels.size() / Math.ceilDiv(count, fleet);
        leaseMillis = dice.oneOf(30, 200, 1500);
        mishapChance = dice.oneOf(0, 10, 30) / 100.0;
        isTeam = dice.chance(0.4) && cluster.newestMap().clusterVersion() >= Versions.VERSION_7;
        areTiny = !isTeam && dice.chance(0.4);
        for (int number = 0; isTeam && number < levels.size(); number++) {
            levels.get(number).becomeLevelOf(TEAM, number);
        }
        for (int worker = 0; worker < fleet; worker++) {
            launch();
        }
        watch(cluster.connect("driver", namespace), 0, false);
        keepCheckingOrder(cluster.connect("onlooker", namespace));
    }

    private void keepCheckingOrder(SimulatedClient onlooker) {
        if (!finishing) {
            levels.get(latestLevel)
                    .checkOrder(
                            onlooker,
                            () -> onlooker.process()
                                    .after(dice.nextLong(40 * MILLISECOND), () -> keepCheckingOrder(onlooker)));
        }
    }

    /** Whatever was staged has by now been applied or discarded, or is overdue. */
    private boolean hasAbandonedBatches() {
        return cluster.members().stream()
                .map(Machine::running)
                .filter(Objects::nonNull)
                .flatMap(running -> running.node().replicas().stream())
                .anyMatch(group -> group.hasState()
                        && !group.state().view().abandonedBatches().isEmpty());
    }

    private boolean holdsPiles() {
        return cluster.members().stream()
                .map(Machine::running)
                .filter(Objects::nonNull)
                .anyMatch(running -> running.node().pileBytes() != 0);
    }

    private void launch() {
        work(newWorker(), 0);
    }

    private SimulatedClient newWorker() {
        SimulatedClient worker = dice.chance(0.3)
                ? cluster.connectAs("task-worker-" + workers.size(), namespace)
                : cluster.connect("task-worker", namespace);
        workers.add(worker.leavingWills());
        return worker;
    }

    private void work(SimulatedClient worker, int number) {
        if (number == levels.size()) {
            worker.kill();
            return;
        }
        TaskLevel level = levels.get(number);
        level.noteWorker(worker.process());
        latestLevel = Math.max(latestLevel, number);
        Team<Integer> team = isTeam && !level.equals(longLevel)
                ? teams.computeIfAbsent(worker, _ -> worker.muster().team(TEAM, count, dice.oneOf(1, 2, count)))
                : null;
        Tasks tasks = (team == null ? level.tasks(worker.muster()) : team.level(number))
                .withLease(Duration.ofMillis(leaseMillis))
                .withMaxAttempts(isFragile() ? 1 : 1000)
                .inBatchesOf(team != null ? 1 : areTiny ? dice.between(2, 10) : dice.oneOf(1, 1, 3))
                .inPartsOf(dice.oneOf(8 << 20, 8 << 20, 100, 4000))
                .heldBy(worker.toString());
        boolean overlaps = dice.chance(areTiny ? 0.8 : 0.3);
        tasks = overlaps ? tasks.overlapping() : tasks;
        if (team != null && !finishing && dice.chance(mishapChance)) {
            tasks = tasks.leavingAfter(Duration.ofNanos(dice.nextLong(4 * taskTime)));
        }
        List<Integer> begun = new ArrayList<>();
        boolean[] left = {false};
        boolean isEarly = cluster.operator().isFinishingUpgrade();
        CompletableFuture<?> run = tasks.runAsync(task -> {
                    if (!overlaps && !begun.isEmpty()) {
                        level.checkWritten(begun.getLast(), worker);
                    }
                    begun.add(task.index());
                    return team == null
                            ? attempt(worker, level, task, left)
                            : team.partAsync(task, part -> load(worker, part))
                                    .thenCompose(_ -> attempt(worker, level, task, left));
                })
                .exceptionallyCompose(failure -> failure instanceof TaskLevel.WorkFailed
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
        worker.follow(run).then(result -> {
            world.note(worker, level + " -> " + result);
            if (isFragile() && result.status() == Status.ABORTED) {
                reopen(worker, level, run, () -> work(worker, number));
            } else if (left[0]
                    || (team != null && team.hasLeft() && result.isOk())
                    || isPassing(result.status())
                    || (isEarly && result.status() == Status.FAILED && isRefusedAsTeam(run))) {
                worker.process().after(dice.nextLong(100 * MILLISECOND), () -> work(worker, number));
            } else {
                level.check(result, worker, () -> work(worker, number + 1));
            }
        });
    }

    /** Teams are promised only once {@code upgrade finish} has ended, since a node may hear of the raise late. */
    private static boolean isRefusedAsTeam(CompletableFuture<?> run) {
        return Versions.needsRaise("a team").equals(run.exceptionNow().getMessage());
    }

    private CompletableFuture<Integer> load(SimulatedClient worker, int part) {
        world.count(worker, "team's part loaded");
        CompletableFuture<Integer> loaded = new CompletableFuture<>();
        worker.process().after(finishing ? 0 : dice.nextLong(2 * taskTime), () -> loaded.complete(part));
        return loaded;
    }

    /** Then one failed attempt aborts a set, and whoever hears of that reopens it. */
    private boolean isFragile() {
        return leaseMillis > 1000 && mishapChance > 0;
    }

    private void reopen(SimulatedClient client, TaskLevel level, CompletableFuture<?> aborted, Runnable then) {
        level.checkAbort(String.valueOf(aborted.exceptionNow().getMessage()), cluster.disturbances());
        client.follow(level.tasks(client.muster()).reopenAsync()).then(result -> {
            if (!result.isOk() && !isPassing(result.status())) {
                throw new Violation(level + " was aborted for good: " + result);
            }
            world.count(client, "set reopened");
            client.process().after(dice.nextLong(100 * MILLISECOND), then);
        });
    }

    private CompletableFuture<?> attempt(SimulatedClient worker, TaskLevel level, Task task, boolean[] left) {
        world.note(worker, "begins " + task + " of " + level);
        CompletableFuture<Object> done = new CompletableFuture<>();
        long time = drawTaskTime(level);
        int mishap = !finishing && dice.chance(mishapChance) ? dice.nextInt(5) : -1;
        boolean handsBack = mishap < 0 && !finishing && dice.chance(mishapChance / 5);
        if (mishap >= 2) {
            // Often within the few milliseconds that its writes take.
            long when = dice.chance(0.6) ? time + dice.spread(1, 20 * MILLISECOND) : dice.nextLong(time + 1);
            worker.process().after(when, () -> strike(worker, mishap == 2));
        }
        worker.process().after(time, () -> {
            level.write(task, worker.toString());
            left[0] = mishap == 0 || mishap == 1 || handsBack;
            if (mishap == 0) {
                world.count(worker, "task threw");
                done.completeExceptionally(level.failureOf(task));
                return;
            }
            if (mishap == 1) {
                task.leave();
            } else if (handsBack) {
                task.handBack();
            }
            done.complete(task);
        });
        return done;
    }

    private long drawTaskTime(TaskLevel level) {
        if (level.equals(longLevel)) {
            return 3 * leaseMillis * MILLISECOND;
        }
        return finishing || (areTiny && dice.chance(0.8))
                ? 0
                : dice.nextLong(2 * taskTime) * (dice.chance(0.05) ? 10 : 1);
    }

    private void strike(SimulatedClient worker, boolean dies) {
        if (finishing) {
            return;
        }
        world.count(worker, dies ? "task's worker died for good" : "task's worker frozen");
        world.after(dice.spread(MILLISECOND, SECOND), this::launchUnlessOver);
        if (dies) {
            worker.kill();
            return;
        }
        worker.process().pause();
        frozen.add(worker);
        if (dice.chance(0.6)) {
            world.after(dice.spread(10 * MILLISECOND, 5 * SECOND), () -> thaw(worker));
        }
    }

    private void launchUnlessOver() {
        if (!finished) {
            launch();
        }
    }

    private void thaw(SimulatedClient worker) {
        if (frozen.remove(worker)) {
            world.count(worker, "task's worker thawed");
            worker.process().jumpClock(dice.nextLong(10 * MINUTE));
            worker.process().resume();
        }
    }

    /** The driver waits for each level, wakes the frozen, and goes through the levels again once all workers have gone. */
    private void watch(SimulatedClient driver, int number, boolean again) {
        if (number < levels.size()) {
            TaskLevel level = levels.get(number);
            CompletableFuture<?> wait = level.tasks(driver.muster()).awaitAsync();
            driver.follow(wait).then(result -> {
                if (isFragile() && result.status() == Status.ABORTED) {
                    reopen(driver, level, wait, () -> watch(driver, number, again));
                } else if (isPassing(result.status())) {
                    driver.process().after(100 * MILLISECOND, () -> watch(driver, number, again));
                } else {
                    level.check(result, driver, () -> watch(driver, number + 1, again));
                }
            });
        } else if (again && (hasAbandonedBatches() || holdsPiles())) {
            driver.process().after(200 * MILLISECOND, () -> watch(driver, number, true));
        } else if (again && isFragile() && longLevel == null) {
            beginLongLevel(driver);
        } else if (again) {
            world.count(driver, "task run completed");
            finished = true;
        } else if (workers.stream().anyMatch(worker -> worker.process().isAlive())) {
            List.copyOf(frozen).forEach(this::thaw);
            driver.process().after(200 * MILLISECOND, () -> watch(driver, number, false));
        } else {
            driver.process().after(3 * SECOND, () -> watch(driver, 0, true));
        }
    }

    private void beginLongLevel(SimulatedClient driver) {
        if (!finishing || !cluster.disturbances().haveSparedNodesSince(world.now())) {
            driver.process().after(200 * MILLISECOND, () -> beginLongLevel(driver));
            return;
        }
        longLevel = new TaskLevel("long", 1, 0, world, dice.split());
        levels.add(longLevel);
        work(newWorker(), levels.size() - 1);
        work(newWorker(), levels.size() - 1); // A lapse shows only if somebody else wants the task.
        watch(driver, levels.size() - 1, true);
    }

    /** A node may be full for a while, and a worker that has been frozen may find that its claim is too old. */
    private static boolean isPassing(Status status) {
        return status.outcome() == Status.Outcome.UNKNOWN || status == Status.NOT_SENT || status == Status.FULL;
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }
}
