package io.muster.node.combine;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Counts, at a primary, how much of a fleet has sent its totals for this round. Nobody is released before the last node's
 * are logged, and the others' go into the log with those for nothing. A group that not every node reached in the round
 * before does not wait.
 */
final class Turnout {
    /** The missing nodes are given up on after this part of a round. */
    private static final int PATIENCE_PARTS = 4;

    private static final long MOST_PATIENCE_NANOS = 250_000_000;

    private final Int2LongMap cohortsByNode = new Int2LongOpenHashMap(0);
    private int parties;
    private int lastNode;
    private long workers;
    private long beganAt;
    private long patienceNanos;

    void count(int node, FleetShare share, long now) {
        boolean heard = cohortsByNode.containsKey(node);
        if (heard && cohortsByNode.get(node) == share.cohort()) {
            return;
        }
        if (heard || workers >= parties || share.parties() != parties) {
            boolean wasWhole = workers == parties && share.parties() == parties;
            patienceNanos = wasWhole ? Math.min((now - beganAt) / PATIENCE_PARTS, MOST_PATIENCE_NANOS) : 0;
            beganAt = now;
            parties = share.parties();
            workers = 0;
            cohortsByNode.clear();
        }
        cohortsByNode.put(node, share.cohort());
        workers += share.workers();
        lastNode = node;
    }

    /** Whether another node's part is likely to follow this one's. */
    boolean expectsMoreAfter(int node, long now) {
        return now - beganAt < patienceNanos && (workers < parties || node != lastNode);
    }

    boolean awaitsNodes(long now) {
        return workers < parties && now - beganAt < patienceNanos;
    }
}
