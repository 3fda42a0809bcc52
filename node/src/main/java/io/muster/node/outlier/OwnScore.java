package io.muster.node.outlier;

import io.muster.node.outlier.Testimony.Score;
import io.muster.placement.map.Member.Aside;
import java.util.Collection;

/** Judges this node, period by period, from what its neighbours say. */
final class OwnScore {
    /** So many bad periods, less the good ones among them, make a node slow. One pause, however long, is one period. */
    static final int BAD_PERIODS = 3;

    private static final long FIRST_HOLD_MILLIS = 5_000;
    private static final long LONGEST_HOLD_MILLIS = 600_000;

    private double badPeriods;
    private Aside verdict = Aside.NO;
    private long holdMillis = FIRST_HOLD_MILLIS;
    private long lastBadAt = -LONGEST_HOLD_MILLIS;

    Aside verdict() {
        return verdict;
    }

    /**
     * @param sent how its own padded pulses fared
     * @param stalledPercent for how much of the period the node's own thread was behind
     * @param bytes what it moved in a second between itself and other nodes
     * @param uploadPace at which its clients' large calls came, or 0 unless they did for much of the period
     */
    void judge(
            Collection<Testimony> heard,
            Collection<Score> sent,
            int stalledPercent,
            long bytes,
            long uploadPace,
            long now) {
        boolean isBad = heard.size() > 1
                && !Testimony.mostSay(heard, each -> couldDoNoBetter(each, bytes, uploadPace))
                && (isLate(heard, stalledPercent) || isThin(heard, sent, bytes));
        badPeriods = Math.clamp(badPeriods + (isBad ? weightOf(heard) : -1), 0, BAD_PERIODS);
        if (verdict == Aside.NO && badPeriods >= BAD_PERIODS) {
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

    /** A node is merely busy if it moves more than its neighbours have, or uploads fill its link as fast as theirs. */
    private static boolean couldDoNoBetter(Testimony neighbour, long bytes, long uploadPace) {
        return bytes > neighbour.peakBytes() * 5 / 4 || uploadPace > neighbour.uploadPace() * 2 / 3;
    }

    /** In an overloaded cluster every node is somewhat late now and then, so that takes longer to count. */
    private static double weightOf(Collection<Testimony> heard) {
        Score pooled = pool(heard.stream().map(Testimony::bare).toList());
        return pooled.ofOthers().late() >= 10 && pooled.ofYou().veryLate() < 50 ? 0.5 : 1;
    }

    /** Lost packets make only a few trips late, so those count only as far as the node's own work does not explain them. */
    private boolean isLate(Collection<Testimony> heard, int stalledPercent) {
        Score pooled = pool(heard.stream().map(Testimony::bare).toList());
        Lateness own = pooled.ofYou();
        Lateness others = pooled.ofOthers();
        int strictness = verdict == Aside.NO ? 1 : 2;
        return strictness * own.veryLate() >= 20 + 3 * others.veryLate()
                || strictness * (own.late() - 2 * stalledPercent) >= 8 + 4 * others.late();
    }

    /**
     * A link that is shared fairly among connections passes bare pulses however thin it is. Padded ones also wait behind the
     * node's own bulk, so they count only if it moves far less than its neighbours can.
     */
    private static boolean isThin(Collection<Testimony> heard, Collection<Score> sent, long bytes) {
        Score inward = pool(heard.stream().map(Testimony::padded).toList());
        int outward = sent.isEmpty() ? 0 : pool(sent).ofYou().veryLate();
        return Math.max(inward.ofYou().veryLate(), outward)
                        >= 60 + 3 * inward.ofOthers().veryLate()
                && Testimony.mostSay(heard, each -> bytes < each.peakBytes() / 2);
    }

    private static Score pool(Collection<Score> scores) {
        return new Score(
                Lateness.mean(scores.stream().map(Score::ofYou).toList(), true),
                Lateness.mean(scores.stream().map(Score::ofOthers).toList(), false));
    }
}
