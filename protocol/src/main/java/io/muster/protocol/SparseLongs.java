package io.muster.protocol;

/** A vector of {@code length} longs of which only those at {@code indices}, in rising order, are given. */
public record SparseLongs(int length, int[] indices, long[] values) {
    public SparseLongs {
        Values.checkSparse(length, indices, values.length);
    }
}
