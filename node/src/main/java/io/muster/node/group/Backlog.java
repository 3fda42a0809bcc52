package io.muster.node.group;

/**
 * Work that has been accepted and is yet to be done, such as a log that waits for snapshots. From half its limit on, it
 * spreads the room that is left over the time that the work may still take. So senders slow down, and never stop dead.
 */
final class Backlog {
    /** A pace, like every pace here, is in bytes of log for each millisecond. */
    static final long ANY_PACE = Long.MAX_VALUE;

    private long lastBytes;
    private long relievedAt;

    /** Work that has taken longer than was expected is taken to need as long again. */
    long pace(long bytes, long limit, long expectedMillis, long now) {
        boolean roomy = bytes <= limit / 2;
        if (roomy || bytes < lastBytes) {
            relievedAt = now;
        }
        lastBytes = bytes;
        return roomy ? ANY_PACE : Math.max(0, limit - bytes) / Math.max(expectedMillis, now - relievedAt);
    }
}
