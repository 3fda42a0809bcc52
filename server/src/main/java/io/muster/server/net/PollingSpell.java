package io.muster.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a thread polls before it sleeps. A sleeper gets a busy core as soon as it is woken, but a poller waits for its
 * turn. So a thread that has lost its core while it polled sleeps at once for a while.
 */
final class PollingSpell {
    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(1);

    /** No other thread of a node that has a lone caller keeps a core for so long. */
    private static final long LOST_CORE_NANOS = MILLISECONDS.toNanos(1);

    /** So polling on a busy core costs its caller no more than a fiftieth of the time. */
    private static final int REST_PER_LOSS = 50;

    private static final long LONGEST_REST_NANOS = MILLISECONDS.toNanos(500);

    private long beganAt;
    private long polledAt;
    private long restsUntil;

    PollingSpell(long nowNanos) {
        restsUntil = nowNanos;
    }

    boolean begins(long nowNanos) {
        beganAt = polledAt = nowNanos;
        return nowNanos - restsUntil >= 0;
    }

    /** Call it after each poll that has found nothing. */
    boolean goesOn(long nowNanos) {
        long gap = nowNanos - polledAt;
        polledAt = nowNanos;
        if (gap >= LOST_CORE_NANOS) {
            restsUntil = nowNanos + Math.min(REST_PER_LOSS * gap, LONGEST_REST_NANOS);
        }
        return nowNanos - beganAt < LONGEST_NANOS;
    }
}
