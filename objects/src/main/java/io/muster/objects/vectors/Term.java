package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedArray;
import io.muster.protocol.Packer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One packed block, and how it is merged into what came before it. Immutable.
 *
 * @param merge null if nothing came before it
 * @param layer 0, unless it holds a floating sum's rounding errors or {@link FloatingChunk#EXCESS}
 * @param count how many elements are given
 * @param size their bytes
 */
record Term(@Nullable Merge merge, int layer, PackedArray array, int index, int count, int size, boolean isDense) {
    /** Follows a block's last term. */
    static final int END = 0xFF;

    private static final int FIRST = 0xFE;
    static final int HEAP_BYTES_WHEN_EMPTY = 192;

    /** Of an array that is one block. A writer that had to grow would leave the term with more bytes than it is charged. */
    private static final int MOST_HEADER_BYTES = 16;

    /** Stands for an empty block of any type and length. */
    private static final PackedArray ZEROS = alone(Layout.of(ElementType.INT64, Pages.LENGTH), 1, Packer::addEmpty);

    static Term of(@Nullable Merge merge, int layer, PackedArray array, int index) {
        Block block = array.block(index, new Block());
        return block.isEmpty()
                ? new Term(merge, layer, ZEROS, 0, 0, 1, false)
                : new Term(merge, layer, array, index, block.count(), block.size(), block.isDense());
    }

    static Term zeros(@Nullable Merge merge) {
        return new Term(merge, 0, ZEROS, 0, 0, 1, false);
    }

    /** The first of some integers, at rising places in a block of this length, with nothing before them. */
    static Term ofIntegers(ElementType type, int length, int[] places, long[] values, int count) {
        return packedBy(type, length, packer -> packer.addSparse(places, values, 0, count));
    }

    /** The one block that the action packs, with nothing before it. */
    static Term packedBy(ElementType type, int length, Consumer<Packer> block) {
        return of(null, 0, alone(layoutOf(type, length), 0, block), 0);
    }

    /** The most that so many elements of a block of this length take when they are packed. */
    static int mostBytes(long count, int width, int length) {
        return 2 * count > length
                ? 1 + width * length
                : (int) (3 + width * count + Math.min(2 * count, length / 8 + 1));
    }

    /** Writes what comes before a term's array. */
    static ByteWriter begin(ByteWriter out, @Nullable Merge merge, int layer) {
        return out.u8(merge == null ? FIRST : merge.code).u8(layer);
    }

    /** Reads the terms of one block of a sum up to {@link #END}, where they lie. */
    static List<Term> readAll(ByteReader in, ElementType type, int length) {
        List<Term> terms = new ArrayList<>(2);
        for (int code = in.u8(); code != END; code = in.u8()) {
            Term term = of(code == FIRST ? null : Merge.of(code), in.u8(), PackedArray.read(in), type, length);
            terms.add(term);
        }
        return terms;
    }

    private static Term of(@Nullable Merge merge, int layer, PackedArray array, ElementType type, int length) {
        boolean isFloating = type.isFloating();
        Layout given = array.layout();
        boolean fits = given.length() == length && given.type().isFloating() == isFloating;
        if (given.blockCount() != 1
                || (!fits && array.given() > 0)
                || (layer > 0 && (merge != Merge.SUM || !isFloating))) {
            throw new MalformedException(given + " cannot be a term of " + length + " elements of " + type);
        }
        return of(merge, layer, array, 0);
    }

    Block block() {
        return array.block(index, new Block());
    }

    /** As it is merged when the sum that it begins is. */
    Term mergedBy(@Nullable Merge outer) {
        return (merge != null || outer == null) ? this : new Term(outer, layer, array, index, count, size, isDense);
    }

    /** The same in bytes of its own. */
    Term copy() {
        return count == 0 ? this : of(merge, layer, alone(layout(), size, packer -> packer.add(block())), 0);
    }

    void writeTo(ByteWriter out) {
        new Packer(begin(out, merge, layer), layout()).add(block());
    }

    /** The heap that a copy takes. */
    int weight() {
        return HEAP_BYTES_WHEN_EMPTY + size;
    }

    /** The heap that a floating sum's lower layers may gain by it, since each of its numbers can end in one. */
    int lowerLayerBytes() {
        if (count == 0) {
            return layer == 0 ? 0 : Layer.bytesOf(1, 0, false);
        } else if (merge != Merge.SUM || !array.layout().type().isFloating()) {
            return 0;
        }
        int chunks = Math.min(count, Pages.countFor(array.layout().lengthOfBlock(index)));
        return Layer.bytesOf(chunks, count, isDense);
    }

    private Layout layout() {
        return layoutOf(array.layout().type(), array.layout().lengthOfBlock(index));
    }

    /** Of an array that is one packed block, however short. */
    static Layout layoutOf(ElementType type, int length) {
        Layout alone = Layout.of(type, length);
        return alone.isPacked() ? alone : alone.inBlocksOf(Pages.LENGTH);
    }

    private static PackedArray alone(Layout layout, int size, Consumer<Packer> block) {
        ByteWriter out = new ByteWriter(MOST_HEADER_BYTES + size);
        block.accept(new Packer(out, layout));
        return PackedArray.read(new ByteReader(out.array(), 0, out.size()));
    }
}
