package io.muster.objects.vectors;

import static java.util.Objects.checkFromIndexSize;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;

/**
 * A run of little-endian numbers in a byte array.
 */
record ElementRun(byte[] bytes, int at, int width, int count) {
    private static final long DOUBLE_EXPONENT = 0x7FFL << 52;
    private static final int FLOAT_EXPONENT = 0xFF << 23;

    /** Added to an exponent of 2^961 or more, it carries into the sign. Smaller numbers can be added 2^59 times. */
    private static final long LARGE_CARRY = 64L << 52;

    static ElementRun of(long value) {
        byte[] bytes = new byte[Long.BYTES];
        LittleEndian.putLong(bytes, 0, value);
        return new ElementRun(bytes, 0, Long.BYTES, 1);
    }

    /** Reads what follows a layout. */
    static ElementRun read(ByteReader in, Layout layout) {
        ElementType type = layout.type();
        ElementRun elements =
                read(in, type == ElementType.INT64 ? PackedLongs.readWidth(in) : type.width(), layout.length());
        if (type == ElementType.BOOL && !elements.areAllZeroOrOne()) {
            throw new MalformedException("each byte of an array of bool must be 0 or 1");
        }
        return elements;
    }

    static ElementRun read(ByteReader in, int width, int count) {
        return new ElementRun(in.array(), in.skip(count * width), width, count);
    }

    int offsetOf(int i) {
        return at + width * i;
    }

    long longAt(int i) {
        return switch (width) {
            case 1 -> bytes[at + i] & 0xFF;
            case 2 -> LittleEndian.getShort(bytes, at + 2 * i);
            case 4 -> LittleEndian.getInt(bytes, at + 4 * i);
            default -> LittleEndian.getLong(bytes, at + 8 * i);
        };
    }

    double doubleAt(int i) {
        return width == Float.BYTES ? Float.intBitsToFloat((int) longAt(i)) : Double.longBitsToDouble(longAt(i));
    }

    /** At least the absolute value of every integer. They are not looked at if their width leaves ample room. */
    long magnitude(ElementType type) {
        if (width < type.width() || type == ElementType.BOOL) {
            return width == 1 ? 0xFF : 1L << (Byte.SIZE * width - 1);
        }
        long bits = width == Integer.BYTES ? magnitudeBitsOfInts() : magnitudeBitsOfLongs();
        return bits == Long.MAX_VALUE ? bits : bits + 1;
    }

    /** Whether some of these floating numbers are not finite, or so large that many of them could overflow a double. */
    boolean holdsLarge(int from, int length) {
        return width == Float.BYTES
                ? holdsLargeFloat(offsetOf(from), length)
                : holdsLargeDouble(offsetOf(from), length);
    }

    /** The range of some of these floating numbers. Its first bound is infinite or NaN if one of them is. */
    Range rangeOf(int from, int length) {
        return width == Float.BYTES ? rangeOfFloats(offsetOf(from), length) : rangeOfDoubles(offsetOf(from), length);
    }

    /** Rewrites every NaN among these floating numbers as the same one. */
    void unifyNaNs() {
        if (!holdsLarge(0, count)) {
            return;
        }
        for (int i = 0; i < count; i++) {
            if (width == Float.BYTES) {
                LittleEndian.putInt(bytes, offsetOf(i), Float.floatToIntBits((float) doubleAt(i)));
            } else {
                LittleEndian.putLong(bytes, offsetOf(i), Double.doubleToLongBits(doubleAt(i)));
            }
        }
    }

    /** The bits of absolute values are in the order of the values. Taking one away first sends zeros to the top. */
    private Range rangeOfDoubles(int start, int length) {
        checkFromIndexSize(start, 8 * length, bytes.length);
        long least = Long.MAX_VALUE;
        long most = 0;
        for (int i = 0; i < length; i++) {
            long bits = LittleEndian.getLong(bytes, start + 8 * i);
            least = Math.min(least, (bits - 1) & Long.MAX_VALUE);
            most = Math.max(most, bits & Long.MAX_VALUE);
        }
        double unit = Math.ulp(Double.longBitsToDouble(Math.min(least, DOUBLE_EXPONENT)));
        return new Range(unit, Double.longBitsToDouble(most), 0);
    }

    private Range rangeOfFloats(int start, int length) {
        checkFromIndexSize(start, 4 * length, bytes.length);
        int least = Integer.MAX_VALUE;
        int most = 0;
        for (int i = 0; i < length; i++) {
            int bits = LittleEndian.getInt(bytes, start + 4 * i);
            least = Math.min(least, (bits - 1) & Integer.MAX_VALUE);
            most = Math.max(most, bits & Integer.MAX_VALUE);
        }
        return new Range(
                Math.ulp(Float.intBitsToFloat(Math.min(least, FLOAT_EXPONENT))), Float.intBitsToFloat(most), 0);
    }

    private boolean holdsLargeDouble(int start, int length) {
        checkFromIndexSize(start, 8 * length, bytes.length);
        long signs = 0;
        for (int i = 0; i < length; i++) {
            signs |= (LittleEndian.getLong(bytes, start + 8 * i) & DOUBLE_EXPONENT) + LARGE_CARRY;
        }
        return signs < 0;
    }

    private boolean holdsLargeFloat(int start, int length) {
        checkFromIndexSize(start, 4 * length, bytes.length);
        int signs = 0;
        for (int i = 0; i < length; i++) {
            signs |= (LittleEndian.getInt(bytes, start + 4 * i) & FLOAT_EXPONENT) + (1 << 23);
        }
        return signs < 0;
    }

    private long magnitudeBitsOfInts() {
        checkFromIndexSize(at, 4 * count, bytes.length);
        int bits = 0;
        for (int i = 0; i < count; i++) {
            int value = LittleEndian.getInt(bytes, at + 4 * i);
            bits |= value ^ (value >> 31);
        }
        return bits;
    }

    private long magnitudeBitsOfLongs() {
        checkFromIndexSize(at, 8 * count, bytes.length);
        long bits = 0;
        for (int i = 0; i < count; i++) {
            long value = LittleEndian.getLong(bytes, at + 8 * i);
            bits |= value ^ (value >> 63);
        }
        return bits;
    }

    private boolean areAllZeroOrOne() {
        checkFromIndexSize(at, count, bytes.length);
        int bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= bytes[at + i];
        }
        return (bits & ~1) == 0;
    }
}
