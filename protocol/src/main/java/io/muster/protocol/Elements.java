package io.muster.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * An array's elements, which can be encoded a part at a time. They are not copied.
 *
 * @param array of bytes, ints, longs, floats or doubles
 * @param offset where the first of them lies in the array
 * @param width the bytes that each takes when encoded, which integers must fit
 */
public record Elements(Object array, int offset, int count, int width) {
    public static Elements of(byte[] bytes) {
        return new Elements(bytes, 0, bytes.length, 1);
    }

    public long bytes() {
        return (long) count * width;
    }

    public void writeTo(ByteWriter out) {
        writeTo(out, 0, count);
    }

    public void writeTo(ByteWriter out, int first, int howMany) {
        if (array instanceof byte[] bytes) {
            out.raw(bytes, offset + first, howMany);
        } else if (array instanceof long[] longs) {
            PackedLongs.pack(out, longs, offset + first, howMany, width);
        } else {
            int at = out.reserve(howMany * width);
            if (!tryFill(LittleEndian.view(out.array(), at, howMany * width), first)) {
                narrowInts(out.array(), at, offset + first, howMany);
            }
        }
    }

    /** Encodes as many as fill the buffer, if that takes only a copy. Its position stays, but not its byte order. */
    public boolean tryFill(ByteBuffer target, int first) {
        int howMany = target.remaining() / width;
        target.order(ByteOrder.LITTLE_ENDIAN);
        if (array instanceof double[] doubles) {
            target.asDoubleBuffer().put(doubles, offset + first, howMany);
        } else if (array instanceof float[] floats) {
            target.asFloatBuffer().put(floats, offset + first, howMany);
        } else if (array instanceof long[] longs && width == Long.BYTES) {
            target.asLongBuffer().put(longs, offset + first, howMany);
        } else if (array instanceof int[] ints && width == Integer.BYTES) {
            target.asIntBuffer().put(ints, offset + first, howMany);
        } else if (array instanceof byte[] bytes) {
            target.put(target.position(), bytes, offset + first, howMany);
        } else {
            return false;
        }
        return true;
    }

    private void narrowInts(byte[] bytes, int at, int first, int howMany) {
        if (width == Short.BYTES) {
            narrowToShorts((int[]) array, first, howMany, bytes, at);
        } else {
            narrowToBytes((int[]) array, first, howMany, bytes, at);
        }
    }

    private static void narrowToShorts(int[] values, int first, int count, byte[] bytes, int at) {
        for (int i = 0; i < count; i++) {
            LittleEndian.putShort(bytes, at + 2 * i, (short) values[first + i]);
        }
    }

    private static void narrowToBytes(int[] values, int first, int count, byte[] bytes, int at) {
        for (int i = 0; i < count; i++) {
            bytes[at + i] = (byte) values[first + i];
        }
    }
}
