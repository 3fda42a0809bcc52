package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Takes this part's workers through the rounds of the fleet's barrier: checks releases, times rounds, and agrees with
 * the other parts on which round is the last to be measured. Thread-safe.
 *
 * <p>One failed call or wrong release ends the run, because the workers can no longer be in step.
 */
final class Lockstep {
    /** Enough where a barrier keeps every part in the same round. */
    static final int NEXT_ROUND = 1;

    private static final String LAST_ROUND = "fleet/last-round";

    /** A prime above any number of workers, so that multiplying their numbers by it shuffles them. */
    private static final long SHUFFLE = 2_654_435_761L;

    private final BenchRun run;
    private final LatencyMeter meter;
    private final int workers;
    private final int roundsOfNotice;
    private final AtomicInteger working;
    private final CompletableFuture<Boolean> endedInStep = new CompletableFuture<>();
    private final Histogram roundMicros = new ConcurrentHistogram(3);
    private final Histogram releaseMicros = new ConcurrentHistogram(3);
    private final LogGrowth logGrowth;
    private volatile long lastRound = Long.MAX_VALUE;

    /** The last round is named so many rounds ahead. */
    Lockstep(BenchRun run, int roundsOfNotice) {
        this.run = run;
        this.roundsOfNotice = roundsOfNotice;
        meter = run.window().newMeter("");
        workers = (int) run.fleet().share(run.options().workers()).count();
        working = new AtomicInteger(workers);
        logGrowth = new LogGrowth(run.site());
    }

    /** One round as this part sees it. */
    final class Round {
        final long number;
        private final long beganNanos = System.nanoTime();
        private final AtomicInteger arrived = new AtomicInteger();
        private final AtomicInteger released = new AtomicInteger();
        private final CompletableFuture<?> agreed;
        private volatile long lastArrivalNanos;
        private volatile @Nullable Round next;

        private final AtomicInteger readers = new AtomicInteger();

        /** These complete once every worker of the fleet has read the total of this round, and of the two before it. */
        private final CompletableFuture<Object> read = new CompletableFuture<>();

        private final CompletableFuture<?> previousRead;
        private final CompletableFuture<?> keyFree;

        Round(@Nullable Round previous) {
            number = previous == null ? 0 : previous.number + 1;
            previousRead = previous == null ? CompletableFuture.completedFuture(null) : previous.read;
            keyFree = previous == null ? previousRead : previous.previousRead;
            agreed = agreeOnLastRound(number);
        }

        /** How many rounds this one comes after the last measured one: negative while more are to come. */
        long pastLast() {
            return number - lastRound;
        }

        /** The first worker to be released begins the next round. */
        Round next() {
            Round known = next;
            return known != null ? known : beginNext();
        }

        private synchronized Round beginNext() {
            Round begun = next;
            if (begun == null) {
                begun = new Round(this);
                if (number > 0 && run.window().isWarm() && pastLast() <= 0) {
                    roundMicros.recordValue((begun.beganNanos - beganNanos) / 1000);
                    run.window().showRound(number, begun.beganNanos - beganNanos);
                }
                if (run.window().isWarm() && pastLast() < 0 && run.fleet().leads()) {
                    logGrowth.beginRound(begun.number);
                }
                next = begun;
            }
            return begun;
        }

        /** Runs this at the worker's moment in the spread. The order differs from round to round. */
        void whenDue(int worker, Runnable begin) {
            long spreadNanos = run.options().spread().toNanos();
            if (spreadNanos == 0) {
                begin.run();
                return;
            }
            int all = run.options().workers();
            long rank = (worker + number * SHUFFLE % all) * SHUFFLE % all;
            long delay = beganNanos + spreadNanos * rank / all - System.nanoTime();
            CompletableFuture.delayedExecutor(delay, TimeUnit.NANOSECONDS).execute(begin);
        }

        /** The first worker holds the barrier until this part knows if the round is the last. */
        void whenMayArrive(boolean firstWorker, Runnable arrive) {
            if (firstWorker) {
                whenAgreed(arrive);
            } else {
                arrive.run();
            }
        }

        void whenAgreed(Runnable next) {
            agreed.whenComplete((_, failure) -> proceed(failure, next));
        }

        /**
         * For rounds without a barrier, where others may do a slow worker's task. They would otherwise merge into the
         * key of two rounds ago while that worker has yet to read it.
         */
        void whenKeyIsFree(Runnable merge) {
            keyFree.whenComplete((_, failure) -> proceed(failure, merge));
        }

        void countRead() {
            if (readers.incrementAndGet() == workers) {
                previousRead.thenCompose(_ -> run.fleet().meetAt("read")).whenComplete((_, failure) -> {
                    if (failure == null) {
                        read.complete(number);
                    } else {
                        read.completeExceptionally(failure);
                    }
                });
            }
        }

        void countArrival() {
            if (arrived.incrementAndGet() <= workers) {
                lastArrivalNanos = System.nanoTime();
            }
        }

        void arrive(StoreCaller caller, Runnable onRelease) {
            long sentNanos = System.nanoTime();
            countArrival();
            caller.await("step", run.options().workers(), run.options().deadline())
                    .whenComplete((round, failure) -> proceed(failure, () -> release(round, sentNanos, onRelease)));
        }

        private void release(long round, long sentNanos, Runnable onRelease) {
            if (round != number || arrived.get() < workers) {
                run.findings()
                        .violation("in round %d a party was released with round %d after %d of %d had arrived"
                                .formatted(number, round, arrived.get(), workers));
                abandon();
                return;
            }
            next();
            if (pastLast() <= 0) {
                meter.record(sentNanos, Long.BYTES);
            }
            onRelease.run();
        }

        /** The part's last release is timed from its last arrival. */
        void countRelease() {
            if (released.incrementAndGet() == workers && run.window().isWarm() && arrived.get() > 0) {
                releaseMicros.recordValue((System.nanoTime() - lastArrivalNanos) / 1000);
            }
        }
    }

    /**
     * The leader names a coming round as the last, and has that stored before it ends this one. The other parts
     * look when a round begins, so they have all seen it by the time that round opens.
     */
    private CompletableFuture<?> agreeOnLastRound(long round) {
        Parts fleet = run.fleet();
        if (lastRound == Long.MAX_VALUE && !fleet.leads()) {
            return fleet.caller().get(LAST_ROUND).thenAccept(last -> {
                if (last > 0) {
                    lastRound = last;
                }
            });
        }
        if (lastRound == Long.MAX_VALUE && run.window().isOver()) {
            lastRound = round + roundsOfNotice;
            if (!fleet.isAlone()) {
                return fleet.caller().set(LAST_ROUND, lastRound);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    Round firstRound() {
        return new Round(null);
    }

    /** Times a call that is about to be sent, and goes on if it succeeds. */
    Completion then(Runnable next) {
        long sentNanos = System.nanoTime();
        return (payloadBytes, failure) -> {
            if (failure == null) {
                meter.record(sentNanos, payloadBytes);
            }
            proceed(failure, next);
        };
    }

    private void proceed(@Nullable Throwable failure, Runnable next) {
        if (endedInStep.isDone()) {
            return;
        }
        if (failure == null) {
            next.run();
        } else {
            run.findings().failure(failure);
            abandon();
        }
    }

    private void abandon() {
        endedInStep.complete(false);
        run.window().abandon();
    }

    void workerStopped() {
        if (working.decrementAndGet() == 0) {
            endedInStep.complete(true);
        }
    }

    /** Waits for the end, and returns whether every worker got there. */
    boolean awaitEnd() {
        return endedInStep.join();
    }

    double meanRoundMillis() {
        return roundMicros.copy().getMean() / 1e3;
    }

    void addTo(Summary own) {
        own.timing("round").add(roundMicros);
        own.timing("release").add(releaseMicros);
    }

    long logBytesPerRound() {
        return logGrowth.bytesPerRound();
    }

    void report(Summary fleet, Map<String, Object> figures) {
        double meanMicros = fleet.timing("round").getMean();
        figures.put("workers", run.options().workers());
        figures.put("connections", run.options().connections());
        figures.put(
                "rounds", fleet.timing("round").getTotalCount() / run.options().parts());
        figures.put("rounds_per_s", meanMicros > 0 ? Math.round(1e8 / meanMicros) / 1e2 : 0);
        figures.put("round_p50_ms", fleet.millisAt("round", 50));
        figures.put("round_p99_ms", fleet.millisAt("round", 99));
        figures.put("round_max_ms", fleet.millisAt("round", 100));
        figures.put("release_p50_ms", fleet.millisAt("release", 50));
        figures.put("release_max_ms", fleet.millisAt("release", 100));
    }
}
