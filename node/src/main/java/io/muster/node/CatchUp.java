package io.muster.node;

/**
 * Tells whether a node that found itself far behind at its start, or on getting its first replicas, is still catching up. Its turns are long meanwhile, so
 * any primary or client that it took back would be slow.
 */
final class CatchUp {
    /** By this long after its first peer, a node has heard from the primaries. */
    private static final long NOTICE_MILLIS = 500;

    private static final long LONGEST_SETTLE_MILLIS = 2000;
    private static final long LONGEST_MILLIS = 30_000;

    private long beganAt;
    private long endsAt;
    private boolean fellBehind;
    private boolean stillBehind;

    /** Whether it is too early to tell. */
    boolean isUndecided(long now) {
        return !fellBehind && (beganAt == 0 || now < endsAt);
    }

    /** Called on every tick while the node serves and has replicas. */
    boolean goesOn(boolean behind, long now) {
        if (beganAt == 0) {
            beganAt = now;
            endsAt = now + NOTICE_MILLIS;
        }
        // One long turn can outlast the settling time, and shows nothing about having caught up.
        stillBehind = behind && (stillBehind || now < endsAt);
        if (stillBehind) {
            fellBehind = true;
            // A long catch-up has lulls that look like its end. A short one should not keep the node out for long.
            long settleMillis = Math.min(NOTICE_MILLIS + 2 * (now - beganAt), LONGEST_SETTLE_MILLIS);
            endsAt = Math.min(now + settleMillis, beganAt + LONGEST_MILLIS);
        }
        return fellBehind && now < endsAt;
    }
}
