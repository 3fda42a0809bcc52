package io.muster.simulation;

import io.muster.simulation.kernel.Tally;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs consecutive seeds on several threads. The totals do not depend on how many, or on which seed ends first. */
public final class Campaign {
    private final SortedMap<Long, Throwable> violations = new TreeMap<>();
    private final Tally tally = new Tally();
    private long runs;
    private long traceHash;
    private long simulatedNanos;

    /** The listener hears of each run as it ends, one at a time. */
    public static Campaign run(long firstSeed, long runs, int threads, Consumer<SeededRun.Outcome> listener) {
        Campaign campaign = new Campaign();
        AtomicLong started = new AtomicLong();
        Runnable worker = () -> {
            for (long run = started.getAndIncrement(); run < runs; run = started.getAndIncrement()) {
                SeededRun.Outcome outcome = SeededRun.run(firstSeed + run, null);
                synchronized (campaign) {
                    campaign.add(outcome);
                    listener.accept(outcome);
                }
            }
        };
        try (ForkJoinPool pool = new ForkJoinPool(threads)) {
            Collections.nCopies(threads, worker).stream()
                    .map(pool::submit)
                    .toList()
                    .forEach(task -> task.join());
        }
        return campaign;
    }

    public static Campaign replay(long seed, Consumer<String> trace) {
        Campaign campaign = new Campaign();
        campaign.add(SeededRun.run(seed, trace));
        return campaign;
    }

    private void add(SeededRun.Outcome outcome) {
        runs++;
        traceHash += outcome.traceHash();
        simulatedNanos += outcome.simulatedNanos();
        tally.addAll(outcome.tally());
        if (outcome.violation() != null) {
            violations.put(outcome.seed(), outcome.violation());
        }
    }

    public long runs() {
        return runs;
    }

    /** By seed. */
    public SortedMap<Long, Throwable> violations() {
        return Collections.unmodifiableSortedMap(violations);
    }

    /** Covers every byte that crossed a network in any run, and when it did. */
    public long traceHash() {
        return traceHash;
    }

    public long simulatedNanos() {
        return simulatedNanos;
    }

    public Tally tally() {
        return tally;
    }
}
