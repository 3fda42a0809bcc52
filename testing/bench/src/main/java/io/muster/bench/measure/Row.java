package io.muster.bench.measure;

import java.util.Locale;

/** One method at one size: blocking calls one at a time, then asynchronous calls several at a time. */
public record Row(
        String method,
        String size,
        double blockingP50Ms,
        double blockingMaxMs,
        int inFlight,
        long asyncCallsPerSecond) {
    private static final String COLUMNS = "%-34s %14s %16s %16s %10s %14s";

    public static final String HEADING =
            COLUMNS.formatted("method", "size", "blocking p50 ms", "blocking max ms", "in flight", "async calls/s");

    @Override
    public String toString() {
        return COLUMNS.formatted(
                method, size, millis(blockingP50Ms), millis(blockingMaxMs), inFlight, asyncCallsPerSecond);
    }

    private static String millis(double value) {
        return String.format(Locale.ROOT, "%.3f", value);
    }
}
