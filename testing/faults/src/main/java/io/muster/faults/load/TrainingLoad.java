package io.muster.faults.load;

import io.muster.faults.record.Recorder;
import io.muster.simulation.workload.TrainingPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** The main job: named workers that go through rounds of claim, merge, barrier and read. */
public final class TrainingLoad implements Load {
    private static final Duration FINISHING_LIMIT = Recorder.DEADLINE.multipliedBy(2);
    private static final int ROUNDS_PER_CHECKPOINT = 7;
    private static final double OPTIONAL_SHARE = 0.25;

    private final Recorder recorder;
    private final TrainingPlan plan;
    private final List<CompletableFuture<Void>> completed;
    private final List<WorkerRun> latestRuns = new ArrayList<>();
    private int highestRound;
    private int lastRound = Integer.MAX_VALUE;

    public TrainingLoad(Recorder recorder, int workers) {
        this(recorder, plan("", workers, /* chained= */ false, /* large= */ false));
    }

    private TrainingLoad(Recorder recorder, TrainingPlan plan) {
        this.recorder = recorder;
        this.plan = plan;
        completed = Stream.generate(CompletableFuture<Void>::new)
                .limit(plan.workers())
                .toList();
        for (int worker = 0; worker < plan.workers(); worker++) {
            latestRuns.add(new WorkerRun(this, recorder, worker));
        }
    }

    /** A run with objects of its own, whose workers make the calls after each claim as a chain. */
    public static TrainingLoad chained(Recorder recorder, int workers) {
        return new TrainingLoad(recorder, plan("chained-", workers, /* chained= */ true, /* large= */ false));
    }

    /** A chained run whose histograms can be combined, and whose workers also make chains that must break. */
    public static TrainingLoad large(Recorder recorder, int workers) {
        return new TrainingLoad(recorder, plan("large-", workers, /* chained= */ true, /* large= */ true));
    }

    private static TrainingPlan plan(String prefix, int workers, boolean chained, boolean large) {
        return new TrainingPlan(
                prefix,
                workers,
                large ? Stampede.LENGTH : 64,
                /* mergesTwice= */ large,
                /* claimsAhead= */ false,
                TrainingPlan.Meeting.BOTH_BARRIERS_IN_TURN,
                ROUNDS_PER_CHECKPOINT,
                chained ? 1 : 0,
                OPTIONAL_SHARE);
    }

    public int workers() {
        return completed.size();
    }

    public synchronized int rounds() {
        return highestRound;
    }

    /** Starts another run of the worker, as its platform would, and returns the one before, which still runs. */
    public WorkerRun runAgain(int worker) {
        return latestRuns.set(worker, new WorkerRun(this, recorder, worker));
    }

    @Override
    public void finish() throws InterruptedException {
        synchronized (this) {
            lastRound = Math.min(lastRound, highestRound);
        }
        try {
            CompletableFuture.allOf(completed.toArray(CompletableFuture<?>[]::new))
                    .get(FINISHING_LIMIT.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IllegalStateException("the workers never finished round " + rounds() + ": " + e, e);
        }
    }

    TrainingPlan plan() {
        return plan;
    }

    boolean breaksChains() {
        return plan.mergesTwice();
    }

    synchronized boolean mayBegin(int round) {
        highestRound = Math.max(highestRound, Math.min(round, lastRound));
        return round <= lastRound;
    }

    CompletableFuture<Void> completionOf(int worker) {
        return completed.get(worker);
    }
}
