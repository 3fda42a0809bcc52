package io.muster.protocol;

import java.lang.reflect.Array;

/**
 * An array of any type and shape, given by some of its elements. The rest are zeros. It is the same value as the whole
 * array, and is read back as that. Nothing is copied.
 */
public final class SparseArray {
    final Layout layout;
    final int[] indices;
    final Object values;

    SparseArray(Layout layout, int[] indices, Object values) {
        this.layout = layout;
        this.indices = indices;
        this.values = values;
    }

    /**
     * Throws {@link IllegalArgumentException} if the three do not fit one another.
     *
     * @param indices rising places in the flat array, in which the last index varies fastest
     * @param values one for each index: a flat array or an {@link NdArray}, which gives the type
     */
    public static SparseArray of(int[] indices, Object values, int... shape) {
        NdArray given = NdArray.from(values);
        SparseArray array = new SparseArray(Layout.of(given.type(), shape), indices, given.elements());
        array.check();
        return array;
    }

    void check() {
        SparseLongs.checkIndices(layout.length(), indices, Array.getLength(values));
    }

    @Override
    public String toString() {
        return indices.length + " elements of " + layout;
    }
}
