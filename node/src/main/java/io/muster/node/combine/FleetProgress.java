package io.muster.node.combine;

import io.muster.node.wire.FleetShare;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Counts, for a node's primaries, how much of a fleet has sent its totals for this round. Nobody is released before the last node's
 * are logged, and the others' go into the log with those for nothing. In a large cluster most primaries hear from only some
 * nodes. They could not tell the last, and the round would pay for their wait, so they do not wait.
 */
final class FleetProgress {
    /** The missing nodes are given up on after this part of a round. */
    private static final int PATIENCE_PARTS = 4;

    /** Of the last 32 rounds, so many may have lacked a node. */
    private static final int MOST_SHORTFALLS = 1;

    private static final long MOST_HELD_NANOS = 2_000_000_000;

    private static final long MOST_PATIENCE_NANOS = 250_000_000;

    private final Int2LongMap cohortsByNode = new Int2LongOpenHashMap(0);
    private int parties;

    /** A bit for each recent round in which the count fell short. */
    private int shortfalls;

    private long workers;
    private long beganAt;
    private long heardAt;
    private long lastRoundNanos;
    private long patienceNanos;

    void count(int node, FleetShare share, long now) {
        boolean heard = cohortsByNode.containsKey(node);
        if (!heard || cohortsByNode.get(node) != share.cohort()) {
            boolean afterPause = now - heardAt > lastRoundNanos / 2 && lastRoundNanos > 0;
            if (heard || workers >= parties || share.parties() != parties || afterPause) {
                beginRound(share.parties(), now);
            }
            cohortsByNode.put(node, share.cohort());
            workers += share.workers();
        }
        heardAt = now;
    }

    boolean awaitsNodes(long now) {
        return workers < parties && now - heardAt < patienceNanos && now - beganAt < MOST_HELD_NANOS;
    }

    private void beginRound(int newParties, long now) {
        boolean sameFleet = newParties == parties;
        lastRoundNanos = sameFleet ? now - beganAt : 0;
        shortfalls = sameFleet ? shortfalls << 1 | (workers == parties ? 0 : 1) : 0;
        boolean hearsAll = workers == parties && Integer.bitCount(shortfalls) <= MOST_SHORTFALLS;
        patienceNanos = hearsAll && cohortsByNode.size() > 1
                ? Math.min(lastRoundNanos / PATIENCE_PARTS, MOST_PATIENCE_NANOS)
                : 0;
        beganAt = now;
        parties = newParties;
        workers = 0;
        cohortsByNode.clear();
    }
}
