package io.muster.node.replica;

import static io.muster.node.flow.Backlog.ANY_PACE;

import io.muster.replication.Log;

/** How far one follower is behind its primary, whether it is getting on, and the pace at which it is sure to catch up. */
final class FollowerLag {
    /** A refill, or a disk that takes a snapshot, has stalled if it makes no progress for this long. */
    static final long STALL_MILLIS = 2000;

    /** A follower that lacks less keeps up. */
    private static final long NEAR_BYTES = 4 << 20;

    /** A follower that has been behind for this long is made to gain on the log. */
    private static final long GRACE_MILLIS = 3000;

    /** It then gains at least one byte for every so many that it takes. */
    private static final long GAINS_ONE_IN = 4;

    /** Acknowledgements come in bursts, so the gap may widen by this much, and is evened out over this time. */
    private static final long SLACK_BYTES = 32 << 20;

    private static final long SLACK_MILLIS = 200;

    /** A follower says nothing while it installs a snapshot, and is expected to do that at least this fast. */
    private static final long INSTALLED_BYTES_PER_MILLI = 50_000;

    private static final long NONE = -1;

    /** What the follower's own node can take, as it last said. */
    private long offeredPace = ANY_PACE;

    private long offeredUntil;

    /** The follower needs the log after this index. */
    private long index = NONE;

    private long snapshotIndex = NONE;
    private long snapshotBytes;
    private boolean snapshotSent;
    private long advancingUntil;
    private long nearAt;
    private long bytes;
    private long widestBytes = Long.MAX_VALUE;

    FollowerLag(long now) {
        nearAt = now;
    }

    void onOffer(long pace, long validUntil) {
        offeredPace = pace;
        offeredUntil = validUntil;
    }

    void onSnapshotBegun(long atIndex, long stateBytes) {
        snapshotIndex = atIndex;
        snapshotBytes = stateBytes;
        snapshotSent = false;
    }

    /** The follower has taken more of its snapshot, which may have been {@code sent} to its end. */
    void onSnapshotAdvanced(boolean sent, long now) {
        snapshotSent = sent;
        advancingUntil = now + STALL_MILLIS + (sent ? snapshotBytes / INSTALLED_BYTES_PER_MILLI : 0);
    }

    /** It has most likely died, so nobody is to wait for it until it advances again. */
    void onLinkClosed() {
        advancingUntil = offeredUntil = 0;
    }

    /** Whether another snapshot would be premature. */
    boolean isInstalling(long now) {
        return snapshotIndex != NONE && snapshotSent && isAdvancing(now);
    }

    /** Comes at every tick. The follower has the log up to {@code matched}. */
    void review(long matched, Log log, long commit, long now) {
        long base = log.base().index();
        if (matched >= snapshotIndex || snapshotIndex < base) {
            snapshotIndex = NONE;
        }
        long before = index;
        long needed = Math.max(matched, snapshotIndex);
        index = needed < base ? NONE : needed;
        bytes = index == NONE ? 0 : Math.max(0, log.bytesAfter(index) - log.bytesAfter(commit));
        long takenBytes = 0;
        if (index > before && index == matched && now < offeredUntil) {
            advancingUntil = now + STALL_MILLIS;
            takenBytes = before == NONE ? 0 : log.bytesAfter(before) - log.bytesAfter(index);
        }
        if (index == matched && bytes < NEAR_BYTES) {
            nearAt = now;
        }
        boolean mustGain = index == matched && now - nearAt > GRACE_MILLIS && isAdvancing(now);
        widestBytes = mustGain
                ? Math.clamp(widestBytes - takenBytes / GAINS_ONE_IN, bytes - SLACK_BYTES, bytes + SLACK_BYTES)
                : Long.MAX_VALUE;
    }

    boolean isAdvancing(long now) {
        return now < advancingUntil;
    }

    /** The log is worth keeping after this index, for a follower that is advancing or is being sent a snapshot. */
    long neededAfter(boolean evenIfStalled, long now) {
        boolean kept = index != NONE && (isAdvancing(now) || (evenIfStalled && snapshotIndex != NONE));
        return kept ? index : Long.MAX_VALUE;
    }

    /** The committed log that is kept for a follower that is behind and advancing. */
    long owedBytes(long now) {
        return isAdvancing(now) && (snapshotIndex != NONE || bytes >= NEAR_BYTES) ? bytes : 0;
    }

    /** The state that the follower must get before it can take any of the log. */
    long snapshotBytes() {
        return snapshotIndex == NONE ? 0 : snapshotBytes;
    }

    long pace(long now) {
        long gaining = widestBytes == Long.MAX_VALUE ? ANY_PACE : Math.max(0, widestBytes - bytes) / SLACK_MILLIS;
        boolean takesLog = index != NONE && snapshotIndex == NONE && now < offeredUntil;
        return Math.min(gaining, takesLog ? offeredPace : ANY_PACE);
    }
}
