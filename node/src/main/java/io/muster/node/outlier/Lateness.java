package io.muster.node.outlier;

import java.util.Collection;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** The percentages of a node's round trips that took longer than is usual, and much longer. */
record Lateness(int late, int veryLate) {
    private static final long SLACK_NANOS = 10_000_000;

    static Lateness of(long[] tripNanos, long usualNanos) {
        return new Lateness(
                percentOver(usualNanos * 5 / 4 + SLACK_NANOS, tripNanos),
                percentOver(2 * usualNanos + 4 * SLACK_NANOS, tripNanos));
    }

    /** With {@code withoutWorst}, one bad link or one other slow node does not count. */
    static Lateness mean(Collection<Lateness> all, boolean withoutWorst) {
        int count = all.size() - (withoutWorst ? 1 : 0);
        return new Lateness(meanOfLeast(count, all, Lateness::late), meanOfLeast(count, all, Lateness::veryLate));
    }

    private static int percentOver(long limit, long[] trips) {
        return (int) (100 * LongStream.of(trips).filter(trip -> trip > limit).count() / trips.length);
    }

    private static int meanOfLeast(int count, Collection<Lateness> all, ToIntFunction<Lateness> part) {
        return all.stream().mapToInt(part).sorted().limit(count).sum() / count;
    }
}
