package io.muster.node.outlier;

import io.muster.node.flow.SyncTimer;
import io.muster.replication.Timing;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges this node's syncs against its neighbours'. A primary never waits for its own disk, so a slow one only gets no more groups. */
final class DiskScore {
    private static final Logger LOG = LoggerFactory.getLogger(DiskScore.class);

    /** A disk that was slow for long is trusted again after about this many good periods, so that a lull does not count. */
    private static final int MOST_BAD_PERIODS = 16;

    private final SyncTimer syncs;
    private final long slowMillis;
    private long longestMillis;
    private long peakMillis;
    private boolean wasLastPeriodSlow;
    private int badPeriods;

    DiskScore(SyncTimer syncs, Timing timing) {
        this.syncs = syncs;
        // Taking over costs up to four syncs: for the last entries and for the vote, each behind one under way.
        slowMillis = timing.electionMillis() / 4;
    }

    boolean isOutlier() {
        return badPeriods >= OwnScore.BAD_PERIODS;
    }

    /** True of all disks if all are slow, so that they do not pass groups round. */
    boolean wouldDelayElection() {
        longestMillis = Math.max(longestMillis, syncs.takeLongestMillis());
        return isOutlier() || wasLastPeriodSlow || longestMillis > slowMillis;
    }

    /** About the longest that a sync has lately taken. */
    long peakMillis() {
        return peakMillis;
    }

    void judge(Collection<Testimony> heard) {
        boolean wasOutlier = isOutlier();
        wasLastPeriodSlow = longestMillis > slowMillis;
        boolean isBad = wasLastPeriodSlow && !Testimony.mostSay(heard, each -> 3 * each.syncMillis() > longestMillis);
        badPeriods = Math.clamp(badPeriods + (isBad ? 1L : -1L), 0, MOST_BAD_PERIODS);
        peakMillis = Math.max(longestMillis, peakMillis * 7 / 8);
        longestMillis = 0;
        if (wasOutlier != isOutlier()) {
            LOG.info(wasOutlier ? "The disk is prompt again" : "The disk is slow: declining primaries");
        }
    }
}
