package io.muster.node.replica;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.LongSupplier;

/**
 * A primary's batches that await their commit. While there are two, calls gather: so batches grow with load, without a timer.
 *
 * <p>A round's calls come in a burst, and all wait for the last, which would gather for a whole commit. So where commits are slow,
 * a log that has stood idle lets a burst through. A steady load leaves it no such rest.
 */
final class BatchesInFlight {
    private static final int USUAL = 2;
    private static final int BURST = 256;
    private static final long SLOW_COMMIT_NANOS = 2_000_000;

    /** A quick commit is forgotten by this much with each later one. */
    private static final long FORGOTTEN_NANOS = 20_000;

    // Of each batch.
    private final LongArrayFIFOQueue lastIndexes = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue proposedAt = new LongArrayFIFOQueue();

    private long quickestCommitNanos = Long.MAX_VALUE - FORGOTTEN_NANOS;
    private long lastCommitAt;
    private int leftOfBurst;

    boolean hasRoom() {
        return lastIndexes.size() < USUAL || leftOfBurst > 0;
    }

    void onProposed(long lastIndex, long nowNanos) {
        if (lastIndexes.size() >= USUAL) {
            leftOfBurst = Math.max(0, leftOfBurst - 1);
        } else if (lastIndexes.isEmpty() && nowNanos - lastCommitAt >= quickestCommitNanos) {
            leftOfBurst = quickestCommitNanos >= SLOW_COMMIT_NANOS ? BURST : 0;
        }
        lastIndexes.enqueue(lastIndex);
        proposedAt.enqueue(nowNanos);
    }

    void onCommitted(long index, LongSupplier nanoClock) {
        while (!lastIndexes.isEmpty() && lastIndexes.firstLong() <= index) {
            lastIndexes.dequeueLong();
            lastCommitAt = nanoClock.getAsLong();
            quickestCommitNanos =
                    Math.min(quickestCommitNanos + FORGOTTEN_NANOS, lastCommitAt - proposedAt.dequeueLong());
        }
    }
}
