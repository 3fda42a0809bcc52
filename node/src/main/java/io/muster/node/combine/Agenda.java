package io.muster.node.combine;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The keys that a cohort's workers have said they will merge into, by their labels. Frames with rare keys are asked for
 * first, so that most totals can be logged while the rest of the round is still coming in. A wrong label costs only time.
 * Any thread may use it.
 */
final class Agenda {
    private final Int2IntOpenHashMap announced = new Int2IntOpenHashMap(0);
    private final Int2IntOpenHashMap coming = new Int2IntOpenHashMap(0);
    private int workersComing;
    private long firstOrder = -1;

    /** Returns the frame's order in the window's line, given that of the line's end. A worker may do so once. */
    synchronized long announce(int[] labels, long lastOrder) {
        firstOrder = firstOrder < 0 ? lastOrder : firstOrder;
        workersComing++;
        int fewest = Integer.MAX_VALUE;
        for (int label : labels) {
            coming.addTo(label, 1);
            fewest = Math.min(fewest, announced.addTo(label, 1));
        }
        return firstOrder + fewest;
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
