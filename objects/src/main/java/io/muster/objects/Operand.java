package io.muster.objects;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;

/**
 * A number or vector as it lies in a call, so that a merge need not copy it.
 *
 * @param kind the tag of the value, or of its dense form if it is sparse
 * @param length the elements of the dense form
 * @param count the elements that are given, which start {@code at} in {@code bytes}
 * @param indexWidth the bytes of each index, which start at {@code indicesAt}; 0 unless sparse
 */
record Operand(int kind, int length, int count, byte[] bytes, int at, int width, int indicesAt, int indexWidth) {
    static boolean isNumeric(int tag) {
        return tag == Values.LONG || tag == Values.DOUBLE || (tag >= Values.LONGS && tag <= Values.SPARSE_DOUBLES);
    }

    static Operand read(ByteReader in) {
        int tag = in.u8();
        if (!isNumeric(tag)) {
            throw new Refusal(
                    Status.BAD_ARGUMENT, "only numbers and vectors can be merged, not " + Arguments.kindOf(tag));
        }
        return read(in, tag);
    }

    /** Reads what follows a numeric tag. */
    static Operand read(ByteReader in, int tag) {
        if (tag == Values.LONG || tag == Values.DOUBLE) {
            byte[] bits = new byte[Long.BYTES];
            LittleEndian.putLong(bits, 0, tag == Values.LONG ? in.signed() : in.i64());
            return new Operand(tag, 1, 1, bits, 0, Long.BYTES, 0, 0);
        }
        if (tag == Values.SPARSE_LONGS || tag == Values.SPARSE_DOUBLES) {
            return readSparse(in, tag == Values.SPARSE_LONGS ? Values.LONGS : Values.DOUBLES);
        }
        int count = in.upTo(Limits.MAX_VECTOR_LENGTH);
        int width = tag == Values.LONGS ? PackedLongs.readWidth(in) : Double.BYTES;
        return new Operand(tag, count, count, in.array(), in.skip(count * width), width, 0, 0);
    }

    boolean isSparse() {
        return indexWidth != 0;
    }

    boolean isVector() {
        return kind == Values.LONGS || kind == Values.DOUBLES;
    }

    boolean holdsLongs() {
        return kind == Values.LONG || kind == Values.LONGS;
    }

    /** Where the i-th given element lies in the dense form. */
    int indexAt(int i) {
        return isSparse() ? (int) element(indicesAt, indexWidth, i) : i;
    }

    long longAt(int i) {
        return element(at, width, i);
    }

    double doubleAt(int i) {
        return Double.longBitsToDouble(LittleEndian.getLong(bytes, at + Double.BYTES * i));
    }

    /** The dense form as a new long[] or double[]. */
    Object expand() {
        if (holdsLongs()) {
            long[] longs = new long[length];
            Merge.add(longs, this);
            return longs;
        }
        double[] doubles = new double[length];
        for (int i = 0; i < count; i++) {
            doubles[indexAt(i)] = doubleAt(i);
        }
        return doubles;
    }

    private long element(int start, int size, int i) {
        return switch (size) {
            case 1 -> bytes[start + i] & 0xFF;
            case 2 -> LittleEndian.getShort(bytes, start + 2 * i);
            case 4 -> LittleEndian.getInt(bytes, start + 4 * i);
            default -> LittleEndian.getLong(bytes, start + 8 * i);
        };
    }

    private static Operand readSparse(ByteReader in, int kind) {
        int length = in.upTo(Limits.MAX_VECTOR_LENGTH);
        Operand indices = read(in, Values.LONGS);
        Operand values = read(in, kind);
        if (indices.count != values.count) {
            throw new MalformedException(
                    "a sparse vector has " + indices.count + " indices and " + values.count + " values");
        }
        long previous = -1;
        for (int i = 0; i < indices.count; i++) {
            long index = indices.longAt(i);
            if (index <= previous || index >= length) {
                throw new MalformedException("a sparse vector's indices must rise and stay below " + length);
            }
            previous = index;
        }
        return new Operand(kind, length, values.count, in.array(), values.at, values.width, indices.at, indices.width);
    }
}
