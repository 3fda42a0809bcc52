package io.muster.objects.compat;

import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.FloatingChunk;
import io.muster.objects.vectors.IntegerChunk;
import io.muster.objects.vectors.Layer;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Workbench;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A number, an array or a sparse vector as it lies in a call before version 5. */
final class OldOperand extends OldTerm {
    private static final int NOT_YET = -1;

    /** The code of the last type of element that there was. */
    private static final int LAST_TYPE = 4;

    /** The elements that are given. */
    private final ElementRun values;

    /** Where they belong in the dense form; null unless it is sparse. */
    private final @Nullable ElementRun indices;

    private long magnitude = NOT_YET;

    private OldOperand(Layout layout, ElementRun values, @Nullable ElementRun indices) {
        super(layout);
        this.values = values;
        this.indices = indices;
    }

    static OldOperand read(ByteReader in) {
        int tag = in.u8();
        if (!Layout.describes(tag) || tag == Values.PACKED) {
            throw Addend.cannotMerge(tag);
        } else if (tag == Values.ARRAY) {
            in.duplicate().upTo(LAST_TYPE);
        }
        Layout layout = Layout.read(in, tag);
        if (!Layout.isSparse(tag)) {
            ElementRun values = tag == Values.LONG ? ElementRun.of(in.signed()) : ElementRun.read(in, layout);
            return new OldOperand(layout, values, null);
        }
        ElementRun indices = ElementRun.read(in, Layout.read(in, Values.LONGS));
        ElementRun values = ElementRun.read(in, Layout.read(in, layout.tag()));
        checkIndices(indices, values.count(), layout.length());
        return new OldOperand(layout, values, indices);
    }

    boolean isSparse() {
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
        return Layer.bytesOf(Math.min(count(), Chunk.countOf(layout.length())), count(), !isSparse());
    }

    @Override
    boolean reaches(int index) {
        return indices == null || chunkOf(countBefore(index * Chunk.LENGTH)) == index;
    }

    @Override
    void mergeInto(Chunk chunk, int index, @Nullable Merge merge) {
        int length = Chunk.lengthOf(layout.length(), index);
        int first = countBefore(index * Chunk.LENGTH);
        int[] places = new int[countBefore(index * Chunk.LENGTH + length) - first];
        Arrays.setAll(places, i -> indexAt(first + i) % Chunk.LENGTH);
        if (!(chunk instanceof FloatingChunk sum)) {
            long[] integers = new long[length];
            for (int i = 0; i < places.length; i++) {
                integers[places[i]] = values.longAt(first + i);
            }
            ((IntegerChunk) chunk).merge(merge, integers);
        } else if (isSparse() && merge == Merge.SUM) {
            sum.addZeros(places, 0, places.length, Workbench.ofThread());
            for (int i = 0; i < places.length; i++) {
                sum.add(0, places[i], values.doubleAt(first + i));
            }
        } else {
            double[] doubles = new double[length];
            for (int i = 0; i < places.length; i++) {
                doubles[places[i]] = values.doubleAt(first + i);
            }
            sum.merge(merge, 0, doubles, Workbench.ofThread());
        }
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
