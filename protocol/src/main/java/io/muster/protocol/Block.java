package io.muster.protocol;

import static java.util.Objects.checkFromIndexSize;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one block of a {@link PackedArray}, with room to decode it. One thread reuses it from block to block, and
 * the arrays that it returns are valid until then.
 */
public final class Block {
    private static final ByteSource NOTHING = new ByteWindow.OnHeap(new byte[0]);
    private static final int[] NO_PLACES = {};
    private static final long[] NO_LONGS = {};
    private static final double[] NO_DOUBLES = {};
    private static final int NOT_SHOWN = -1;

    private final ByteWindow window = new ByteWindow();
    private int[] places = NO_PLACES;
    private long[] longs = NO_LONGS;
    private double[] doubles = NO_DOUBLES;
    private @Nullable Block range;

    private ByteSource source = NOTHING;
    private ElementType type = ElementType.INT64;
    private int header;
    private int length;
    private int count;

    /** Where the bytes after the header and the count lie in the source, and in the window. */
    private int bodyInSource;

    private int bodyInWindow;

    Block point(ByteSource newSource, int at, ElementType newType, int newHeader, int newCount, int newLength) {
        source = newSource;
        bodyInSource = at;
        bodyInWindow = NOT_SHOWN;
        type = newType;
        header = newHeader;
        count = newCount;
        length = newLength;
        return this;
    }

    /** Lets go of the array, for a view that is kept for the next time. */
    public void release() {
        point(NOTHING, 0, type, BlockHeader.EMPTY, 0, 0);
        window.release();
        if (range != null) {
            range.release();
        }
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** Whether every element is given, in order. */
    public boolean isDense() {
        return BlockHeader.form(header) == BlockHeader.DENSE;
    }

    public int length() {
        return length;
    }

    /** How many elements are given. The rest are zeros. */
    public int count() {
        return count;
    }

    /** The bytes of each given value. */
    public int width() {
        return BlockHeader.width(header);
    }

    public boolean isSigned() {
        return width() == type.width() ? type.min() < 0 : (header & BlockHeader.SIGNED) != 0;
    }

    /** Holds the given values, little-endian, from {@link #valuesAt}. */
    public byte[] bytes() {
        bodyAt();
        return window.bytes;
    }

    public int valuesAt() {
        return bodyAt() + whereBytes();
    }

    /**
     * At least the absolute value of every integer, where {@link Long#MAX_VALUE} stands for any more; 0 for floats. The
     * values are looked at only if their width would leave a sum no room.
     */
    public long bound() {
        if (count == 0 || type.isFloating()) {
            return 0;
        } else if (width() < type.width() || !type.hasSum()) {
            return isSigned() ? 1L << (Byte.SIZE * width() - 1) : mask();
        }
        long bits = width() == Integer.BYTES
                ? magnitudeBitsOfInts(bytes(), valuesAt(), count)
                : magnitudeBitsOfLongs(bytes(), valuesAt(), count);
        return bits == Long.MAX_VALUE ? bits : bits + 1;
    }

    /** Where in the block the given values belong, rising. */
    public int[] places() {
        if (places.length < count + Places.BATCH) {
            places = new int[roomToDecode() + Places.BATCH];
        }
        if (isDense()) {
            Arrays.setAll(places, place -> place);
        } else if (BlockHeader.form(header) == BlockHeader.BITMAP) {
            Places.fromBitmap(bytes(), bodyAt(), length, places);
        } else {
            Places.fromList(bytes(), bodyAt(), count, places);
        }
        return places;
    }

    /** The given integers, or the bits of the given floats. */
    public long[] longs() {
        if (longs.length < count) {
            longs = new long[roomToDecode()];
        }
        widenTo(longs, 0);
        return longs;
    }

    /** The given floats. */
    public double[] doubles() {
        if (doubles.length < count) {
            doubles = new double[roomToDecode()];
        }
        widenTo(doubles, 0);
        return doubles;
    }

    /** Adds the block's integers to those from {@code at} on, with no check for overflow. */
    public void addTo(long[] sums, int at) {
        if (isDense()) {
            Widening.add(bytes(), valuesAt(), width(), mask(), sums, at, count);
            return;
        }
        int[] where = places();
        long[] values = longs();
        for (int i = 0; i < count; i++) {
            sums[at + where[i]] += values[i];
        }
    }

    /** The same for integers of at most 32 bits. */
    public void addTo(int[] sums, int at) {
        if (isDense()) {
            Widening.add(bytes(), valuesAt(), width(), (int) mask(), sums, at, count);
            return;
        }
        int[] where = places();
        long[] values = longs();
        for (int i = 0; i < count; i++) {
            sums[at + where[i]] += (int) values[i];
        }
    }

    /** Writes every element to an array of the type's own, a {@code long[]} (with the bits of floats) or a {@code double[]} for floats. */
    public void unpackTo(Object array, int at) {
        if (array instanceof long[] target) {
            Arrays.fill(target, at, at + length, 0);
        } else if (array instanceof int[] target) {
            Arrays.fill(target, at, at + length, 0);
        } else if (!isDense() && array instanceof double[] target) {
            Arrays.fill(target, at, at + length, 0);
        } else if (!isDense()) {
            System.arraycopy(type.newArray(length), 0, array, at, length);
        }
        unpackOverZeros(array, at);
    }

    /** Adds some of a dense block's integers to the first of the sums. Off the heap, only they are copied. */
    public void addRangeTo(long[] sums, int first, int howMany) {
        range(first, howMany).addTo(sums, 0);
    }

    /** As {@link #unpackTo}, for some of a dense block's elements and the start of an array. */
    public void unpackRangeTo(Object array, int first, int howMany) {
        range(first, howMany).unpackTo(array, 0);
    }

    private Block range(int first, int howMany) {
        checkFromIndexSize(first, howMany, isDense() ? count : 0);
        if (range == null) {
            range = new Block();
        }
        return range.point(source, bodyInSource + first * width(), type, header, howMany, howMany);
    }

    void unpackOverZeros(Object array, int at) {
        if (array instanceof long[] target) {
            addTo(target, at);
        } else if (array instanceof int[] target) {
            addTo(target, at);
        } else if (isDense() && array instanceof double[] target) {
            widenTo(target, at);
        } else if (isDense() && array instanceof float[] target) {
            values().asFloatBuffer().get(target, at, count);
        } else if (isDense() && array instanceof byte[] target) {
            values().get(target, at, count);
        } else if (type.isFloating()) {
            scatterFloats(array, at, places());
        } else {
            scatterSmallIntegers(array, at, places(), longs());
        }
    }

    /** The bytes that {@link #writeTo} writes. */
    public int size() {
        return BlockHeader.bytesWithCount(header) + bodyBytes();
    }

    /** Writes the block as it is. */
    public void writeTo(ByteWriter out) {
        out.u8(header);
        if (BlockHeader.form(header) > BlockHeader.DENSE) {
            out.u8(count).u8(count >> 8);
        }
        int at = out.reserve(bodyBytes());
        source.copyTo(bodyInSource, out.array(), at, bodyBytes());
    }

    private void scatterFloats(Object array, int at, int[] where) {
        if (array instanceof double[] target) {
            double[] values = doubles();
            for (int i = 0; i < count; i++) {
                target[at + where[i]] = values[i];
            }
        } else {
            float[] target = (float[]) array;
            long[] bits = longs();
            for (int i = 0; i < count; i++) {
                target[at + where[i]] = Float.intBitsToFloat((int) bits[i]);
            }
        }
    }

    private void scatterSmallIntegers(Object array, int at, int[] where, long[] values) {
        if (array instanceof byte[] target) {
            for (int i = 0; i < count; i++) {
                target[at + where[i]] = (byte) values[i];
            }
        } else if (array instanceof short[] target) {
            for (int i = 0; i < count; i++) {
                target[at + where[i]] = (short) values[i];
            }
        } else {
            boolean[] target = (boolean[]) array;
            for (int i = 0; i < count; i++) {
                target[at + where[i]] = values[i] != 0;
            }
        }
    }

    private void widenTo(long[] target, int at) {
        Arrays.fill(target, at, at + count, 0);
        Widening.add(bytes(), valuesAt(), width(), mask(), target, at, count);
    }

    private void widenTo(double[] target, int at) {
        if (type == ElementType.FLOAT64) {
            values().asDoubleBuffer().get(target, at, count);
            return;
        }
        byte[] bytes = bytes();
        int from = valuesAt();
        for (int i = 0; i < count; i++) {
            target[at + i] = Float.intBitsToFloat(LittleEndian.getInt(bytes, from + 4 * i));
        }
    }

    private ByteBuffer values() {
        return LittleEndian.view(bytes(), valuesAt(), count * width());
    }

    private long mask() {
        return Widening.maskFor(width(), isSigned());
    }

    /** With some to spare, since the next block may have a few more. */
    private int roomToDecode() {
        return Math.min(length, count + count / 2);
    }

    private int whereBytes() {
        return BlockHeader.whereBytes(header, count, length);
    }

    private int bodyBytes() {
        return whereBytes() + count * width();
    }

    private int bodyAt() {
        if (bodyInWindow == NOT_SHOWN) {
            bodyInWindow = window.show(source, bodyInSource, bodyBytes());
        }
        return bodyInWindow;
    }

    private static long magnitudeBitsOfInts(byte[] bytes, int at, int count) {
        checkFromIndexSize(at, 4 * count, bytes.length);
        int bits = 0;
        for (int i = 0; i < count; i++) {
            int value = LittleEndian.getInt(bytes, at + 4 * i);
            bits |= value ^ (value >> 31);
        }
        return bits;
    }

    private static long magnitudeBitsOfLongs(byte[] bytes, int at, int count) {
        checkFromIndexSize(at, 8 * count, bytes.length);
        long bits = 0;
        for (int i = 0; i < count; i++) {
            long value = LittleEndian.getLong(bytes, at + 8 * i);
            bits |= value ^ (value >> 63);
        }
        return bits;
    }
}
