package io.muster.node.outlier;

import io.muster.node.outlier.Testimony.Score;
import io.muster.placement.map.Member.Aside;
import java.util.Collection;

/** Judges this node, period by period, from what its neighbours say. */
final class OwnScore {
    /** So many bad periods, less the good ones among them, make a node slow. One pause, however long, is one period. */
    static final int BAD_PERIODS = 3;

    private static final int STALLING_PERCENT = 20;
    private static final double FULL_WEIGHT_LAG_MILLIS = 12;
    private static final int SMALL_LAG_MILLIS = 20;

    /** So a small lag must last for nine periods, however its few timings fall. */
    private static final double MOST_WEIGHT_OF_SMALL_LAG = 0.35;

    private static final long FIRST_HOLD_MILLIS = 5_000;
    private static final long LONGEST_HOLD_MILLIS = 600_000;

    final PacketLoss loss = new PacketLoss();
    final LostSegments segments = new LostSegments();

    /** Whether a partner stands aside. Its work can double this node's load, which then is no excuse for losing packets. */
    boolean isHeir;

    private final LastingLateness lasting = new LastingLateness();
    private double badPeriods;
    private int lagMillis;
    private boolean losesSegments;
    private long formerBytes;

    /** About the most that it has lately moved in a second without being late. */
    private long promptBytes;

    private Aside verdict = Aside.NO;
    private long holdMillis = FIRST_HOLD_MILLIS;
    private long lastBadAt = -LONGEST_HOLD_MILLIS;
    private boolean wasSlowBefore;

    Aside verdict() {
        return verdict;
    }

    boolean wasBadLately(long now) {
        return now - lastBadAt < LONGEST_HOLD_MILLIS;
    }

    /** Whether its latest slow spell followed another within the longest hold. */
    boolean wasSlowBefore() {
        return wasSlowBefore;
    }

    /** How much later than others it was in the last period, or 0 if that was not a bad one. */
    int lagMillis() {
        return lagMillis;
    }

    /** By TCP's counts, in the last period and several before it. */
    boolean losesSegments() {
        return losesSegments;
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
        boolean isHeard = heard.size() > 1;
        long load = isDelayedAtItsUsualLoad(heard, stalledPercent, bytes) ? 0 : bytes;
        boolean isExcused = Testimony.mostSay(heard, each -> couldDoNoBetter(each, load, uploadPace));
        boolean hasLasted = lasting.goesOn(bare(heard), stalledPercent, isExcused);
        hasLasted |= loss.goesOn(stalledPercent, isExcused || !isHeard);
        long ownLoad = isHeir ? load / 2 : load;
        losesSegments = segments.goesOn(Testimony.mostSay(heard, each -> couldDoNoBetter(each, ownLoad, uploadPace)));
        hasLasted |= losesSegments;
        long bulk = Math.max(bytes, formerBytes); // A testimony may be about the period before.
        formerBytes = bytes;
        boolean lags = hasLasted || (isHeard && (isLate(heard, stalledPercent) || isThin(heard, sent, bulk)));
        boolean isBad = losesSegments || (lags && !isExcused);
        promptBytes = lags ? promptBytes : Math.max(bytes, promptBytes - promptBytes / 64);
        lagMillis = isBad ? worstLagMillis(heard, sent) : 0;
        badPeriods = Math.clamp(badPeriods + (hasLasted ? BAD_PERIODS : isBad ? weightOf(heard) : -1), 0, BAD_PERIODS);
        if (verdict == Aside.NO && badPeriods >= BAD_PERIODS) {
            verdict = stalledPercent >= STALLING_PERCENT ? Aside.SLOW_PROCESS : Aside.SLOW_NETWORK;
            wasSlowBefore = wasBadLately(now);
            // A thin link may look sound whenever it has no work.
            boolean relapsed = now - lastBadAt < holdMillis + LONGEST_HOLD_MILLIS / 10;
            holdMillis = relapsed ? Math.min(3 * holdMillis, LONGEST_HOLD_MILLIS) : FIRST_HOLD_MILLIS;
        }
        // A busy host has a lone bad period now and then, which would begin a long hold again for ever.
        if (isBad && badPeriods >= BAD_PERIODS) {
            lastBadAt = now;
        } else if (now - lastBadAt >= holdMillis) {
            verdict = Aside.NO;
        }
    }

    /** A node is merely busy if it moves more than its neighbours have, or uploads fill its link as fast as theirs. */
    private static boolean couldDoNoBetter(Testimony neighbour, long bytes, long uploadPace) {
        return bytes > neighbour.peakBytes() * 5 / 4 || uploadPace > neighbour.uploadPace() * 2 / 3;
    }

    /**
     * Even the busiest node has no excuse if every trip is late while its thread keeps up, at a load that it used to bear. The
     * margin is for the probes and resends that delay itself causes.
     */
    private boolean isDelayedAtItsUsualLoad(Collection<Testimony> heard, int stalledPercent, long bytes) {
        return bare(heard).ofYou().late() >= 90 && stalledPercent < STALLING_PERCENT && bytes <= promptBytes * 3 / 2;
    }

    /**
     * In an overloaded cluster every node is somewhat late now and then, so that takes longer to count. So does a small lag,
     * which must last before it has cost as much as a handover. Lost packets have a small mean too, but make trips very late.
     */
    private double weightOf(Collection<Testimony> heard) {
        Score pooled = bare(heard);
        double size = Math.clamp(lagMillis / FULL_WEIGHT_LAG_MILLIS, 0, 1);
        double weight =
                size * size * (pooled.ofOthers().late() >= 10 && pooled.ofYou().veryLate() < 50 ? 0.5 : 1);
        boolean isSmall = lagMillis < SMALL_LAG_MILLIS && pooled.ofYou().veryLate() == 0;
        return isSmall ? Math.min(weight, MOST_WEIGHT_OF_SMALL_LAG) : weight;
    }

    /** Lost packets make only a few trips late, so those count only as far as the node's own work does not explain them. */
    private boolean isLate(Collection<Testimony> heard, int stalledPercent) {
        Score pooled = bare(heard);
        Lateness own = pooled.ofYou();
        Lateness others = pooled.ofOthers();
        int strictness = verdict == Aside.NO ? 1 : 2;
        return strictness * own.veryLate() >= 20 + 3 * others.veryLate()
                || strictness * (own.late() - 2 * stalledPercent) >= 8 + 4 * others.late()
                || strictness * (own.veryLate() - 2 * stalledPercent) >= 4 + 4 * others.veryLate();
    }

    /**
     * A link that is shared fairly among connections passes bare pulses however thin it is. Padded ones also wait behind the
     * node's own bulk, so they count only if it moves under half of what its neighbours can each way. Their peaks count both ways.
     */
    private static boolean isThin(Collection<Testimony> heard, Collection<Score> sent, long bytes) {
        Score padded = padded(heard, sent);
        return padded.ofYou().veryLate() >= 60 + 3 * padded.ofOthers().veryLate()
                && Testimony.mostSay(heard, each -> bytes < each.peakBytes() / 4);
    }

    private static int worstLagMillis(Collection<Testimony> heard, Collection<Score> sent) {
        return Math.max(bare(heard).lagMillis(), padded(heard, sent).lagMillis());
    }

    private static Score bare(Collection<Testimony> heard) {
        return pool(heard.stream().map(Testimony::bare).toList());
    }

    /** Of the padded pulses in whichever direction is worse. */
    private static Score padded(Collection<Testimony> heard, Collection<Score> sent) {
        Score inward = pool(heard.stream().map(Testimony::padded).toList());
        return sent.isEmpty()
                ? inward
                : new Score(inward.ofYou().orWorse(pool(sent).ofYou()), inward.ofOthers());
    }

    /** The worst witness is left out, so it takes two to show a lag. */
    private static Score pool(Collection<Score> scores) {
        if (scores.size() < 2) {
            return Score.PROMPT;
        }
        return new Score(
                Lateness.mean(scores.stream().map(Score::ofYou).toList(), true),
                Lateness.mean(scores.stream().map(Score::ofOthers).toList(), false));
    }
}
