package io.muster.objects.compat;

import static java.util.Objects.checkFromIndexSize;

import io.muster.objects.vectors.ShortValue;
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
        return ShortValue.integerAt(bytes, offsetOf(i), width);
    }

    double doubleAt(int i) {
        return width == Float.BYTES ? Float.intBitsToFloat((int) longAt(i)) : Double.longBitsToDouble(longAt(i));
    }

    /** At least the absolute value of every integer. They are not looked at if their width leaves ample room. */
    long magnitude(ElementType type) {
        if (width < type.width() || type == ElementType.BOOL) {
            return width == 1 ? 0xFF : 1L << (Byte.SIZE * width - 1);
        }
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= longAt(i) ^ (longAt(i) >> 63);
        }
        return bits == Long.MAX_VALUE ? bits : bits + 1;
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
