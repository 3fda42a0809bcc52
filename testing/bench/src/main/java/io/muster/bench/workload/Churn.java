package io.muster.bench.workload;

import io.muster.bench.check.CheckedCounters;
import io.muster.bench.check.Findings;
import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.apache.commons.rng.UniformRandomProvider;

/**
 * Short-lived clients, each on a virtual thread: connect, add to counters drawn by Zipf, close. One in ten closes in the
 * middle of a call. That call adds to a counter of its own, so that a doubled one cannot hide behind a lost one.
 */
final class Churn implements BenchWorkload {
    private static final int CALLS = 20;
    private static final int ONE_VANISHES_IN = 10;
    private static final int MOST_CLIENTS = 10_000;
    private static final long MOST_LINGER_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Long enough for a failover, after which a relay sends its vanished clients' calls again. */
    private static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final BenchRun run;
    private final LatencyMeter meter;
    private final CheckedCounters counters;
    private final Pacer pacer;
    private final LongAdder clients = new LongAdder();
    private final LongAdder vanished = new LongAdder();
    private final LongAdder vanishedButApplied = new LongAdder();
    private long started;
    private long unsent;

    Churn(BenchRun run) {
        this.run = run;
        meter = run.window().newMeter("");
        counters = new CheckedCounters("c", run.options().objects(), run.fleet().isAlone(), run.findings());
        pacer = new Pacer(
                run.window(), (double) run.options().rate() / run.options().parts(), MOST_CLIENTS);
    }

    @Override
    public void prepare() {}

    @Override
    public void start() {
        pacer.start(0, dueNanos -> {
            long number = started++;
            UniformRandomProvider random = run.newRandom();
            Thread.startVirtualThread(() -> live(number, dueNanos, random));
        });
    }

    private void live(long number, long dueNanos, UniformRandomProvider random) {
        try {
            if (number % ONE_VANISHES_IN == ONE_VANISHES_IN - 1) {
                vanish("vanished/" + run.options().part() + "/" + number, dueNanos, random);
            } else {
                try (StoreCaller caller = connect()) {
                    call(caller, CALLS, dueNanos, random);
                }
            }
        } catch (RuntimeException failure) {
            run.findings().failure(failure);
        } finally {
            pacer.taskEnded();
        }
    }

    private StoreCaller connect() {
        clients.increment();
        return run.site().connect();
    }

    /** The first call is timed from when the client was due, so it includes connecting. */
    private void call(StoreCaller caller, int count, long dueNanos, UniformRandomProvider random) {
        IntSupplier counter = Zipf.below(counters.size(), random);
        for (int call = 0; call < count; call++) {
            long startNanos = call == 0 ? dueNanos : System.nanoTime();
            CompletableFuture<Integer> answer = new CompletableFuture<>();
            counters.increment(caller, counter.getAsInt(), (payloadBytes, failure) -> {
                if (failure == null) {
                    answer.complete(payloadBytes);
                } else {
                    answer.completeExceptionally(failure);
                }
            });
            meter.record(startNanos, answer.join());
        }
    }

    private void vanish(String counter, long dueNanos, UniformRandomProvider random) {
        try (StoreCaller caller = connect()) {
            call(caller, random.nextInt(CALLS), dueNanos, random);
            caller.increment(counter);
            LockSupport.parkNanos(random.nextLong(MOST_LINGER_NANOS));
        }
        long closedNanos = System.nanoTime();
        while (System.nanoTime() - closedNanos < SETTLE_NANOS && !run.window().isOver()) {
            LockSupport.parkNanos(SETTLE_NANOS / 20);
        }
        StoreCaller auditor = run.fleet().caller();
        long applied = auditor.get(counter)
                .thenCompose(value -> auditor.delete(counter).thenApply(_ -> value))
                .join();
        if (applied != 0 && applied != 1) {
            run.findings().violation("a vanished client's one add left " + counter + " at " + applied);
        }
        vanished.increment();
        vanishedButApplied.add(applied);
    }

    @Override
    public void finish() throws InterruptedException {
        unsent = pacer.finish();
    }

    @Override
    public void audit(Summary own) throws InterruptedException {
        own.add("clients", clients.sum());
        own.add("unsent", unsent);
        own.add("vanished", vanished.sum());
        own.add("vanished_but_applied", vanishedButApplied.sum());
        Sweep.audit(run, counters, own);
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        Sweep.checkBalance(counters, fleet, verdict);
        figures.put("rate", run.options().rate());
        for (String name : List.of("clients", "unsent", "vanished", "vanished_but_applied")) {
            figures.put(name, fleet.sum(name));
        }
    }
}
