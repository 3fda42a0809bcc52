package io.muster.protocol;

import static java.util.Objects.checkFromIndexSize;

import java.util.Arrays;

/**
 * Finds the elements of a {@code long[]}, {@code int[]}, {@code double[]} or {@code float[]} that have any bit set. No
 * loop branches on an element, since zeros fall at random. Not thread-safe.
 */
final class Nonzeros {
    private static final int STRIP = 512;
    private static final long[] ZERO_LONGS = new long[STRIP];
    private static final int[] ZERO_INTS = new int[STRIP];
    private static final double[] ZERO_DOUBLES = new double[STRIP];
    private static final float[] ZERO_FLOATS = new float[STRIP];

    /** Floats are counted in a copy, since a loop that takes their bits is not given vector instructions. */
    private static final ThreadLocal<ByteWriter> FLOAT_BITS = ThreadLocal.withInitial(ByteWriter::new);

    private static final int[] NO_PLACES = {};
    private static final long[] NO_VALUES = {};

    /** How many were found. */
    int count;

    /** As {@link PackedLongs#zigzagBits}, for integers. */
    long zigzagBits;

    int[] places = NO_PLACES;

    /** Integers, or the bits of floats. */
    long[] values = NO_VALUES;

    /** Sets the bits, and counts until there are {@code enough}. */
    void survey(Object array, int from, int length, int enough) {
        count = 0;
        if (array instanceof long[] longs) {
            zigzagBits = PackedLongs.zigzagBits(longs, from, length);
            count = zigzagBits == 0 ? 0 : countOf(longs, from, length);
        } else if (array instanceof int[] ints) {
            zigzagBits = zigzagBitsOf(ints, from, length);
            count = zigzagBits == 0 ? 0 : countOf(ints, from, length);
        } else {
            ByteWriter bits = FLOAT_BITS.get();
            boolean wide = array instanceof double[];
            Elements floats = new Elements(array, from, length, wide ? Double.BYTES : Float.BYTES);
            for (int done = 0; done < length && count < enough; done += STRIP) {
                int more = Math.min(length - done, STRIP);
                bits.truncate(0);
                floats.writeTo(bits, done, more);
                count += wide ? countOfDoubles(bits.array(), more) : countOfFloats(bits.array(), more);
            }
        }
    }

    /** Sets the values and their places, counted from {@code from}, after a survey that has counted them all. */
    void gather(Object array, int from, int length) {
        if (places.length < count) {
            places = new int[Math.min(length, count + count / 2)];
            values = new long[places.length];
        }
        boolean areRare = count < length / Long.SIZE;
        for (int first = 0, found = 0; found < count && first < length; first += Long.SIZE) {
            if (areRare) {
                first += zerosAt(array, from + first, Math.min(STRIP, length - first));
            }
            for (long word = wordOf(array, from + first, Math.min(Long.SIZE, length - first));
                    word != 0 && found < count;
                    word &= word - 1) {
                places[found++] = first + Long.numberOfTrailingZeros(word);
            }
        }
        take(array, from, places, values, count);
    }

    /** Writes a bitmap and its integers a strip at a time, with no list of all their places to allocate. */
    void writeWithBitmap(Object array, int from, int length, int width, ByteWriter out) {
        if (values.length < STRIP + Places.BATCH) {
            places = new int[STRIP + Places.BATCH];
            values = new long[places.length];
        }
        int bitmap = out.reserve((length + 7) / 8);
        for (int first = 0; first < length; first += STRIP) {
            int some = Math.min(STRIP, length - first);
            int at = bitmap + first / Byte.SIZE;
            if (array instanceof long[] longs) {
                flag(longs, from + first, some, places);
            } else {
                flag((int[]) array, from + first, some, places);
            }
            int found = toBitmap(places, some, out.array(), at);
            Places.fromBitmap(out.array(), at, some, places);
            take(array, from + first, places, values, found);
            PackedLongs.pack(out, values, 0, found, width);
        }
    }

    private static void flag(long[] array, int from, int length, int[] flags) {
        checkFromIndexSize(from, length, array.length);
        checkFromIndexSize(0, length, flags.length);
        for (int i = 0; i < length; i++) {
            flags[i] = (int) oneIfSet(array[from + i]);
        }
    }

    /** It works on a copy, since a loop between two arrays that might be the same gets no vector instructions. */
    private static void flag(int[] array, int from, int length, int[] flags) {
        System.arraycopy(array, from, flags, 0, length);
        for (int i = 0; i < length; i++) {
            flags[i] = (flags[i] | -flags[i]) >>> 31;
        }
    }

    /** Returns how many flags are set. */
    private static int toBitmap(int[] flags, int length, byte[] bitmap, int at) {
        Arrays.fill(flags, length, length + Byte.SIZE, 0);
        int found = 0;
        for (int i = 0; i < length; i += Byte.SIZE) {
            int low = (flags[i] + 2 * flags[i + 1]) + 4 * (flags[i + 2] + 2 * flags[i + 3]);
            int high = (flags[i + 4] + 2 * flags[i + 5]) + 4 * (flags[i + 6] + 2 * flags[i + 7]);
            bitmap[at + (i >> 3)] = (byte) (low + 16 * high);
            found += Integer.bitCount(low + 16 * high);
        }
        return found;
    }

    private static void take(Object array, int from, int[] places, long[] values, int count) {
        if (array instanceof long[] longs) {
            for (int i = 0; i < count; i++) {
                values[i] = longs[from + places[i]];
            }
        } else if (array instanceof int[] ints) {
            for (int i = 0; i < count; i++) {
                values[i] = ints[from + places[i]];
            }
        } else if (array instanceof double[] doubles) {
            for (int i = 0; i < count; i++) {
                values[i] = Double.doubleToRawLongBits(doubles[from + places[i]]);
            }
        } else {
            for (int i = 0; i < count; i++) {
                values[i] = Float.floatToRawIntBits(((float[]) array)[from + places[i]]);
            }
        }
    }

    /** A bit for each of up to 64 elements. */
    private static long wordOf(Object array, int at, int length) {
        long word = 0;
        if (array instanceof long[] longs) {
            for (int i = 0; i < length; i++) {
                word |= oneIfSet(longs[at + i]) << i;
            }
        } else if (array instanceof int[] ints) {
            for (int i = 0; i < length; i++) {
                word |= oneIfSet(ints[at + i]) << i;
            }
        } else if (array instanceof double[] doubles) {
            for (int i = 0; i < length; i++) {
                word |= oneIfSet(Double.doubleToRawLongBits(doubles[at + i])) << i;
            }
        } else {
            for (int i = 0; i < length; i++) {
                word |= oneIfSet(Float.floatToRawIntBits(((float[]) array)[at + i])) << i;
            }
        }
        return word;
    }

    /** How many of these elements come before the first that is not zero. */
    private static int zerosAt(Object array, int at, int length) {
        int first;
        if (array instanceof long[] longs) {
            first = Arrays.mismatch(longs, at, at + length, ZERO_LONGS, 0, length);
        } else if (array instanceof int[] ints) {
            first = Arrays.mismatch(ints, at, at + length, ZERO_INTS, 0, length);
        } else if (array instanceof double[] doubles) {
            first = Arrays.mismatch(doubles, at, at + length, ZERO_DOUBLES, 0, length);
        } else {
            first = Arrays.mismatch((float[]) array, at, at + length, ZERO_FLOATS, 0, length);
        }
        return first < 0 ? length : first;
    }

    private static long zigzagBitsOf(int[] array, int from, int length) {
        checkFromIndexSize(from, length, array.length);
        int bits = 0;
        for (int i = 0; i < length; i++) {
            bits |= (array[from + i] << 1) ^ (array[from + i] >> 31);
        }
        return Integer.toUnsignedLong(bits);
    }

    private static int countOf(long[] array, int from, int length) {
        checkFromIndexSize(from, length, array.length);
        long found = 0;
        for (int i = 0; i < length; i++) {
            found += oneIfSet(array[from + i]);
        }
        return (int) found;
    }

    private static int countOf(int[] array, int from, int length) {
        checkFromIndexSize(from, length, array.length);
        int found = 0;
        for (int i = 0; i < length; i++) {
            found += (array[from + i] | -array[from + i]) >>> 31;
        }
        return found;
    }

    private static int countOfDoubles(byte[] bytes, int length) {
        checkFromIndexSize(0, 8 * length, bytes.length);
        long found = 0;
        for (int i = 0; i < length; i++) {
            found += oneIfSet(LittleEndian.getLong(bytes, 8 * i));
        }
        return (int) found;
    }

    private static int countOfFloats(byte[] bytes, int length) {
        checkFromIndexSize(0, 4 * length, bytes.length);
        int found = 0;
        for (int i = 0; i < length; i++) {
            int bits = LittleEndian.getInt(bytes, 4 * i);
            found += (bits | -bits) >>> 31;
        }
        return found;
    }

    private static long oneIfSet(long bits) {
        return (bits | -bits) >>> 63;
    }
}
