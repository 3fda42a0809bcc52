package io.muster.faults.load;

import io.muster.faults.record.Recorder;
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

    private final Recorder recorder;
    private final Style style;
    private final List<CompletableFuture<Void>> completed;
    private final List<WorkerRun> latestRuns = new ArrayList<>();
    private int highestRound;
    private int lastRound = Integer.MAX_VALUE;

    /** Runs of different styles share no workers or objects. */
    enum Style {
        ONE_BY_ONE("", 64),
        CHAINED("chained-", 64),
        LARGE("large-", Stampede.LENGTH);

        final String prefix;
        final int histogramLength;

        Style(String prefix, int histogramLength) {
            this.prefix = prefix;
            this.histogramLength = histogramLength;
        }
    }

    public TrainingLoad(Recorder recorder, int workers) {
        this(recorder, workers, Style.ONE_BY_ONE);
    }

    private TrainingLoad(Recorder recorder, int workers, Style style) {
        this.recorder = recorder;
        this.style = style;
        completed = Stream.generate(CompletableFuture<Void>::new).limit(workers).toList();
        for (int worker = 0; worker < workers; worker++) {
            latestRuns.add(new WorkerRun(this, recorder, worker));
        }
    }

    /** A run with objects of its own, whose workers make the calls after each claim as a chain. */
    public static TrainingLoad chained(Recorder recorder, int workers) {
        return new TrainingLoad(recorder, workers, Style.CHAINED);
    }

    /** A chained run whose histograms can be combined, and whose workers also make chains that must break. */
    public static TrainingLoad large(Recorder recorder, int workers) {
        return new TrainingLoad(recorder, workers, Style.LARGE);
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

    Style style() {
        return style;
    }

    /** What a worker or an object is called in this run. */
    String nameOf(String thing) {
        return style.prefix + thing;
    }

    synchronized boolean mayBegin(int round) {
        highestRound = Math.max(highestRound, Math.min(round, lastRound));
        return round <= lastRound;
    }

    CompletableFuture<Void> completionOf(int worker) {
        return completed.get(worker);
    }
}
