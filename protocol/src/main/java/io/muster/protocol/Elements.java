package io.muster.protocol;

import java.nio.ByteBuffer;

/**
 * An array's elements, which can be encoded a part at a time. They are not copied.
 *
 * @param array a {@code byte[]}, or what an {@link NdArray} holds
 * @param width the bytes that each takes when encoded, which longs must fit
 */
public record Elements(Object array, int count, int width) {
    public static Elements of(byte[] bytes) {
        return new Elements(bytes, bytes.length, 1);
    }

    public long bytes() {
        return (long) count * width;
    }

    public void writeTo(ByteWriter out) {
        writeTo(out, 0, count);
    }

    public void writeTo(ByteWriter out, int first, int howMany) {
        if (array instanceof byte[] bytes) {
            out.raw(bytes, first, howMany);
        } else if (array instanceof long[] longs) {
            PackedLongs.pack(out, longs, first, howMany, width);
        } else {
            int at = out.reserve(howMany * width);
            writeFixedWidth(out.array(), at, first, howMany);
        }
    }

    private void writeFixedWidth(byte[] bytes, int at, int first, int howMany) {
        ByteBuffer target = LittleEndian.view(bytes, at, howMany * width);
        if (array instanceof double[] doubles) {
            target.asDoubleBuffer().put(doubles, first, howMany);
        } else if (array instanceof float[] floats) {
            target.asFloatBuffer().put(floats, first, howMany);
        } else if (array instanceof int[] ints) {
            target.asIntBuffer().put(ints, first, howMany);
        } else {
            boolean[] truths = (boolean[]) array;
            for (int i = 0; i < howMany; i++) {
                bytes[at + i] = (byte) (truths[first + i] ? 1 : 0);
            }
        }
    }
}
