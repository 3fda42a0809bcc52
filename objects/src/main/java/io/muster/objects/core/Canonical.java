package io.muster.objects.core;

import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.Limits;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedArray;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.ValueWalk;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Checks an encoded value and rewrites it in the one form that all its encodings share: shortest varints, narrowest
 * vectors, one NaN, keys in byte order. An array stays packed, or not, as it came.
 */
public final class Canonical {
    /** Leaves room in a result for a page's key and cursor. */
    public static final int MAX_VALUE_BYTES = Limits.MAX_PAYLOAD_BYTES - (32 << 10);

    /** A page puts its values inside a map inside a list, and must still be readable. */
    public static final int MAX_NESTING = Limits.MAX_NESTING - 2;

    private Canonical() {}

    /** Reads a value, and returns a successful result that holds it. */
    static byte[] result(ByteReader in, int maxBytes, int depth) {
        // A large value is nearly always canonical already, so it will fill the array exactly.
        int length = lengthOfNext(in);
        ByteWriter out = CommonResults.begin(length + (length > 1024 ? 0 : 16));
        copy(in, out, depth);
        if (out.size() > maxBytes) {
            throw new Refusal(Status.TOO_LARGE, "the value has " + out.size() + " bytes, and the limit is " + maxBytes);
        }
        return out.size() == out.array().length ? out.array() : out.toArray();
    }

    private static int lengthOfNext(ByteReader values) {
        ByteReader in = values.duplicate();
        try {
            ValueWalk.skip(in);
        } catch (MalformedException leftToTheCopy) {
            // Its refusal is the one that logs have recorded.
        }
        return in.position() - values.position();
    }

    /** Whether two successful results in this form hold the same value. Packing an array does not change it. */
    public static boolean areEqual(byte[] one, byte[] other) {
        return Arrays.equals(one, other) || areEqual(CommonResults.valueOf(one), CommonResults.valueOf(other));
    }

    private static boolean areEqual(ByteReader one, ByteReader other) {
        if (isWholeArray(one.peek()) && isWholeArray(other.peek())) {
            return areEqual(PackedArray.read(one), PackedArray.read(other));
        } else if (one.peek() != other.peek()) {
            return false;
        } else if (one.peek() != Values.LIST && one.peek() != Values.MAP) {
            return haveSameBytes(one, other, ValueWalk::skip);
        }
        boolean hasKeys = one.u8() == Values.MAP;
        other.skip(1);
        int count = one.count();
        boolean equal = count == other.count();
        for (int i = 0; equal && i < count; i++) {
            equal = (!hasKeys || haveSameBytes(one, other, in -> in.skip(in.count()))) && areEqual(one, other);
        }
        return equal;
    }

    private static boolean areEqual(PackedArray one, PackedArray other) {
        Layout layout = one.layout();
        boolean equal = layout.equals(other.layout());
        Block block = new Block();
        Block otherBlock = new Block();
        for (int i = 0; equal && i < layout.blockCount(); i++) {
            equal = areEqual(one.block(i, block), other.block(i, otherBlock), layout.type());
        }
        return equal;
    }

    /** In this form a sparse block gives no zeros, so two of them need not be unpacked. */
    private static boolean areEqual(Block one, Block other, ElementType type) {
        if (one.isDense() || other.isDense()) {
            return Objects.deepEquals(elementsOf(one, type), elementsOf(other, type));
        }
        int count = one.count();
        return count == other.count()
                && Arrays.equals(one.places(), 0, count, other.places(), 0, count)
                && (type.isFloating()
                        ? Arrays.equals(one.doubles(), 0, count, other.doubles(), 0, count)
                        : Arrays.equals(one.longs(), 0, count, other.longs(), 0, count));
    }

    private static Object elementsOf(Block block, ElementType type) {
        Object elements = type.newArray(block.length());
        block.unpackTo(elements, 0);
        return elements;
    }

    private static boolean isWholeArray(int tag) {
        return tag == Values.PACKED || Layout.isDenseArray(tag);
    }

    private static boolean haveSameBytes(ByteReader one, ByteReader other, Consumer<ByteReader> step) {
        int start = one.position();
        int otherStart = other.position();
        step.accept(one);
        step.accept(other);
        return Arrays.equals(one.array(), start, one.position(), other.array(), otherStart, other.position());
    }

    static Refusal repeated(Key key) {
        String shown = new Key(key.bytes(), key.from(), key.from() + Math.min(key.length(), 100)).toString();
        return new Refusal(Status.BAD_ARGUMENT, "a map holds the key '" + shown + "' twice");
    }

    private static void copy(ByteReader in, ByteWriter out, int depth) {
        if (depth > MAX_NESTING) {
            throw new Refusal(Status.TOO_LARGE, "a stored value may be nested at most " + MAX_NESTING + " deep");
        }
        if (in.peek() == Values.PACKED) {
            PackedArray.read(in).writeCanonical(out);
            return;
        } else if (Layout.isDenseArray(in.peek()) || Layout.isSparse(in.peek())) {
            copyUnpacked(in, out);
            return;
        }
        int tag = in.u8();
        out.u8(tag);
        switch (tag) {
            case Values.NULL, Values.FALSE, Values.TRUE -> {}
            case Values.LONG -> out.signed(in.signed());
            case Values.DOUBLE -> copyDouble(in, out);
            case Values.TEXT -> Key.readAnyLength(in).writeTo(out);
            case Values.BYTES -> {
                int length = in.count();
                out.varint(length).raw(in.array(), in.skip(length), length);
            }
            case Values.LIST -> {
                int count = in.count();
                out.varint(count);
                for (int i = 0; i < count; i++) {
                    copy(in, out, depth + 1);
                }
            }
            case Values.MAP -> copyMap(in, out, depth);
            default -> throw new MalformedException("unknown value tag " + tag);
        }
    }

    private static void copyUnpacked(ByteReader in, ByteWriter out) {
        ByteReader checked =
                new ByteReader(in.array(), in.position(), PackedArray.read(in).size());
        int tag = checked.u8();
        Layout layout = Layout.read(checked, tag);
        if (!Layout.isSparse(tag)) {
            copyElements(checked, layout.type(), layout.length(), layout.writeTo(out));
            return;
        }
        out.u8(tag).varint(layout.length());
        for (ElementType type : List.of(ElementType.INT64, layout.type())) {
            int count = checked.natural();
            copyElements(checked, type, count, out.varint(count));
        }
    }

    private static void copyElements(ByteReader in, ElementType type, int count, ByteWriter out) {
        if (type == ElementType.INT64) {
            int width = PackedLongs.readWidth(in);
            PackedLongs.repack(in.array(), in.skip(count * width), width, count, out);
            return;
        }
        int at = out.size();
        byte[] copy = out.raw(in.array(), in.skip(count * type.width()), count * type.width())
                .array();
        for (int end = out.size(); type == ElementType.FLOAT64 && at < end; at += Double.BYTES) {
            if (Double.isNaN(Double.longBitsToDouble(LittleEndian.getLong(copy, at)))) {
                LittleEndian.putLong(copy, at, Double.doubleToLongBits(Double.NaN));
            }
        }
        for (int end = out.size(); type == ElementType.FLOAT32 && at < end; at += Float.BYTES) {
            if (Float.isNaN(Float.intBitsToFloat(LittleEndian.getInt(copy, at)))) {
                LittleEndian.putInt(copy, at, Float.floatToIntBits(Float.NaN));
            }
        }
    }

    private static void copyDouble(ByteReader in, ByteWriter out) {
        out.i64(Double.doubleToLongBits(Double.longBitsToDouble(in.i64())));
    }

    private static void copyMap(ByteReader in, ByteWriter out, int depth) {
        int count = in.upTo(in.remaining() / 2);
        out.varint(count);
        // Grown as entries prove to be there, so that nested false counts cannot each reserve a large table.
        int[] starts = new int[Math.min(count, 16) + 1];
        boolean ordered = true;
        Key previous = null;
        for (int i = 0; i < count; i++) {
            if (i + 1 == starts.length) {
                starts = Arrays.copyOf(starts, Math.min(count, 2 * i) + 1);
            }
            starts[i] = out.size();
            Key key = Key.readAnyLength(in);
            ordered &= previous == null || previous.compareTo(key) < 0;
            previous = key;
            copy(in, key.writeTo(out), depth + 1);
        }
        starts[count] = out.size();
        if (!ordered) {
            sortEntries(out.array(), starts, count);
        }
    }

    private static void sortEntries(byte[] bytes, int[] starts, int count) {
        int first = starts[0];
        byte[] unsorted = Arrays.copyOfRange(bytes, first, starts[count]);
        int[] order = Arrays.copyOf(starts, count);
        KeyOrder.sort(bytes, order, count);
        int at = first;
        for (int start : order) {
            int length = starts[Arrays.binarySearch(starts, 0, count, start) + 1] - start;
            System.arraycopy(unsorted, start - first, bytes, at, length);
            at += length;
        }
    }
}
