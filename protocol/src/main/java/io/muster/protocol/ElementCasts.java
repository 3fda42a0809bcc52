package io.muster.protocol;

/** Turns the rarer Java arrays into the four for which packing has loops. */
final class ElementCasts {
    private ElementCasts() {}

    /** Returns the array itself if it is such a one, and otherwise a copy of the part. */
    static Object toUsual(ElementType type, Object array, int from, int length) {
        if (type == ElementType.FLOAT32 && array instanceof double[] doubles) {
            float[] floats = new float[length];
            for (int i = 0; i < length; i++) {
                floats[i] = (float) doubles[from + i];
            }
            return floats;
        }
        return type.hasSum() || array instanceof long[] || array instanceof int[]
                ? array
                : toInts(array, from, length, type.min() < 0 ? -1 : (int) type.max());
    }

    private static int[] toInts(Object array, int from, int length, int mask) {
        int[] ints = new int[length];
        if (array instanceof byte[] bytes) {
            Widening.add(bytes, from, 1, mask, ints, 0, length);
        } else if (array instanceof short[] shorts) {
            for (int i = 0; i < length; i++) {
                ints[i] = shorts[from + i] & mask;
            }
        } else {
            boolean[] truths = (boolean[]) array;
            for (int i = 0; i < length; i++) {
                ints[i] = truths[from + i] ? 1 : 0;
            }
        }
        return ints;
    }
}
