package io.muster.simulation.scenario;

import io.muster.protocol.NdArray;
import java.util.Arrays;

/** Arrays that take a hundred times their bytes once they have been merged into a new key, since their blocks are so short. */
final class Bulky {
    private static final int HEAP_BYTES_PER_BLOCK = 295;

    private Bulky() {}

    static NdArray taking(int heapBytes) {
        long[] ones = new long[2 * Math.ceilDiv(heapBytes, HEAP_BYTES_PER_BLOCK)];
        Arrays.fill(ones, 1);
        return NdArray.from(ones).inBlocksOf(2);
    }
}
