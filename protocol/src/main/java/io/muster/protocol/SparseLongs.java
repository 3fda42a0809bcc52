package io.muster.protocol;

/** A vector of {@code length} longs of which only those at {@code indices}, in rising order, are given. */
public record SparseLongs(int length, int[] indices, long[] values) {
    public SparseLongs {
        checkIndices(length, indices, values.length);
    }

    static void checkIndices(int length, int[] indices, int valueCount) {
        if (length < 0 || indices.length != valueCount) {
            throw new IllegalArgumentException(
                    indices.length + " indices, " + valueCount + " values, length " + length);
        }
        int previous = -1;
        for (int index : indices) {
            if (index <= previous || index >= length) {
                throw new IllegalArgumentException("indices must rise from 0 and stay below " + length + ": " + index);
            }
            previous = index;
        }
    }
}
