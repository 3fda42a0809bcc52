package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Namespace;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The main job. Named workers go through rounds of claim, merge, barrier and read, on a platform that kills them, runs
 * them again, runs them twice at once and freezes them. Every total must be what one process would have computed.
 */
public final class TrainingRun implements Workload {
    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Namespace namespace;
    private final Plan plan;
    private final double mishapChance;
    private final List<TrainingWorker> runs = new ArrayList<>();
    private final List<TrainingWorker> frozen = new ArrayList<>();
    private final BitSet done = new BitSet();
    private boolean finishing;
    private boolean dropping;
    private boolean dropped;

    /** What every run of every worker agrees on. A checkpoint interval of 0 means none. Workers that are
     * {@code abreast} merge long vectors at the same instants, so that they are combined. */
    record Plan(
            int workers,
            int rounds,
            int checkpointEvery,
            boolean namedParties,
            boolean stepKeys,
            long thinkingTime,
            boolean abreast,
            double chainedShare,
            double optionalShare,
            boolean allreduce) {
        Vector histogram(long tree) {
            return Vector.of(Arrays.copyOf(new long[] {1, tree, tree * tree}, abreast ? Stampedes.LENGTH : 3));
        }

        /** No worker can claim for the next round before all have claimed for this one. */
        Vector total(int round) {
            return LongStream.range((long) round * workers, (round + 1L) * workers)
                    .mapToObj(this::histogram)
                    .reduce((left, right) -> left.combine(right, Long::sum))
                    .orElseThrow();
        }
    }

    /** Left alone, the run takes about {@code duration}. */
    public TrainingRun(Cluster cluster, Namespace namespace, long duration) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.namespace = namespace;
        int rounds = dice.between(3, 12);
        boolean stepKeys = dice.chance(0.2);
        int checkpointEvery = stepKeys ? 0 : dice.oneOf(0, 1, 3);
        this.plan = new Plan(
                dice.between(2, 6),
                rounds,
                checkpointEvery,
                dice.chance(0.5),
                stepKeys,
                duration / rounds,
                dice.chance(0.3),
                stepKeys ? 0 : dice.oneOf(0, 1, 2) / 2.0,
                dice.oneOf(0, 1, 1) / 2.0,
                dice.chance(0.25));
        this.mishapChance = dice.oneOf(0, 2, 6) / 100.0;
        for (int worker = 0; worker < plan.workers; worker++) {
            launch(worker);
        }
    }

    private void launch(int worker) {
        runs.add(
                new TrainingWorker(this, cluster.connectAs("worker-" + worker, namespace), worker, plan, dice.split()));
    }

    /** The platform may strike just before the call leaves, while it is under way, or just after its answer. */
    void beforeCall(TrainingWorker run) {
        if (!finishing && dice.chance(mishapChance)) {
            run.client().process().after(dice.spread(1, 200 * MILLISECOND), () -> strike(run));
        }
    }

    private void strike(TrainingWorker run) {
        switch (finishing ? -1 : dice.nextInt(4)) {
            case 0, 1 -> {
                world.count(run.client(), "worker killed");
                runAgain(run);
            }
            case 2 -> {
                world.count(run.client(), "worker run twice at once");
                launch(run.number());
            }
            case 3 -> freeze(run);
            default -> {}
        }
    }

    /** The platform gives up on it and runs it again. It thaws minutes later by its own clock, if not after the end. */
    private void freeze(TrainingWorker run) {
        world.count(run.client(), "worker frozen");
        run.client().process().pause();
        frozen.add(run);
        world.after(dice.spread(MILLISECOND, SECOND), () -> launch(run.number()));
        if (dropped || dice.chance(0.7)) {
            world.after(dice.spread(100 * MILLISECOND, 10 * SECOND), () -> thaw(run));
        }
    }

    private void thaw(TrainingWorker run) {
        if (frozen.remove(run)) {
            world.count(run.client(), dropped ? "worker thawed after its namespace had gone" : "worker thawed");
            run.client().process().jumpClock(dice.nextLong(10 * MINUTE));
            run.client().process().resume();
        }
    }

    void count(TrainingWorker run, String event) {
        world.count(run.client(), event);
    }

    void runAgain(TrainingWorker run) {
        run.client().kill();
        world.after(dice.spread(MILLISECOND, SECOND), () -> launch(run.number()));
    }

    void completed(TrainingWorker run) {
        done.set(run.number());
        if (done.cardinality() == plan.workers && !dropping) {
            dropping = true;
            cluster.connect("driver", namespace)
                    .call(ModelRequest.of("counter", "trees", "get"))
                    .then(this::endRun);
        }
    }

    private void endRun(ModelResult claimed) {
        if (!claimed.equals(ModelResult.ok(plan.workers * plan.rounds))) {
            throw new Violation(claimed + " trees were claimed under " + plan);
        }
        world.count("driver", "training run completed");
        cluster.operator().dropNamespace(namespace, () -> {
            dropped = true;
            List.copyOf(frozen).forEach(this::thaw);
            launch(dice.nextInt(plan.workers));
        });
    }

    long thinkingTime(Dice workersDice) {
        if (finishing) {
            return 0;
        }
        return plan.abreast
                ? plan.thinkingTime - world.now() % plan.thinkingTime
                : workersDice.nextLong(plan.thinkingTime);
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return dropped && runs.stream().noneMatch(run -> run.client().process().isAlive());
    }
}
