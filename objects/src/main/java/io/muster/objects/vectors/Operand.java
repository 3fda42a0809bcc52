package io.muster.objects.vectors;

import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** A number, an array or a sparse vector as it lies in a call, so that a merge need not copy it. */
public final class Operand extends Term {
    private static final int NOT_YET = -1;

    /** The elements that are given. */
    private final ElementRun values;

    /** Where they belong in the dense form; null unless it is sparse. */
    private final @Nullable ElementRun indices;

    private long magnitude = NOT_YET;

    private Operand(Layout layout, ByteReader in, int start, ElementRun values, @Nullable ElementRun indices) {
        super(layout, in.array(), start, in.position());
        this.values = values;
        this.indices = indices;
    }

    public static Operand read(ByteReader in) {
        int start = in.position();
        int tag = in.u8();
        if (!Layout.describes(tag)) {
            throw new Refusal(
                    Status.BAD_ARGUMENT, "only numbers and vectors can be merged, not " + ValueKinds.nameOf(tag));
        }
        Layout layout = Layout.read(in, tag);
        if (!Layout.isSparse(tag)) {
            ElementRun values = tag == Values.LONG ? ElementRun.of(in.signed()) : ElementRun.read(in, layout);
            return new Operand(layout, in, start, values, null);
        }
        ElementRun indices = ElementRun.read(in, Layout.read(in, Values.LONGS));
        ElementRun values = ElementRun.read(in, Layout.read(in, layout.tag()));
        checkIndices(indices, values.count(), layout.length());
        return new Operand(layout, in, start, values, indices);
    }

    /** Writes an array or a sparse vector in the form that all its encodings share: narrowest, and with one NaN. */
    public void writeCanonical(ByteWriter out) {
        if (indices == null) {
            layout.writeTo(out);
        } else {
            out.u8(layout.type().isFloating() ? Values.SPARSE_DOUBLES : Values.SPARSE_LONGS);
            out.varint(layout.length()).varint(count());
            PackedLongs.repack(bytes, indices.at(), indices.width(), count(), out);
            out.varint(count());
        }
        if (layout.type() == ElementType.INT64) {
            PackedLongs.repack(bytes, values.at(), values.width(), count(), out);
            return;
        }
        int copy = out.size();
        out.raw(bytes, values.at(), count() * values.width());
        if (layout.type().isFloating()) {
            new ElementRun(out.array(), copy, values.width(), count()).unifyNaNs();
        }
    }

    public boolean isSparse() {
        return indices != null;
    }

    /** How many elements are given. */
    int count() {
        return values.count();
    }

    ElementRun values() {
        return values;
    }

    /** Where the i-th given element lies in the dense form. */
    int indexAt(int i) {
        return indices == null ? i : (int) indices.longAt(i);
    }

    /** The chunk in which the i-th given element lies, or -1 past the last. */
    int chunkOf(int i) {
        return i < count() ? indexAt(i) / Chunk.LENGTH : -1;
    }

    /** How many given elements lie before this place in the dense form. */
    int countBefore(int place) {
        int low = 0;
        for (int high = count(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (indexAt(middle) < place) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    long magnitude() {
        if (magnitude == NOT_YET) {
            magnitude = layout.type().isFloating() ? 0 : values.magnitude(layout.type());
        }
        return magnitude;
    }

    @Override
    long layerBytes() {
        long chunks = Math.min(count(), Chunk.countOf(layout));
        long perElement = isSparse() ? Layer.HEAP_BYTES_PER_ENTRY : Double.BYTES;
        return Layer.HEAP_BYTES_WHEN_EMPTY * chunks + perElement * count();
    }

    @Override
    Chunk chunk(int index) {
        int from = index * Chunk.LENGTH;
        int length = Chunk.lengthOf(layout, index);
        if (indices == null) {
            return Chunk.decode(layout.type(), values, from, length);
        }
        Chunk chunk = Chunk.zeros(layout.type(), length);
        for (int i = countBefore(from); i < count() && indexAt(i) < from + length; i++) {
            chunk.set(indexAt(i) - from, values, i);
        }
        return chunk;
    }

    private static void checkIndices(ElementRun indices, int valueCount, int length) {
        if (indices.count() != valueCount) {
            throw new MalformedException(
                    "a sparse vector has " + indices.count() + " indices and " + valueCount + " values");
        }
        long previous = -1;
        for (int i = 0; i < valueCount; i++) {
            long index = indices.longAt(i);
            if (index <= previous || index >= length) {
                throw new MalformedException("a sparse vector's indices must rise and stay below " + length);
            }
            previous = index;
        }
    }
}
