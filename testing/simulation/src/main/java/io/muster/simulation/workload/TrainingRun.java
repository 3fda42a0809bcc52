package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Namespace;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.workload.TrainingPlan.Meeting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The main job, on a platform that kills its workers, runs them again, runs them twice at once and freezes them. */
public final class TrainingRun implements Workload {
    /** Each run may get a twin, so in a stalled cluster they would multiply until the stall could not be reported. */
    private static final int MOST_RUNS = 1000;

    final TrainingPlan plan;
    final int rounds;
    final boolean stepKeys;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Namespace namespace;
    private final long thinkingTime;

    /** Whether the workers merge long vectors at the same instants, so that they are combined. */
    private final boolean abreast;

    private final double mishapChance;
    private final List<SimulatedWorker> runs = new ArrayList<>();
    private final List<SimulatedWorker> frozen = new ArrayList<>();
    private final BitSet done = new BitSet();
    private boolean finishing;
    private boolean dropping;
    private boolean dropped;

    /** Left alone, the run takes about {@code duration}. */
    public TrainingRun(Cluster cluster, Namespace namespace, long duration) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.namespace = namespace;
        rounds = dice.between(3, 12);
        stepKeys = dice.chance(0.2);
        thinkingTime = duration / rounds;
        abreast = dice.chance(0.3);
        Meeting barrier = dice.chance(0.5) ? Meeting.NUMBERED_BARRIER : Meeting.ANONYMOUS_BARRIER;
        int workers = dice.between(2, 6);
        Meeting meeting = dice.chance(0.25) ? Meeting.ALLREDUCE : barrier;
        int checkpointEvery = stepKeys ? 0 : dice.oneOf(0, 1, 3);
        double chainedShare = stepKeys ? 0 : dice.oneOf(0, 1, 2) / 2.0;
        boolean isOneChain = chainedShare == 1 && meeting != Meeting.ALLREDUCE;
        plan = new TrainingPlan(
                "",
                workers,
                abreast ? Stampedes.LENGTH : 3,
                /* mergesTwice= */ isOneChain,
                /* claimsAhead= */ isOneChain,
                meeting,
                checkpointEvery,
                chainedShare,
                dice.oneOf(0, 1, 1) / 2.0);
        this.mishapChance = dice.oneOf(0, 2, 6) / 100.0;
        for (int worker = 0; worker < plan.workers(); worker++) {
            launch(worker);
        }
    }

    private void launch(int worker) {
        runs.add(new SimulatedWorker(this, cluster.connectAs("worker-" + worker, namespace), worker, dice.split()));
    }

    /** The platform may strike just before the call leaves, while it is under way, or just after its answer. */
    void beforeCall(SimulatedWorker run) {
        if (!finishing && runs.size() < MOST_RUNS && dice.chance(mishapChance)) {
            run.client().process().after(dice.spread(1, 200 * MILLISECOND), () -> strike(run));
        }
    }

    private void strike(SimulatedWorker run) {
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
    private void freeze(SimulatedWorker run) {
        world.count(run.client(), "worker frozen");
        run.client().process().pause();
        frozen.add(run);
        world.after(dice.spread(MILLISECOND, SECOND), () -> launch(run.number()));
        if (dropped || dice.chance(0.7)) {
            world.after(dice.spread(100 * MILLISECOND, 10 * SECOND), () -> thaw(run));
        }
    }

    private void thaw(SimulatedWorker run) {
        if (frozen.remove(run)) {
            world.count(run.client(), dropped ? "worker thawed after its namespace had gone" : "worker thawed");
            run.client().process().jumpClock(dice.nextLong(10 * MINUTE));
            run.client().process().resume();
        }
    }

    void count(SimulatedWorker run, String event) {
        world.count(run.client(), event);
    }

    void runAgain(SimulatedWorker run) {
        run.client().kill();
        world.after(dice.spread(MILLISECOND, SECOND), () -> launch(run.number()));
    }

    void completed(SimulatedWorker run) {
        done.set(run.number());
        if (done.cardinality() == plan.workers() && !dropping) {
            dropping = true;
            cluster.connect("driver", namespace).call(plan.countClaims()).then(this::endRun);
        }
    }

    private void endRun(ModelResult claimed) {
        if (!claimed.equals(ModelResult.ok(plan.workers() * (rounds + (plan.isClaimedAhead(rounds) ? 1 : 0))))) {
            throw new Violation(claimed + " trees were claimed under " + plan);
        }
        world.count("driver", "training run completed");
        cluster.operator().dropNamespace(namespace, () -> {
            dropped = true;
            List.copyOf(frozen).forEach(this::thaw);
            launch(dice.nextInt(plan.workers()));
        });
    }

    long thinkingTime(Dice workersDice) {
        if (finishing) {
            return 0;
        }
        return abreast ? thinkingTime - world.now() % thinkingTime : workersDice.nextLong(thinkingTime);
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
