package io.muster.node.combine;

import io.muster.node.flow.Credits;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The keys that a cohort's workers have said they will merge into, by their labels. Frames with rare keys are asked for
 * first, so that most totals can be logged while the rest of the round is still coming in. A wrong label costs only time.
 * Any thread may use it.
 */
final class Agenda {
    private static final int FEW = 8;
    private static final int RANKS_PER_DOUBLING = Credits.ORDER_GAP / Integer.SIZE;

    private final Int2IntOpenHashMap announced = new Int2IntOpenHashMap(0);
    private final Int2IntOpenHashMap coming = new Int2IntOpenHashMap(0);
    private int workersComing;
    private long firstOrder = -1;

    /** Returns the frame's order in the window's line, given that of the line's end. A worker may do so once. */
    synchronized long announce(int[] labels, long lastOrder) {
        firstOrder = firstOrder < 0 ? lastOrder : firstOrder;
        workersComing++;
        int rank = Credits.ORDER_GAP - 1;
        for (int label : labels) {
            coming.addTo(label, 1);
            rank = Math.min(rank, rankOf(label, announced.addTo(label, 1)));
        }
        return firstOrder + rank;
    }

    /** Keys that are about as rare go by their labels, so that a pile stays in the cache and all homes finish it together. */
    private static int rankOf(int label, int timesBefore) {
        int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(timesBefore / FEW);
        return doublings * RANKS_PER_DOUBLING + Math.floorMod(label, RANKS_PER_DOUBLING);
    }

    /** That worker's merges have been added, or never will be. Returns whether any was the last of its key. */
    synchronized boolean strike(int[] labels) {
        workersComing--;
        boolean wasLast = false;
        for (int label : labels) {
            wasLast |= coming.addTo(label, -1) == 1;
        }
        return wasLast;
    }

    synchronized boolean covers(int workers) {
        return workersComing >= workers;
    }

    synchronized boolean expects(int label) {
        return coming.get(label) > 0;
    }
}
