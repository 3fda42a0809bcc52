package io.muster.node.link;

/** Tells whether a node is busy sending calls. It takes half the rate to stay busy, so that the answer seldom flips. */
final class CallRate {
    private static final long WINDOW_MILLIS = 250;

    private final NodeClock clock;
    private final int busyPerSecond;
    private long windowStartedAt;
    private long calls;
    private boolean busy;

    CallRate(NodeClock clock, int busyPerSecond) {
        this.clock = clock;
        this.busyPerSecond = busyPerSecond;
    }

    void add(int count) {
        calls += count;
    }

    boolean isBusy() {
        long elapsed = clock.now() - windowStartedAt;
        if (elapsed >= WINDOW_MILLIS) {
            busy = calls * 1000 / elapsed >= (busy ? busyPerSecond / 2 : busyPerSecond);
            windowStartedAt = clock.now();
            calls = 0;
        }
        return busy;
    }
}
