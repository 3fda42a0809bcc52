package io.muster.node.env;

import java.util.function.LongSupplier;

/** A node's two clocks. The node's thread moves them; any thread may read them. */
public final class NodeClock {
    /** A longer gap between turns is this node's own pause, for which it must not blame its peers. */
    private static final long LONGEST_STEP_NANOS = 100_000_000;

    /** By then the peers have long since taken over its groups. */
    private static final long STUCK_NANOS = 3_000_000_000L;

    private static final long FREEZE_NANOS = 1_000_000_000L;

    /** Starts well above 0, which stands for "never" in timestamps. */
    private static final long START_MILLIS = 1_000_000;

    private final LongSupplier nanoClock;
    private volatile long longestStepNanos = LONGEST_STEP_NANOS;
    private volatile long lastNanos;
    private long steadyNanos;
    private volatile long now = START_MILLIS;
    private volatile long clusterTime;
    private volatile Freeze lastFreeze = new Freeze(0, 0, 0);

    /** A spell of cluster time in which the node's thread did not run, and what {@link #now} was then. */
    public record Freeze(long from, long until, long now) {}

    public NodeClock(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastNanos = nanoClock.getAsLong();
    }

    public void advance() {
        long nanos = nanoClock.getAsLong();
        if (nanos - lastNanos - longestStepNanos >= FREEZE_NANOS) {
            lastFreeze = new Freeze(clusterTime, clusterTime + (nanos - lastNanos) / 1_000_000, now);
        }

        steadyNanos += Math.clamp(nanos - lastNanos, 0, longestStepNanos);

        lastNanos = nanos;
        long elapsed = START_MILLIS + steadyNanos / 1_000_000 - now;
        if (elapsed > 0) {
            now = START_MILLIS + steadyNanos / 1_000_000;
            observe(clusterTime + elapsed);
        }
    }

    /** A sleep that was meant is no pause. */
    public void expectSleep(long millis) {
        longestStepNanos = Math.max(LONGEST_STEP_NANOS, millis * 1_100_000);
    }

    /** Whether the node's thread has stopped moving the clocks, while the caller's runs. */
    public boolean isStuck() {
        return nanoClock.getAsLong() - lastNanos > longestStepNanos + STUCK_NANOS;
    }

    /** Milliseconds for which this node has been running and not paused. */
    public long now() {
        return now;
    }

    public Freeze lastFreeze() {
        return lastFreeze;
    }

    /** For timing short stretches of work. */
    public long nanos() {
        return nanoClock.getAsLong();
    }

    /** Milliseconds that nodes keep together: each counts on by itself, and adopts any later time that it hears. */
    public long clusterTime() {
        return clusterTime;
    }

    public void observe(long time) {
        if (time > clusterTime) {
            clusterTime = time;
        }
    }

    /**
     * A peer's time counts only when it is clearly ahead. Otherwise nodes that round their milliseconds at different
     * instants would keep pushing each other forward.
     */
    public void observePeer(long time) {
        if (time > clusterTime + 2) {
            clusterTime = time;
        }
    }
}
