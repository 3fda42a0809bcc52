package io.muster.objects.vectors;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import java.util.Arrays;
import java.util.List;

/** A floating sum of a few elements, as a map keeps it between merges: all its layers in one array. */
public final class ShortSum {
    /** Begins a saved one, where a value would have its tag. */
    static final int TAG = 0x7C;

    final Layout layout;

    /** Two layers or more, one after another, and then any excess. */
    final double[] cells;

    final boolean hasExcess;

    ShortSum(Layout layout, double[] cells, boolean hasExcess) {
        this.layout = layout;
        this.cells = cells;
        this.hasExcess = hasExcess;
    }

    /** From a chunk that is not plain. */
    static ShortSum of(Layout layout, FloatingChunk sum) {
        int length = layout.length();
        int depth = sum.depth();
        boolean hasExcess = sum.has(FloatingChunk.EXCESS);
        double[] cells = new double[length * (depth + (hasExcess ? 1 : 0))];
        for (int layer = 0; layer * length < cells.length; layer++) {
            double[] elements = sum.layer(layer == depth ? FloatingChunk.EXCESS : layer);
            System.arraycopy(elements, 0, cells, layer * length, length);
        }
        return new ShortSum(layout, cells, hasExcess);
    }

    /** Reads what {@link #save} wrote, which is all of the reader's bytes. */
    static ShortSum restore(ByteReader in) {
        Layout layout = PackedAccumulator.readHead(in);
        boolean hasExcess = in.bool();
        double[] cells = new double[in.remaining() / Double.BYTES];
        Arrays.setAll(cells, cell -> Double.longBitsToDouble(in.i64()));
        return new ShortSum(layout, cells, hasExcess);
    }

    void save(ByteWriter out) {
        layout.writeTo(out.u8(TAG)).bool(hasExcess);
        for (double cell : cells) {
            out.i64(Double.doubleToLongBits(cell));
        }
    }

    public Layout layout() {
        return layout;
    }

    /** A copy, to merge into or read. */
    public Chunk toChunk() {
        int length = layout.length();
        FloatingChunk chunk = new FloatingChunk(layout.type(), length, Pages.FRESH);
        for (int at = 0; at < cells.length; at += length) {
            int layer = hasExcess && at + length == cells.length ? FloatingChunk.EXCESS : at / length;
            chunk.merge(
                    at == 0 ? null : Merge.SUM,
                    layer,
                    Arrays.copyOfRange(cells, at, at + length),
                    Workbench.ofThread());
        }
        return chunk;
    }

    PackedAccumulator toAccumulator() {
        return PackedAccumulator.of(layout, block -> List.of(toChunk()));
    }

    /** Writes the value that a read gives. */
    public void writeRounded(ByteWriter out) {
        int length = layout.length();
        boolean hasTwoLayers = layout.type() == ElementType.FLOAT64 && !hasExcess;
        for (int cell = 2 * length; cell < cells.length; cell++) {
            hasTwoLayers &= cells[cell] == 0;
        }
        if (!hasTwoLayers) {
            byte[] result = toAccumulator().encodeResult();
            out.raw(result, 1, result.length - 1);
            return;
        }
        layout.writeTo(out);
        for (int i = 0; i < length; i++) {
            out.i64(Double.doubleToLongBits(Rounding.addKeepingSign(cells[i], cells[length + i])));
        }
    }

    public ShortSum copy() {
        return new ShortSum(layout, cells.clone(), hasExcess);
    }

    /** The heap that it takes. */
    public long bytes() {
        return 40 + (long) Double.BYTES * cells.length;
    }
}
