package io.muster.protocol;

import static java.util.Objects.checkFromIndexSize;

/**
 * Adds little-endian integers to wider ones, with no check for overflow. A mask of -1 keeps their signs, and one of
 * their own width makes them unsigned. The loops are written as {@link PackedLongs} explains.
 */
final class Widening {
    private Widening() {}

    static long maskFor(int width, boolean signed) {
        return signed ? -1 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    }

    static void add(byte[] bytes, int at, int width, long mask, long[] sums, int first, int count) {
        switch (width) {
            case 1 -> addBytes(bytes, at, mask, sums, first, count);
            case 2 -> addShorts(bytes, at, mask, sums, first, count);
            case 4 -> addInts(bytes, at, mask, sums, first, count);
            default -> addLongs(bytes, at, sums, first, count);
        }
    }

    static void add(byte[] bytes, int at, int width, int mask, int[] sums, int first, int count) {
        switch (width) {
            case 1 -> addBytes(bytes, at, mask, sums, first, count);
            case 2 -> addShorts(bytes, at, mask, sums, first, count);
            case 4 -> addInts(bytes, at, sums, first, count);
            default -> throw new IllegalArgumentException("integers of " + width + " bytes do not fit an int");
        }
    }

    private static void addBytes(byte[] bytes, int at, long mask, long[] sums, int first, int count) {
        checkFromIndexSize(at, count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += bytes[at + i] & mask;
        }
    }

    private static void addBytes(byte[] bytes, int at, int mask, int[] sums, int first, int count) {
        checkFromIndexSize(at, count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += bytes[at + i] & mask;
        }
    }

    private static void addShorts(byte[] bytes, int at, long mask, long[] sums, int first, int count) {
        checkFromIndexSize(at, 2 * count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += LittleEndian.getShort(bytes, at + 2 * i) & mask;
        }
    }

    private static void addShorts(byte[] bytes, int at, int mask, int[] sums, int first, int count) {
        checkFromIndexSize(at, 2 * count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += LittleEndian.getShort(bytes, at + 2 * i) & mask;
        }
    }

    private static void addInts(byte[] bytes, int at, long mask, long[] sums, int first, int count) {
        checkFromIndexSize(at, 4 * count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += LittleEndian.getInt(bytes, at + 4 * i) & mask;
        }
    }

    private static void addInts(byte[] bytes, int at, int[] sums, int first, int count) {
        checkFromIndexSize(at, 4 * count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += LittleEndian.getInt(bytes, at + 4 * i);
        }
    }

    private static void addLongs(byte[] bytes, int at, long[] sums, int first, int count) {
        checkFromIndexSize(at, 8 * count, bytes.length);
        checkFromIndexSize(first, count, sums.length);
        for (int i = 0; i < count; i++) {
            sums[first + i] += LittleEndian.getLong(bytes, at + 8 * i);
        }
    }
}
