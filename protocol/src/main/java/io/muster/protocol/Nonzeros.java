package io.muster.protocol;

import static java.util.Objects.checkFromIndexSize;

/**
 * Finds the elements of a {@code long[]}, {@code int[]}, {@code double[]} or {@code float[]} that have any bit set. No
 * loop branches on an element, since zeros fall at random. Not thread-safe.
 */
final class Nonzeros {
    private static final int[] NO_PLACES = {};
    private static final long[] NO_VALUES = {};

    /** How many were found. */
    int count;

    /** As {@link PackedLongs#zigzagBits}, for integers. */
    long zigzagBits;

    int[] places = NO_PLACES;

    /** Integers, or the bits of floats. */
    long[] values = NO_VALUES;

    /** Sets the count and the bits. Floats are counted only until there are {@code enough}. */
    void survey(Object array, int from, int length, int enough) {
        if (array instanceof long[] longs) {
            survey(longs, from, length);
        } else if (array instanceof int[] ints) {
            survey(ints, from, length);
        } else {
            count = 0;
            for (int done = 0; done < length && count < enough; ) {
                int more = Math.min(length - done, Math.max(enough - count, 64));
                count += array instanceof double[] doubles
                        ? countOf(doubles, from + done, more)
                        : countOf((float[]) array, from + done, more);
                done += more;
            }
        }
    }

    /** Sets the values and their places, counted from {@code from}, after a survey that has counted them all. */
    void gather(Object array, int from, int length) {
        if (places.length < count) {
            places = new int[Math.min(length, count + count / 2)];
            values = new long[places.length];
        }
        if (array instanceof long[] longs) {
            gather(longs, from, places, values, count);
        } else if (array instanceof int[] ints) {
            gather(ints, from, places, values, count);
        } else if (array instanceof double[] doubles) {
            gather(doubles, from, places, values, count);
        } else {
            gather((float[]) array, from, places, values, count);
        }
    }

    private void survey(long[] array, int from, int length) {
        checkFromIndexSize(from, length, array.length);
        long bits = 0;
        long found = 0;
        for (int i = 0; i < length; i++) {
            long value = array[from + i];
            bits |= (value << 1) ^ (value >> 63);
            found += (value | -value) >>> 63;
        }
        zigzagBits = bits;
        count = (int) found;
    }

    private void survey(int[] array, int from, int length) {
        checkFromIndexSize(from, length, array.length);
        int bits = 0;
        int found = 0;
        for (int i = 0; i < length; i++) {
            int value = array[from + i];
            bits |= (value << 1) ^ (value >> 31);
            found += (value | -value) >>> 31;
        }
        zigzagBits = Integer.toUnsignedLong(bits);
        count = found;
    }

    private static int countOf(double[] array, int from, int length) {
        int found = 0;
        for (int i = 0; i < length; i++) {
            found += oneIfSet(Double.doubleToRawLongBits(array[from + i]));
        }
        return found;
    }

    private static int countOf(float[] array, int from, int length) {
        int found = 0;
        for (int i = 0; i < length; i++) {
            found += oneIfSet(Float.floatToRawIntBits(array[from + i]));
        }
        return found;
    }

    private static void gather(long[] array, int from, int[] places, long[] values, int count) {
        for (int i = 0, found = 0; found < count; i++) {
            found += keep(array[from + i], i, places, values, found);
        }
    }

    private static void gather(int[] array, int from, int[] places, long[] values, int count) {
        for (int i = 0, found = 0; found < count; i++) {
            found += keep(array[from + i], i, places, values, found);
        }
    }

    private static void gather(double[] array, int from, int[] places, long[] values, int count) {
        for (int i = 0, found = 0; found < count; i++) {
            found += keep(Double.doubleToRawLongBits(array[from + i]), i, places, values, found);
        }
    }

    private static void gather(float[] array, int from, int[] places, long[] values, int count) {
        for (int i = 0, found = 0; found < count; i++) {
            found += keep(Float.floatToRawIntBits(array[from + i]), i, places, values, found);
        }
    }

    /** A zero is written too, and the next element overwrites it. */
    private static int keep(long value, int place, int[] places, long[] values, int found) {
        places[found] = place;
        values[found] = value;
        return oneIfSet(value);
    }

    private static int oneIfSet(long bits) {
        return (int) ((bits | -bits) >>> 63);
    }
}
