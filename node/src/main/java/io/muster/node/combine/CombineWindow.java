package io.muster.node.combine;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Says how long calls wait for others to be combined with. The wait is in proportion to what passing them on would cost,
 * so it is nothing on a quiet node, and it ends as soon as calls stop meeting. Any thread may use it.
 */
final class CombineWindow implements Window {
    static final long UNBOUNDED = Long.MAX_VALUE;

    /**
     * A trip of small calls is mostly latency, which waiting does not save, so they count as costing no more than this.
     * A trip of large ones is mostly their bytes, however slow the network.
     */
    private static final long MOST_NANOS_PER_SMALL_BYTE = 10;

    private static final long MOST_NANOS_PER_LARGE_BYTE = 1000;
    private static final long LARGE_BYTES = 24 << 10;

    private static final long MOST_TRIP_NANOS = 200_000_000;

    /** Up to this much goes in one trip, and more takes longer in proportion. */
    private static final long BYTES_PER_TRIP = 32 << 20;

    /** No calls have met for this part of a trip: the burst is over. */
    private static final int QUIET_PARTS = 8;

    /** A timer is no more exact than this. */
    private static final long LEAST_WAIT_NANOS = 50_000;

    private static final int FALL_PARTS = 64;

    private final double longestWait;
    private final long maxBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong mostCostNanos = new AtomicLong();
    private volatile long roundTripNanos = 1_000_000;
    private volatile long lastMetAt;

    /** The longest wait is a multiple of the cost. */
    CombineWindow(double longestWait, long maxBytes, long nowNanos) {
        this.longestWait = longestWait;
        this.maxBytes = maxBytes;
        lastMetAt = nowNanos;
    }

    /** The most that passing on a total of this size can cost. */
    static long mostCostNanos(long totalBytes) {
        return totalBytes * (totalBytes < LARGE_BYTES ? MOST_NANOS_PER_SMALL_BYTE : MOST_NANOS_PER_LARGE_BYTE);
    }

    /** Adds to what is held, or takes from it. */
    void hold(long bytes, long costNanos) {
        if (bytes != 0) {
            heldBytes.addAndGet(bytes);
        }
        if (costNanos != 0) {
            mostCostNanos.addAndGet(costNanos);
        }
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** For a total that is about to become dense. Where the owner bounds what is held, it does so only afterwards. */
    boolean hasRoomFor(long bytes) {
        return heldBytes() + bytes <= (maxBytes == UNBOUNDED ? BYTES_PER_TRIP / 2 : maxBytes);
    }

    boolean isOverfull() {
        return heldBytes() > maxBytes;
    }

    void callsMet(long nowNanos) {
        lastMetAt = nowNanos;
    }

    /** Follows the slow trips, since a round waits for its slowest. A lost update does no harm. */
    void observeRoundTrip(long nanos) {
        long before = roundTripNanos;
        roundTripNanos = Math.min(MOST_TRIP_NANOS, Math.max(nanos, before - (before - nanos) / FALL_PARTS));
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    @Override
    public long nanosLeft(long openedAt, long nowNanos) {
        long bytes = heldBytes();
        long trip = Math.min(roundTripNanos, mostCostNanos.get());
        long age = nowNanos - openedAt;
        long quiet = Math.min(age, nowNanos - lastMetAt);
        long longest = (long) (longestWait * trip * Math.max(1, (double) bytes / BYTES_PER_TRIP));
        long left = Math.min(longest - age, trip / QUIET_PARTS - quiet);
        return left < LEAST_WAIT_NANOS || isOverfull() ? 0 : left;
    }
}
