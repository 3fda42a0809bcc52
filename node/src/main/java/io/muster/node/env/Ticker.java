package io.muster.node.env;

/**
 * Says when a node's timers are due. Waking is most of an idle node's cost, so one that has had only heartbeats and
 * gossip for a while rests: it ticks only at every second heartbeat, and so sends only those.
 */
public final class Ticker {
    public static final long BUSY_MILLIS = 10;
    private static final long REST_AFTER_MILLIS = 2000;

    private final NodeClock clock;
    private final long restingMillis;
    private long stirredAt;
    private long tickedAt;
    private boolean hadInput;

    public Ticker(NodeClock clock, NodeSettings settings) {
        this.clock = clock;
        restingMillis = Math.min(
                2 * settings.timing().heartbeatMillis(), settings.housekeeping().pulseMillis());
        stirredAt = clock.now();
    }

    public void stir() {
        clock.advance(); // It stands still between turns, which may be long apart at rest.
        stirredAt = clock.now();
    }

    public boolean isResting() {
        return tickedAt - stirredAt >= REST_AFTER_MILLIS;
    }

    /** By the node's clock. */
    public long nextAt() {
        long period = isResting() ? restingMillis : BUSY_MILLIS;
        return (tickedAt / period + 1) * period;
    }

    /** True once for each tick. */
    public boolean takeDue() {
        boolean due = clock.now() >= nextAt();
        if (due) {
            tickedAt = clock.now();
        }
        return due;
    }

    /** Calls or entries have come, so background work should make way. */
    public void noteInput() {
        hadInput = true;
    }

    /** Whether any have come since this was last asked. */
    public boolean takeInput() {
        boolean had = hadInput;
        hadInput = false;
        return had;
    }
}
