package io.muster.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Longs at the narrowest width that holds them all: a varint count, a width byte, then the elements. Width 1 is
 * unsigned; 2, 4 and 8 are signed. One width for the whole vector keeps packing and merging free of branches.
 */
public final class PackedLongs {
    private static final int BLOCK = 256;

    private PackedLongs() {}

    public static void write(ByteWriter out, long[] values) {
        int width = widthOf(values);
        out.varint(values.length).u8(width);
        int at = out.reserve(Math.multiplyExact(values.length, width));
        byte[] bytes = out.array();
        switch (width) {
            case 1 -> {
                for (int i = 0; i < values.length; i++) {
                    bytes[at + i] = (byte) values[i];
                }
            }
            case 2 -> {
                for (int i = 0; i < values.length; i++) {
                    LittleEndian.putShort(bytes, at + 2 * i, (short) values[i]);
                }
            }
            case 4 -> {
                for (int i = 0; i < values.length; i++) {
                    LittleEndian.putInt(bytes, at + 4 * i, (int) values[i]);
                }
            }
            default ->
                ByteBuffer.wrap(bytes, at, 8 * values.length)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()
                        .put(values);
        }
    }

    public static long[] read(ByteReader in) {
        int count = in.upTo(Limits.MAX_VECTOR_LENGTH);
        int width = readWidth(in);
        int at = in.skip(count * width);
        long[] values = new long[count];
        unpack(in.array(), at, width, values, count);
        return values;
    }

    /** Writes the vector again at the narrowest width, which is one copy if it has that already. */
    public static void repack(ByteReader in, ByteWriter out) {
        int count = in.upTo(Limits.MAX_VECTOR_LENGTH);
        int width = readWidth(in);
        int at = in.skip(count * width);
        if (isNarrowest(in.array(), at, width, count)) {
            out.varint(count).u8(width).raw(in.array(), at, count * width);
        } else {
            long[] values = new long[count];
            unpack(in.array(), at, width, values, count);
            write(out, values);
        }
    }

    /** Looks a block at a time, since the first block usually settles it. */
    private static boolean isNarrowest(byte[] bytes, int at, int width, int count) {
        for (int done = 0; done < count; done += BLOCK) {
            long[] block = new long[Math.min(BLOCK, count - done)];
            unpack(bytes, at + done * width, width, block, block.length);
            if (widthOf(block) == width) {
                return true;
            }
        }
        return false;
    }

    public static int readWidth(ByteReader in) {
        int width = in.u8();
        if (width > Long.BYTES || Integer.bitCount(width) != 1) {
            throw new MalformedException("a vector's width must be 1, 2, 4 or 8, not " + width);
        }
        return width;
    }

    /** Widens {@code count} elements into the start of {@code values}. */
    public static void unpack(byte[] bytes, int at, int width, long[] values, int count) {
        switch (width) {
            case 1 -> {
                for (int i = 0; i < count; i++) {
                    values[i] = bytes[at + i] & 0xFF;
                }
            }
            case 2 -> {
                for (int i = 0; i < count; i++) {
                    values[i] = LittleEndian.getShort(bytes, at + 2 * i);
                }
            }
            case 4 -> {
                for (int i = 0; i < count; i++) {
                    values[i] = LittleEndian.getInt(bytes, at + 4 * i);
                }
            }
            default ->
                ByteBuffer.wrap(bytes, at, 8 * count)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()
                        .get(values, 0, count);
        }
    }

    private static int widthOf(long[] values) {
        long bits = 0;
        for (long value : values) {
            bits |= (value << 1) ^ (value >> 63); // Zigzag: the lowest bit says that some value is negative.
        }
        if ((bits & ~0x1FEL) == 0) {
            return 1;
        }
        return bits >>> 16 == 0 ? 2 : bits >>> 32 == 0 ? 4 : 8;
    }
}
