package io.muster.node.relay;

/**
 * What a session's frames show of whether its client is still there. Those that end a silence, or a pause of this node, may
 * have been written long ago, with the connection's end right behind them.
 */
final class Presence {
    /** A client that has unanswered calls pings far more often than this. */
    private static final long SILENT_MILLIS = 3000;

    /** By then all that was held up has been read. */
    private static final long CATCH_UP_MILLIS = 500;

    /** A client stamps no call with a time that is over five seconds old. */
    private static final long FRESH_STAMP_MILLIS = 6000;

    private final RelayNode home;
    private final boolean pings;
    private long firstHeardAt = Long.MAX_VALUE;
    private long heardAt;
    private int partBytes;
    private long partGrewAt = -SILENT_MILLIS;
    private long backAt = -CATCH_UP_MILLIS;

    Presence(RelayNode home, boolean pings) {
        this.home = home;
        this.pings = pings;
    }

    void onHeard() {
        long now = home.nowMillis();
        if (pings && now != heardAt && firstHeardAt < now && (isSilent(now) || heardAt < home.thawedAt())) {
            backAt = now;
        }
        firstHeardAt = Math.min(firstHeardAt, now);
        heardAt = now;
    }

    /** Whether the client may have vanished. */
    boolean isSilent(long now) {
        return pings && now - heardAt >= SILENT_MILLIS;
    }

    /** Whether an unfinished frame, of which so much has come, has lately been seen to grow. */
    boolean isUploading(int receivedBytes, long now) {
        if (receivedBytes != partBytes) {
            partBytes = receivedBytes;
            partGrewAt = receivedBytes > 0 ? now : heardAt;
        }
        return now - partGrewAt < SILENT_MILLIS;
    }

    /** Whether all that it has said may be from before this node's pause ended. A client calls only after its welcome. */
    boolean mayHaveLeftInPause() {
        long thawedAt = home.thawedAt();
        return pings
                ? firstHeardAt < thawedAt && isBeforeCatchingUp(heardAt, thawedAt)
                : isBeforeCatchingUp(home.nowMillis(), thawedAt);
    }

    /** Whether its silence has only just ended. */
    boolean isJustBack() {
        return home.nowMillis() - backAt < CATCH_UP_MILLIS;
    }

    /** Whether the call was made since then, as one is that follows an idle time. */
    boolean isNew(long receivedAt, long stamp) {
        return receivedAt >= backAt && home.clusterTime() - stamp <= FRESH_STAMP_MILLIS;
    }

    /** For the time at which a client was found to have gone. */
    boolean mayBeLongAgo(long time) {
        return time != Long.MAX_VALUE
                && (home.nowMillis() - time >= SILENT_MILLIS || isBeforeCatchingUp(time, home.thawedAt()));
    }

    private static boolean isBeforeCatchingUp(long time, long thawedAt) {
        return thawedAt != 0 && time - CATCH_UP_MILLIS < thawedAt;
    }
}
