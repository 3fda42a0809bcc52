package io.muster.node.relay;

import io.muster.protocol.eras.EraRange;
import java.util.Arrays;

/** The entries that some results rest on: an era and an index for each of their groups. */
final class Sources {
    private static final int USUAL_GROUPS = 4;

    private EraRange[] ranges = new EraRange[USUAL_GROUPS];
    private long[] indexes = new long[USUAL_GROUPS];
    private int size;

    @SuppressWarnings("ReferenceEquality") // An equal range in another object is merely listed twice.
    void add(EraRange range, long index) {
        for (int at = 0; at < size; at++) {
            if (ranges[at] == range) {
                indexes[at] = Math.max(index, indexes[at]);
                return;
            }
        }
        if (size == ranges.length) {
            ranges = Arrays.copyOf(ranges, 2 * size);
            indexes = Arrays.copyOf(indexes, 2 * size);
        }
        ranges[size] = range;
        indexes[size++] = index;
    }

    int size() {
        return size;
    }

    EraRange rangeAt(int at) {
        return ranges[at];
    }

    long indexAt(int at) {
        return indexes[at];
    }

    void clear() {
        size = 0;
    }
}
