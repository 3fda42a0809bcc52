package io.muster.protocol;

import java.util.function.Consumer;

/**
 * Writes a number or an array in its one canonical form. It is given each of the layout's blocks once, in order. Not
 * thread-safe.
 */
public final class Packer {
    private final ByteWriter out;
    private final Layout layout;
    private final ElementType type;
    private final boolean inBlocks;

    /** Writes a dense block's elements, or leaves a gap for them. */
    private final Consumer<Elements> dense;

    private final Nonzeros nonzeros = new Nonzeros();
    private int nextBlock;

    /** Writes what comes before the blocks. */
    public Packer(ByteWriter out, Layout layout) {
        this(out, layout, elements -> elements.writeTo(out));
    }

    Packer(ByteWriter out, Layout layout, Consumer<Elements> dense) {
        this.out = out;
        this.layout = layout;
        this.dense = dense;
        type = layout.type();
        inBlocks = layout.isPacked();
        if (inBlocks) {
            layout.writeTypeAndShape(out.u8(Values.PACKED));
        } else if (layout.length() == 0 && type == ElementType.INT64) {
            layout.writeTo(out).u8(1); // There is no block to write the width.
        } else {
            layout.writeTo(out);
        }
    }

    /**
     * Packs the next block from an array of the type's own, from a {@code long[]} whose integers fit the type, or from
     * a {@code double[]}, which is rounded to it.
     */
    public void add(Object array, int from) {
        int length = layout.lengthOfBlock(nextBlock++);
        Object usual = ElementCasts.toUsual(type, array, from, length);
        int first = usual == array ? from : 0;
        if (!inBlocks) {
            writeWhole(usual, first, length);
            return;
        }
        nonzeros.survey(usual, first, length, length / 2 + 1);
        int header = writeHeader(length);
        if (BlockHeader.form(header) == BlockHeader.BITMAP && (usual instanceof long[] || usual instanceof int[])) {
            nonzeros.writeWithBitmap(
                    usual,
                    first,
                    length,
                    BlockHeader.width(header),
                    out.u8(nonzeros.count).u8(nonzeros.count >> 8));
        } else if (BlockHeader.form(header) != BlockHeader.DENSE) {
            nonzeros.gather(usual, first, length);
            writeSparse(header, length);
        } else if (usual == array) {
            dense.accept(new Elements(array, from, length, BlockHeader.width(header)));
        } else {
            new Elements(usual, 0, length, BlockHeader.width(header)).writeTo(out);
        }
    }

    /** Copies the next block from an array of the same layout. It is canonical if it was there. */
    public void add(Block block) {
        if (inBlocks) {
            nextBlock++;
            block.writeTo(out);
        } else {
            Object whole = type.newArray(layout.length());
            block.unpackOverZeros(whole, 0);
            add(whole, 0);
        }
    }

    public void addEmpty() {
        if (inBlocks) {
            nextBlock++;
            out.u8(BlockHeader.EMPTY);
        } else {
            add(type.newArray(layout.length()), 0);
        }
    }

    /**
     * Packs the next block from some of its elements, which are the {@code count} from {@code from} on in both arrays.
     *
     * @param places rising, and counted from the start of the block or of the whole array
     * @param values of a class that {@link #add(Object, int)} takes
     */
    public void addSparse(int[] places, Object values, int from, int count) {
        int length = layout.lengthOfBlock(nextBlock++);
        Object usual = ElementCasts.toUsual(type, values, from, count);
        int first = usual == values ? from : 0;
        nonzeros.survey(usual, first, count, count);
        nonzeros.gather(usual, first, count);
        int mask = layout.blockLength() - 1;
        for (int i = 0; i < nonzeros.count; i++) {
            nonzeros.places[i] = places[from + nonzeros.places[i]] & mask;
        }
        if (!inBlocks) {
            writeWhole(scattered(length), 0, length);
            return;
        }
        int header = writeHeader(length);
        if (BlockHeader.form(header) == BlockHeader.DENSE) {
            PackedLongs.pack(out, scattered(length), BlockHeader.width(header));
        } else {
            writeSparse(header, length);
        }
    }

    /** Packs every block. */
    void addAll(Object array) {
        while (nextBlock < layout.blockCount()) {
            add(array, nextBlock * layout.blockLength());
        }
    }

    /** Packs every block from rising indices and their values. */
    void addAllSparse(int[] indices, Object values) {
        for (int end = 0; nextBlock < layout.blockCount(); ) {
            int from = end;
            int limit = (nextBlock + 1) * layout.blockLength();
            while (end < indices.length && indices[end] < limit) {
                end++;
            }
            addSparse(indices, values, from, end - from);
        }
    }

    private int writeHeader(int length) {
        int form = BlockHeader.formFor(nonzeros.count, length);
        int header = form == BlockHeader.EMPTY ? form : form | BlockHeader.widthAndSignFor(nonzeros.zigzagBits, type);
        out.u8(header);
        return header;
    }

    private void writeSparse(int header, int length) {
        int count = nonzeros.count;
        if (count == 0) {
            return;
        }
        out.u8(count).u8(count >> 8);
        if (BlockHeader.form(header) == BlockHeader.BITMAP) {
            Places.writeBitmap(out, nonzeros.places, count, length);
        } else {
            Places.writeList(out, nonzeros.places, count);
        }
        PackedLongs.pack(out, nonzeros.values, 0, count, BlockHeader.width(header));
    }

    private long[] scattered(int length) {
        long[] all = new long[length];
        for (int i = 0; i < nonzeros.count; i++) {
            all[nonzeros.places[i]] = nonzeros.values[i];
        }
        return all;
    }

    /** Writes a lone number or a short array. Floats may be given as their bits. */
    private void writeWhole(Object array, int from, int length) {
        if (type != ElementType.INT64) {
            new Elements(array, from, length, type.width()).writeTo(out);
        } else if (layout.isScalar()) {
            out.signed(((long[]) array)[from]);
        } else {
            nonzeros.survey(array, from, length, length);
            int width = PackedLongs.widthFor(nonzeros.zigzagBits);
            PackedLongs.pack(out.u8(width), (long[]) array, from, length, width);
        }
    }
}
