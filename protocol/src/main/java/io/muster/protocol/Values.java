package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Arguments and results: a tag byte, then the value. */
public final class Values {
    public static final int NULL = 0;
    public static final int FALSE = 1;
    public static final int TRUE = 2;
    public static final int LONG = 3;
    public static final int DOUBLE = 4;
    public static final int TEXT = 5;
    public static final int BYTES = 6;
    public static final int LONGS = 7;
    public static final int DOUBLES = 8;
    public static final int SPARSE_LONGS = 9;
    public static final int SPARSE_DOUBLES = 10;
    public static final int LIST = 11;
    public static final int MAP = 12;
    public static final int ARRAY = 13;
    public static final int PACKED = 14;

    private static final int MAX_RESERVED_ENTRIES = 1 << 20;

    private Values() {}

    /** Writes a value with its arrays whole, or throws {@link IllegalArgumentException} if it has no encoding. */
    public static void write(ByteWriter out, @Nullable Object value) {
        write(out, value, ValueWriter.ArrayForm.WHOLE);
    }

    public static void write(ByteWriter out, @Nullable Object value, ValueWriter.ArrayForm form) {
        new ValueWriter(out, form, false).write(value);
    }

    /**
     * Reads null, a Boolean, Long, Double, String, byte[], boolean[], int[], long[], float[], double[], {@link
     * NdArray}, {@link SparseLongs}, {@link SparseDoubles}, a List of values or a Map from String to values.
     */
    public static @Nullable Object read(ByteReader in) {
        return read(in, 0, true);
    }

    /** As {@link #read}, but refuses a list, a map or a packed array, which can take many times its bytes once decoded. */
    public static @Nullable Object readFlat(ByteReader in) {
        if (in.peek() == LIST || in.peek() == MAP) {
            throw new MalformedException("expected neither a list nor a map");
        }
        return readUnpacked(in);
    }

    /** As {@link #read}, but refuses packed arrays at any depth, so that a few bytes cannot take all of a node's heap. */
    public static @Nullable Object readUnpacked(ByteReader in) {
        return read(in, 0, false);
    }

    /** A successful result that holds the value. */
    public static byte[] result(@Nullable Object value) {
        ValueWriter out = new ValueWriter(new ByteWriter().u8(Status.OK.code()), ValueWriter.ArrayForm.WHOLE);
        out.write(value);
        return out.toArray();
    }

    /** The value of a successful result, or null for a failure. */
    public static @Nullable Object in(byte[] result) {
        return result[0] == Status.OK.code() ? read(new ByteReader(result, 1, result.length - 1)) : null;
    }

    /** Throws {@link IllegalArgumentException} for half of a surrogate pair, which Java would turn into '?'. */
    public static byte[] utf8(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && Character.isBmpCodePoint(text.codePointAt(i++))) {
                throw new IllegalArgumentException("text must be valid Unicode: it has half of a surrogate pair");
            }
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    static void checkDepth(int depth) {
        if (depth > Limits.MAX_NESTING) {
            throw new MalformedException("a value is nested more than " + Limits.MAX_NESTING + " deep");
        }
    }

    private static @Nullable Object read(ByteReader in, int depth, boolean mayBePacked) {
        checkDepth(depth);
        int tag = in.peek();
        if (tag == PACKED && !mayBePacked) {
            throw new MalformedException("expected no packed array");
        } else if (tag == ARRAY || tag == PACKED) {
            return PackedArray.read(in).unpack();
        }
        in.skip(1);
        return switch (tag) {
            case NULL -> null;
            case FALSE -> false;
            case TRUE -> true;
            case LONG -> in.signed();
            case DOUBLE -> Double.longBitsToDouble(in.i64());
            case TEXT -> in.text();
            case BYTES -> in.blob();
            case LONGS -> PackedLongs.read(in);
            case DOUBLES -> readDoubles(in);
            case SPARSE_LONGS, SPARSE_DOUBLES -> readSparse(in, tag);
            case LIST -> {
                List<@Nullable Object> list = new ArrayList<>();
                for (int left = in.count(); left > 0; left--) {
                    list.add(read(in, depth + 1, mayBePacked));
                }
                yield list;
            }
            case MAP -> {
                int count = in.count();
                // Only the outermost count is believed, so that nested false ones cannot each reserve a large table.
                Map<String, @Nullable Object> map =
                        new LinkedHashMap<>(depth == 0 ? 2 * Math.min(count, MAX_RESERVED_ENTRIES) : 16);
                for (int left = count; left > 0; left--) {
                    map.put(in.text(), read(in, depth + 1, mayBePacked));
                }
                yield map;
            }
            default -> throw new MalformedException("unknown value tag " + tag);
        };
    }

    static double[] readDoubles(ByteReader in) {
        int size = in.upTo(Limits.MAX_VECTOR_LENGTH) * Double.BYTES;
        int at = in.skip(size);
        double[] doubles = new double[size / Double.BYTES];
        LittleEndian.view(in.array(), at, size).asDoubleBuffer().get(doubles);
        return doubles;
    }

    private static Object readSparse(ByteReader in, int tag) {
        int length = in.upTo(Limits.MAX_VECTOR_LENGTH);
        try {
            int[] indices = Arrays.stream(PackedLongs.read(in))
                    .mapToInt(Math::toIntExact)
                    .toArray();
            return tag == SPARSE_LONGS
                    ? new SparseLongs(length, indices, PackedLongs.read(in))
                    : new SparseDoubles(length, indices, readDoubles(in));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new MalformedException("bad sparse vector: " + e.getMessage());
        }
    }
}
