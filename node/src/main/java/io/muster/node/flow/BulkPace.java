package io.muster.node.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Slows one run's bulk for other runs' small calls. Even a narrow window of it keeps the disks and the groups busy all the
 * time. The more such calls come, the more time each byte of bulk must leave them. Owned by the node thread.
 */
public final class BulkPace {
    private static final long PERIOD_MILLIS = 200;

    /** So 5,000 calls a second leave bulk 100 MB a second. */
    private static final long CALLS_PER_SECOND_FOR_A_NANO = 500;

    /** No number of calls leaves it less than 40 MB a second. */
    private static final long MOST_NANOS_PER_BYTE = 25;

    /** Bulk may be this far ahead of its pace, so that a few megabytes now and then never wait. */
    private static final long LEAD_NANOS = 100_000_000;

    private long periodBeganAt;
    private long calls;
    private long nanosPerByte;
    private long paidUntilNanos;

    /** Call it on a timer, with the other runs' calls since the last time. */
    public void onSmallCalls(long count, long now) {
        calls += count;
        long millis = now - periodBeganAt;
        if (millis >= PERIOD_MILLIS) {
            nanosPerByte = Math.min(calls * 1000 / millis / CALLS_PER_SECOND_FOR_A_NANO, MOST_NANOS_PER_BYTE);
            periodBeganAt = now;
            calls = 0;
        }
    }

    boolean allowsMore(long now) {
        return paidUntilNanos - MILLISECONDS.toNanos(now) <= LEAD_NANOS;
    }

    void onLogged(int bytes, long now) {
        paidUntilNanos = Math.max(paidUntilNanos, MILLISECONDS.toNanos(now)) + bytes * nanosPerByte;
    }
}
