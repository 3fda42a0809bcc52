package io.muster.bench.workload;

import io.muster.bench.measure.LatencyMeter;
import io.muster.bench.store.StoreCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.rng.UniformRandomProvider;

/** Sends calls at a rate for the whole fleet, each from a worker drawn at random, whether or not earlier ones were answered. */
final class OpenLoop implements Driver {
    /** A pacer writes to sockets itself, and may fall behind at 25,000 writes a second. */
    private static final int CALLS_PER_SECOND_PER_PACER = 12_500;

    private static final int MOST_UNANSWERED = 500_000;

    private final BenchRun run;
    private final int fleetRate;
    private final LatencyMeter meter;
    private final Supplier<CallSource> traffic;
    private final List<Pacer> pacers = new ArrayList<>();

    OpenLoop(BenchRun run, int fleetRate, LatencyMeter meter, Supplier<CallSource> traffic) {
        this.run = run;
        this.fleetRate = fleetRate;
        this.meter = meter;
        this.traffic = traffic;
    }

    @Override
    public void start(List<StoreCaller> callers) {
        double rate = (double) fleetRate / run.options().parts();
        int mostPacers = Math.ceilDiv(3 * Runtime.getRuntime().availableProcessors(), 4); // The rest is for replies.
        int count = Math.clamp((long) Math.ceil(rate / CALLS_PER_SECOND_PER_PACER), 1, mostPacers);
        for (int i = 0; i < count; i++) {
            Pacer pacer = new Pacer(run.window(), rate / count, MOST_UNANSWERED / count);
            CallSource own = traffic.get();
            UniformRandomProvider random = run.newRandom();
            pacers.add(pacer);
            pacer.start((double) i / count, due -> send(pacer, own, callers.get(random.nextInt(callers.size())), due));
        }
    }

    private void send(Pacer pacer, CallSource own, StoreCaller caller, long dueNanos) {
        own.sendNext(caller, (payloadBytes, failure) -> {
            if (failure == null) {
                meter.record(dueNanos, payloadBytes);
            } else {
                run.findings().failure(failure);
            }
            pacer.taskEnded();
        });
    }

    @Override
    public long finish() throws InterruptedException {
        long unsent = 0;
        for (Pacer pacer : pacers) {
            unsent += pacer.finish();
        }
        return unsent;
    }
}
