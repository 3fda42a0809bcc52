package io.muster.node.flow;

/**
 * Work that has been accepted and is yet to be done, such as a log that waits for snapshots. From half its limit on, it
 * spreads the room that is left over the time that the work may still take. So senders slow down, and never stop dead.
 */
public final class Backlog {
    /** A pace, like every pace here, is in bytes of log for each millisecond. */
    public static final long ANY_PACE = Long.MAX_VALUE;

    /** Even a backlog at its limit lets as much again through in this time, so that calls are slow and do not fail. */
    private static final long TRICKLE_MILLIS = 500_000;

    private long lastBytes;
    private long relievedAt;
    private long lastWaitMillis;

    /** The work has not been hurried until now, so the time that it has taken says nothing. */
    public void forgetWait(long now) {
        relievedAt = now;
    }

    /** Work that takes longer than was expected, or did the last time, is taken to need as long again. */
    public long pace(long bytes, long limit, long expectedMillis, long now) {
        boolean roomy = bytes <= limit / 2;
        if (bytes < lastBytes) {
            lastWaitMillis = now - relievedAt;
        }
        if (roomy || bytes < lastBytes) {
            relievedAt = now;
        }
        lastBytes = bytes;
        long millis = Math.max(expectedMillis, Math.max(now - relievedAt, lastWaitMillis / 2));
        return roomy ? ANY_PACE : Math.max((limit - bytes) / millis, limit / TRICKLE_MILLIS);
    }
}
