package io.muster.node.outlier;

import io.muster.placement.map.Member.Aside;
import java.util.Collection;

/** Judges this node, period by period, from what its neighbours say. */
final class OwnScore {
    /** So many bad periods, less the good ones among them, make a node slow. One pause, however long, is one period. */
    private static final int BAD_PERIODS = 3;

    private static final long FIRST_HOLD_MILLIS = 5_000;
    private static final long LONGEST_HOLD_MILLIS = 600_000;

    private int badPeriods;
    private Aside verdict = Aside.NO;
    private long holdMillis = FIRST_HOLD_MILLIS;
    private long lastBadAt = -LONGEST_HOLD_MILLIS;

    Aside verdict() {
        return verdict;
    }

    /**
     * @param stalledPercent for how much of the period the node's own thread was behind
     * @param bytes what it moved in a second between itself and other nodes
     */
    void judge(Collection<Testimony> heard, int stalledPercent, long bytes, long now) {
        boolean isBad = heard.size() > 1 && !isMerelyBusy(heard, bytes) && isOutlier(heard, stalledPercent);
        badPeriods = Math.clamp(badPeriods + (isBad ? 1L : -1L), 0, BAD_PERIODS);
        if (verdict == Aside.NO && badPeriods == BAD_PERIODS) {
            verdict = stalledPercent >= 20 ? Aside.SLOW_PROCESS : Aside.SLOW_NETWORK;
            // A thin link may look sound whenever it has no work.
            boolean relapsed = now - lastBadAt < holdMillis + LONGEST_HOLD_MILLIS / 10;
            holdMillis = relapsed ? Math.min(3 * holdMillis, LONGEST_HOLD_MILLIS) : FIRST_HOLD_MILLIS;
        }
        if (verdict != Aside.NO && isBad) {
            lastBadAt = now;
        } else if (now - lastBadAt >= holdMillis) {
            verdict = Aside.NO;
        }
    }

    /** Most of its neighbours have not shown that they could carry its load any better. */
    private static boolean isMerelyBusy(Collection<Testimony> heard, long bytes) {
        return 2
                        * heard.stream()
                                .filter(each -> bytes > each.peakBytes() * 5 / 4)
                                .count()
                > heard.size();
    }

    /** Lost packets make only a few trips late, so those count only as far as the node's own work does not explain them. */
    private boolean isOutlier(Collection<Testimony> heard, int stalledPercent) {
        Lateness own = Lateness.mean(heard.stream().map(Testimony::ofYou).toList(), true);
        Lateness others = Lateness.mean(heard.stream().map(Testimony::ofOthers).toList(), false);
        int strictness = verdict == Aside.NO ? 1 : 2;
        return strictness * own.veryLate() >= 20 + 3 * others.veryLate()
                || strictness * (own.late() - 2 * stalledPercent) >= 8 + 4 * others.late();
    }
}
