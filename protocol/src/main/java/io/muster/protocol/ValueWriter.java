package io.muster.protocol;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values into an array of exactly their size, copying each large array once. It leaves a gap for the elements
 * of such an array, and fills that when the size is known, so they must not change before {@link #toArray}.
 */
public final class ValueWriter {
    private static final int LEAST_GAP_BYTES = 256;

    private final ByteWriter out;
    private final ArrayForm form;
    private final boolean leavesGaps;
    private List<Gap> gaps = List.of();
    private long gapBytes;

    /** Where elements belong among the other bytes. */
    public record Gap(int at, Elements elements) {}

    /** How arrays are written, unless they are short. */
    public enum ArrayForm {
        /** With every element, as nodes expect the arguments of their own protocols. */
        WHOLE,
        PACKED,
        /** Packed, with integers of 8 and 16 bits as int64, so that they can be added. */
        PACKED_FOR_SUM
    }

    /** The values follow what the writer holds. */
    public ValueWriter(ByteWriter out, ArrayForm form) {
        this(out, form, true);
    }

    ValueWriter(ByteWriter out, ArrayForm form, boolean leavesGaps) {
        this.out = out;
        this.form = form;
        this.leavesGaps = leavesGaps;
    }

    /** Throws {@link IllegalArgumentException} if the value has no encoding. */
    public void write(@Nullable Object value) {
        write(value, 0);
    }

    public long size() {
        return out.size() + gapBytes;
    }

    public List<Gap> gaps() {
        return gaps;
    }

    public long gapBytes() {
        return gapBytes;
    }

    public byte[] toArray() {
        ByteWriter whole = new ByteWriter(Math.toIntExact(size()));
        int copied = 0;
        for (Gap gap : gaps) {
            gap.elements.writeTo(whole.raw(out.array(), copied, gap.at - copied));
            copied = gap.at;
        }
        return whole.raw(out.array(), copied, out.size() - copied).array();
    }

    private void write(@Nullable Object value, int depth) {
        if (depth > Limits.MAX_NESTING) {
            throw new IllegalArgumentException("a value is nested more than " + Limits.MAX_NESTING + " deep");
        }
        if (value == null) {
            out.u8(Values.NULL);
        } else if (value instanceof Long
                || value instanceof Integer
                || value instanceof Short
                || value instanceof Byte) {
            out.u8(Values.LONG).signed(((Number) value).longValue());
        } else if (value instanceof String text) {
            writeBlob(Values.TEXT, Values.utf8(text));
        } else if (value instanceof long[] longs
                && (longs.length < Layout.LEAST_PACKED_LENGTH || form == ArrayForm.WHOLE)) {
            out.u8(Values.LONGS).varint(longs.length);
            writeNarrowed(longs);
        } else if (value instanceof Boolean truth) {
            out.u8(truth ? Values.TRUE : Values.FALSE);
        } else if (value instanceof Double || value instanceof Float) {
            out.u8(Values.DOUBLE).i64(Double.doubleToLongBits(((Number) value).doubleValue()));
        } else if (value instanceof byte[] bytes) {
            writeBlob(Values.BYTES, bytes);
        } else if (NdArray.isArray(value)) {
            writeArray(NdArray.from(value));
        } else if (value instanceof SparseArray sparse) {
            sparse.check();
            Layout sent = layoutToSend(sparse.layout);
            new Packer(out, sent).addAllSparse(sparse.indices, elementsToSend(sparse.layout, sparse.values));
        } else if (value instanceof SparseLongs sparse) {
            writeSparse(Values.SPARSE_LONGS, sparse.length(), sparse.indices(), sparse.values());
        } else if (value instanceof SparseDoubles sparse) {
            writeSparse(Values.SPARSE_DOUBLES, sparse.length(), sparse.indices(), sparse.values());
        } else if (value instanceof List<?> list) {
            out.u8(Values.LIST).varint(list.size());
            list.forEach(item -> write(item, depth + 1));
        } else if (value instanceof Map<?, ?> map) {
            writeMap(map, depth);
        } else {
            throw new IllegalArgumentException(value.getClass().getTypeName()
                    + " cannot be sent as a value: use a number, a boolean, String, byte[], boolean[], int[], long[],"
                    + " float[], double[], NdArray, List or Map");
        }
    }

    private void writeArray(NdArray array) {
        Layout layout = layoutToSend(array.layout());
        Object elements = elementsToSend(array.layout(), array.elements());
        if (layout.isPacked() && (form != ArrayForm.WHOLE || layout.hasShortBlocks())) {
            new Packer(out, layout, this::fill).addAll(elements);
        } else {
            layout.writeTo(out);
            writeElements(layout.type(), elements);
        }
    }

    private boolean widens(ElementType type) {
        return form == ArrayForm.PACKED_FOR_SUM && type.isSmallInteger();
    }

    private Layout layoutToSend(Layout given) {
        return widens(given.type())
                ? Layout.of(ElementType.INT64, given.shape()).inBlocksOf(given.blockLength())
                : given;
    }

    private Object elementsToSend(Layout given, Object elements) {
        if (!widens(given.type())) {
            return elements;
        }
        int[] ints = (int[]) ElementCasts.toUsual(given.type(), elements, 0, Array.getLength(elements));
        return Arrays.stream(ints).asLongStream().toArray();
    }

    /** In key order, so that a rerun encodes an equal map to equal bytes whatever its iteration order. */
    private void writeMap(Map<?, ?> map, int depth) {
        Map<String, Object> sorted = new TreeMap<>();
        map.forEach((key, item) -> {
            if (!(key instanceof String text)) {
                throw new IllegalArgumentException("a map's keys must be strings, not " + key);
            }
            sorted.put(text, item);
        });
        out.u8(Values.MAP).varint(sorted.size());
        sorted.forEach((key, item) -> {
            out.blob(Values.utf8(key));
            write(item, depth + 1);
        });
    }

    private void writeBlob(int tag, byte[] bytes) {
        out.u8(tag).varint(bytes.length);
        fill(Elements.of(bytes));
    }

    private void writeSparse(int tag, int length, int[] indices, Object values) {
        out.u8(tag).varint(length).varint(indices.length);
        writeNarrowed(Arrays.stream(indices).asLongStream().toArray());
        out.varint(indices.length);
        writeElements(NdArray.from(values).type(), values);
    }

    private void writeElements(ElementType type, Object elements) {
        if (elements instanceof long[] longs) {
            writeNarrowed(longs);
        } else {
            int length = Array.getLength(elements);
            fill(new Elements(ElementCasts.toUsual(type, elements, 0, length), 0, length, type.width()));
        }
    }

    private void writeNarrowed(long[] longs) {
        int width = PackedLongs.widthOf(longs);
        out.u8(width);
        fill(new Elements(longs, 0, longs.length, width));
    }

    private void fill(Elements elements) {
        long size = elements.bytes();
        if (leavesGaps && size >= LEAST_GAP_BYTES) {
            gaps = gaps.isEmpty() ? new ArrayList<>(2) : gaps;
            gaps.add(new Gap(out.size(), elements));
            gapBytes += size;
        } else {
            elements.writeTo(out);
        }
    }
}
