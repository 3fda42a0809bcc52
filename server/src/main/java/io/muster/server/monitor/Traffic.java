package io.muster.server.monitor;

import io.muster.node.relay.CallMeter;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the calls that this node's relays answer, and times a sample of them. */
public final class Traffic {
    static final double LEAST_BOUND_SECONDS = 0.000_062_5;
    static final double BOUND_FACTOR = Math.sqrt(2);
    private static final int BOUNDS = 37;
    private static final int MEAN_SAMPLE_GAP = 32;
    private static final int STATUS_CODES = 128;

    final Histogram latency = Histogram.builder()
            .name("muster_call_latency")
            .unit(Unit.SECONDS)
            .help("From a call's arrival at this node to its answer, for a random sample of calls that do not wait.")
            .classicOnly()
            .classicExponentialUpperBounds(LEAST_BOUND_SECONDS, BOUND_FACTOR, BOUNDS)
            .withoutExemplars()
            .build();
    private final List<Meter> meters = new CopyOnWriteArrayList<>();

    public CallMeter newMeter() {
        Meter meter = new Meter();
        meters.add(meter);
        return meter;
    }

    long calls(Status status) {
        return meters.stream()
                .mapToLong(meter -> meter.answers.get(status.code()))
                .sum();
    }

    /** Since the start: the number of calls, then the samples in each bucket of {@link #latency}. */
    long[] totals() {
        long[] totals = new long[1 + BOUNDS + 1];
        for (Status status : Status.values()) {
            totals[0] += calls(status);
        }
        int at = 1;
        for (ClassicHistogramBucket bucket :
                latency.collect().getDataPoints().getFirst().getClassicBuckets()) {
            totals[at++] = bucket.getCount();
        }
        return totals;
    }

    /** Written by one thread only, so counting needs no atomic instruction. */
    private final class Meter implements CallMeter {
        private static final long NOT_TIMED = 0;
        private static final long NOT_COUNTED = 1;

        private final AtomicLongArray answers = new AtomicLongArray(STATUS_CODES);
        private int untilSample;

        @Override
        public long began(CallView call) {
            if (call.isSystem()) {
                return NOT_COUNTED;
            }
            if (--untilSample > 0) {
                return NOT_TIMED;
            }
            untilSample = ThreadLocalRandom.current().nextInt(1, 2 * MEAN_SAMPLE_GAP);
            // Waits, and the calls of tasks, take as long as the other parties do, which says nothing of the cluster.
            String type = call.type().toString();
            String method = call.method().toString();
            boolean waits = BuiltInMethods.isWaitOfAnyType(method)
                    || BuiltInMethods.mayWait(type, method)
                    || type.equals(TaskCalls.TYPE);
            return waits ? NOT_TIMED : System.nanoTime();
        }

        @Override
        public void ended(long note, Status status) {
            if (note == NOT_COUNTED) {
                return;
            }
            answers.setOpaque(status.code(), answers.getPlain(status.code()) + 1);
            if (note != NOT_TIMED) {
                latency.observe(Unit.nanosToSeconds(System.nanoTime() - note));
            }
        }
    }
}
