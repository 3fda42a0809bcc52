package io.muster.protocol;

import static java.util.Objects.checkFromIndexSize;

/**
 * Longs at the narrowest width that holds them all: a varint count, a width byte, then the elements. Width 1 is
 * unsigned; 2, 4 and 8 are signed. One width for the whole vector keeps packing and merging free of branches.
 *
 * <p>Each loop has a method of its own, so that a width that is rare at first is still compiled well when it comes.
 * It looks at every array before it starts: under a node's compiler flags, a loop that still holds a test for null is
 * not given vector instructions.
 */
public final class PackedLongs {
    private static final int BLOCK = 256;

    private PackedLongs() {}

    public static void write(ByteWriter out, long[] values) {
        writeElements(out.varint(values.length), values);
    }

    /** Writes what follows the count. */
    public static void writeElements(ByteWriter out, long[] values) {
        int width = widthOf(values);
        pack(out.u8(width), values, width);
    }

    /** Writes only the elements, which must fit the width. */
    public static void pack(ByteWriter out, long[] values, int width) {
        pack(out, values, 0, values.length, width);
    }

    static void pack(ByteWriter out, long[] values, int first, int count, int width) {
        int at = out.reserve(Math.multiplyExact(count, width));
        byte[] bytes = out.array();
        switch (width) {
            case 1 -> packBytes(values, first, count, bytes, at);
            case 2 -> packShorts(values, first, count, bytes, at);
            case 4 -> packInts(values, first, count, bytes, at);
            default -> LittleEndian.view(bytes, at, 8 * count).asLongBuffer().put(values, first, count);
        }
    }

    public static long[] read(ByteReader in) {
        return readElements(in, in.upTo(Limits.MAX_VECTOR_LENGTH));
    }

    /** Reads what follows the count. */
    public static long[] readElements(ByteReader in, int count) {
        int width = readWidth(in);
        int at = in.skip(count * width);
        return unpack(in.array(), at, width, count);
    }

    /** Writes packed elements as {@link #writeElements} would, which is one copy if their width is the narrowest. */
    public static void repack(byte[] bytes, int at, int width, int count, ByteWriter out) {
        if (isNarrowest(bytes, at, width, count)) {
            out.u8(width).raw(bytes, at, count * width);
        } else {
            writeElements(out, unpack(bytes, at, width, count));
        }
    }

    public static int readWidth(ByteReader in) {
        int width = in.u8();
        if (width > Long.BYTES || Integer.bitCount(width) != 1) {
            throw new MalformedException("a vector's width must be 1, 2, 4 or 8, not " + width);
        }
        return width;
    }

    public static long[] unpack(byte[] bytes, int at, int width, int count) {
        long[] values = new long[count];
        if (width == Long.BYTES) {
            LittleEndian.view(bytes, at, 8 * count).asLongBuffer().get(values);
        } else {
            add(bytes, at, width, values);
        }
        return values;
    }

    /** Adds a packed element to each of the sums, with no check for overflow. */
    public static void add(byte[] bytes, int at, int width, long[] sums) {
        Widening.add(bytes, at, width, Widening.maskFor(width, width > 1), sums, 0, sums.length);
    }

    /** The narrowest width that holds them all. */
    public static int widthOf(long[] values) {
        return widthFor(zigzagBits(values));
    }

    /** The bits set in any value's zigzag form, of which the lowest says that some value is negative. */
    public static long zigzagBits(long[] values) {
        return zigzagBits(values, 0, values.length);
    }

    static long zigzagBits(long[] values, int first, int count) {
        checkFromIndexSize(first, count, values.length);
        long bits = 0;
        for (int i = 0; i < count; i++) {
            long value = values[first + i];
            bits |= (value << 1) ^ (value >> 63);
        }
        return bits;
    }

    public static int widthFor(long zigzagBits) {
        if ((zigzagBits & ~0x1FEL) == 0) {
            return 1;
        }
        return zigzagBits >>> 16 == 0 ? 2 : zigzagBits >>> 32 == 0 ? 4 : 8;
    }

    /** Looks a block at a time, since the first block usually settles it. */
    private static boolean isNarrowest(byte[] bytes, int at, int width, int count) {
        for (int done = 0; done < count; done += BLOCK) {
            if (widthOf(unpack(bytes, at + done * width, width, Math.min(BLOCK, count - done))) == width) {
                return true;
            }
        }
        return false;
    }

    private static void packBytes(long[] values, int first, int count, byte[] bytes, int at) {
        checkFromIndexSize(first, count, values.length);
        checkFromIndexSize(at, count, bytes.length);
        for (int i = 0; i < count; i++) {
            bytes[at + i] = (byte) values[first + i];
        }
    }

    private static void packShorts(long[] values, int first, int count, byte[] bytes, int at) {
        checkFromIndexSize(first, count, values.length);
        checkFromIndexSize(at, 2 * count, bytes.length);
        for (int i = 0; i < count; i++) {
            LittleEndian.putShort(bytes, at + 2 * i, (short) values[first + i]);
        }
    }

    private static void packInts(long[] values, int first, int count, byte[] bytes, int at) {
        checkFromIndexSize(first, count, values.length);
        checkFromIndexSize(at, 4 * count, bytes.length);
        for (int i = 0; i < count; i++) {
            LittleEndian.putInt(bytes, at + 4 * i, (int) values[first + i]);
        }
    }
}
