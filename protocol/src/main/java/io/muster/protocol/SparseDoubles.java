package io.muster.protocol;

/** A vector of {@code length} doubles of which only those at {@code indices}, in rising order, are given. */
public record SparseDoubles(int length, int[] indices, double[] values) {
    public SparseDoubles {
        SparseLongs.checkIndices(length, indices, values.length);
    }
}
