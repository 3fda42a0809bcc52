package io.muster.node.bulk;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Reuses the arrays that bulk frames are read into, since most are only added to a total. Spare ones are held weakly, so
 * they need no budget. Thread-safe.
 */
final class FrameArrays {
    /** Enough for an attempt's part. A longer frame keeps its array, as a copy could be too much for the heap. */
    private static final int LONGEST = 9 << 20;

    private static final int SIZES_PER_DOUBLING = 8;

    private final Map<Integer, Deque<WeakReference<byte[]>>> spare = new HashMap<>();

    static boolean areReusedFor(int frameBytes) {
        return frameBytes <= LONGEST;
    }

    byte[] take(int frameBytes) {
        if (!areReusedFor(frameBytes)) {
            return new byte[frameBytes];
        }
        int step = Integer.highestOneBit(frameBytes) / SIZES_PER_DOUBLING;
        int size = Math.ceilDiv(frameBytes, step) * step;
        byte[] array = null;
        synchronized (this) {
            for (var ofSize = spareOf(size); array == null && !ofSize.isEmpty(); ) {
                array = ofSize.pop().get();
            }
        }
        return array == null ? new byte[size] : array;
    }

    synchronized void giveBack(byte[] array) {
        assert spoil(array);
        spareOf(array.length).push(new WeakReference<>(array));
    }

    private Deque<WeakReference<byte[]>> spareOf(int size) {
        return spare.computeIfAbsent(size, _ -> new ArrayDeque<>());
    }

    /** So that a test fails if anyone still reads it, whatever the collector does. */
    private static boolean spoil(byte[] array) {
        Arrays.fill(array, (byte) 0x55);
        return true;
    }
}
