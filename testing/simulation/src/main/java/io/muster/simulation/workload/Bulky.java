package io.muster.simulation.workload;

import io.muster.protocol.NdArray;
import java.util.Arrays;

/** Arrays that take a hundred times their bytes once they have been merged into a new key, since their blocks are so short. */
public final class Bulky {
    /** An array has only so many blocks. */
    public static final int MOST_HEAP_BYTES = 1 << 20;

    private static final int HEAP_BYTES_PER_BLOCK = 295;

    private Bulky() {}

    public static NdArray taking(int heapBytes) {
        long[] ones = new long[2 * Math.ceilDiv(heapBytes, HEAP_BYTES_PER_BLOCK)];
        Arrays.fill(ones, 1);
        return NdArray.from(ones).inBlocksOf(2);
    }
}
