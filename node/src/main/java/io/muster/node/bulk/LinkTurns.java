package io.muster.node.bulk;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;

/**
 * How many clients may send bulk at once: about as few as keep the node's link full. Hundreds on a full link lose so many
 * packets that clients and peers take the node for dead, and send everything again. While all turns are taken, the number is
 * doubled for as long as that brings more bytes, and halved for as long as that brings no fewer. Thread-safe.
 */
final class LinkTurns {
    static final int LEAST = 8;
    static final long PERIOD_MILLIS = 200;

    private static final int MOST = 4096;
    private static final double CLEAR_GAIN = 1.25;

    /** Less in a period is blamed on the senders, who may be frozen, and never on the link. */
    private static final long TRICKLE_BYTES = 512 << 10;

    private static final int PERIODS_BETWEEN_TRIALS = 5;

    /** One for each sender. */
    final Credits turns = new Credits(LEAST);

    private int count = LEAST;
    private boolean isRising = true;
    private int periodsAtFloor;
    private long periodBeganAt;
    private boolean wereAllTaken;
    private long bytes;
    private int frames;
    private long lastRate;
    private long allBytes;

    synchronized boolean hasUploads() {
        return !turns.wouldGrant(count, Fill.ALL);
    }

    synchronized long uploadedBytes() {
        return allBytes;
    }

    synchronized void onArrived(long more, boolean endsFrame) {
        allBytes += more;
        bytes += more;
        frames += endsFrame ? 1 : 0;
        if (count < floor()) {
            setCount(count);
        }
    }

    synchronized void review(long now) {
        long millis = now - periodBeganAt;
        boolean areAllTaken = !turns.wouldGrant(1, Fill.ALL);
        wereAllTaken &= millis < 2 * PERIOD_MILLIS; // Idle relays make no reviews.
        if (millis < PERIOD_MILLIS && wereAllTaken == areAllTaken) {
            return;
        }
        if (wereAllTaken && areAllTaken) {
            adapt(bytes * PERIOD_MILLIS / millis);
        } else if (!wereAllTaken) { // Or a number that is too great ever to be reached would never fall.
            setCount(count >> Math.min(millis / PERIOD_MILLIS, Integer.SIZE - 1));
        }
        periodBeganAt = now;
        wereAllTaken = areAllTaken;
        bytes = frames = 0;
    }

    private void adapt(long rate) {
        periodsAtFloor = count / 2 < floor() ? periodsAtFloor + 1 : 0;
        isRising = rate < TRICKLE_BYTES
                || periodsAtFloor >= PERIODS_BETWEEN_TRIALS
                || (isRising ? rate > CLEAR_GAIN * lastRate : CLEAR_GAIN * rate < lastRate);
        lastRate = rate;
        setCount(isRising ? 2 * count : count / 2);
    }

    /** So many make a queue of only half a period. On a fast link, nobody waits for a trial. */
    private int floor() {
        return Math.clamp(frames / 2, LEAST, MOST);
    }

    private void setCount(int wanted) {
        count = Math.clamp(wanted, floor(), MOST);
        turns.setLimit(count);
    }
}
