package io.muster.objects.vectors;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;

/** A floating sum of a few elements, as a map keeps it between merges: all its layers in one array. */
public final class ShortSum {
    /** Smaller numbers can be added 2^59 times before they come near to overflow. */
    private static final double LEAST_LARGE = 0x1p961;

    final Layout layout;

    /** Two layers or more, one after another, and then any excess. */
    final double[] cells;

    final boolean hasExcess;

    ShortSum(Layout layout, double[] cells, boolean hasExcess) {
        this.layout = layout;
        this.cells = cells;
        this.hasExcess = hasExcess;
    }

    /** From an accumulator that has one chunk, and is not plain. */
    public static ShortSum of(Accumulator sum) {
        return new ShortSum(
                sum.layout(), sum.onlyChunk().toCells(), sum.onlyChunk().hasExcess());
    }

    static boolean isOrdinary(double value) {
        return Math.abs(value) < LEAST_LARGE;
    }

    public Layout layout() {
        return layout;
    }

    /** A copy, to merge into or read. */
    public Accumulator toAccumulator() {
        return Accumulator.of(layout, FloatingChunk.ofCells(cells, layout.length(), hasExcess));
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
