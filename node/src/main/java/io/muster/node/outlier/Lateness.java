package io.muster.node.outlier;

import java.util.Collection;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** The percentages of a node's round trips that took longer than is usual, and much longer; and their mean excess. */
record Lateness(int late, int veryLate, int excessMillis) {
    private static final long SLACK_NANOS = 10_000_000;

    static Lateness of(long[] tripNanos, long usualNanos) {
        long excessNanos = LongStream.of(tripNanos)
                .map(trip -> Math.max(0, trip - usualNanos))
                .sum();
        return new Lateness(
                percentOver(usualNanos * 5 / 4 + SLACK_NANOS, tripNanos),
                percentOver(2 * usualNanos + 4 * SLACK_NANOS, tripNanos),
                (int) (excessNanos / tripNanos.length / 1_000_000));
    }

    /** With {@code withoutWorst}, one bad link or one other slow node does not count. */
    static Lateness mean(Collection<Lateness> all, boolean withoutWorst) {
        int count = all.size() - (withoutWorst ? 1 : 0);
        return new Lateness(
                meanOfLeast(count, all, Lateness::late),
                meanOfLeast(count, all, Lateness::veryLate),
                meanOfLeast(count, all, Lateness::excessMillis));
    }

    Lateness orWorse(Lateness other) {
        return new Lateness(
                Math.max(late, other.late),
                Math.max(veryLate, other.veryLate),
                Math.max(excessMillis, other.excessMillis));
    }

    private static int percentOver(long limit, long[] trips) {
        return (int) (100 * LongStream.of(trips).filter(trip -> trip > limit).count() / trips.length);
    }

    private static int meanOfLeast(int count, Collection<Lateness> all, ToIntFunction<Lateness> part) {
        return all.stream().mapToInt(part).sorted().limit(count).sum() / count;
    }
}
