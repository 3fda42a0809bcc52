package io.muster.node.link;

import io.muster.node.env.NodeClock;

/** Tells whether a node is busy sending small calls. It takes half the rate to stay busy, so that the answer seldom flips. */
final class CallRate {
    private static final long WINDOW_MILLIS = 250;
    /** Larger calls cost more by their bytes, which a junction would carry twice, than by their packets. */
    private static final long MOST_MEAN_BYTES = 8 << 10;

    private final NodeClock clock;
    private final int busyPerSecond;
    private long windowStartedAt;
    private long calls;
    private long bytes;
    private boolean busy;

    CallRate(NodeClock clock, int busyPerSecond) {
        this.clock = clock;
        this.busyPerSecond = busyPerSecond;
    }

    void add(int count, int length) {
        calls += count;
        bytes += length;
    }

    boolean isBusy() {
        long elapsed = clock.now() - windowStartedAt;
        if (elapsed >= WINDOW_MILLIS) {
            busy = calls * 1000 / elapsed >= (busy ? busyPerSecond / 2 : busyPerSecond)
                    && bytes <= calls * MOST_MEAN_BYTES;
            windowStartedAt = clock.now();
            calls = 0;
            bytes = 0;
        }
        return busy;
    }
}
