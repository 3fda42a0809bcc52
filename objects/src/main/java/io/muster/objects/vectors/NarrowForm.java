package io.muster.objects.vectors;

import io.muster.objects.values.CommonResults;
import io.muster.protocol.Block;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.PackedArray;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A packed block gives all its integers the width of the largest, so a sum can be eight times as long as its terms. This
 * holds such a result as a term for each width, in which every integer takes only its own.
 */
public final class NarrowForm {
    private static final int[] WIDTHS = {1, 2, 4, 8};

    private NarrowForm() {}

    /** A sum with the value of this result, or null unless that saves a quarter. It depends on the bytes alone. */
    public static @Nullable Accumulator of(byte[] result) {
        if (result[0] != Status.OK.code() || result[1] != Values.PACKED) {
            return null;
        }
        PackedArray array = PackedArray.read(CommonResults.valueOf(result));
        Layout layout = array.layout();
        Block block = new Block();
        boolean[] splits = new boolean[layout.blockCount()];
        long bytes = PackedAccumulator.frameBytes(layout);
        for (int index = 0; index < splits.length; index++) {
            int whole = array.block(index, block).size();
            int split = layout.type().isFloating() || block.width() <= 1 ? whole : bytesIfSplit(block);
            splits[index] = split < whole;
            bytes += Math.min(split, whole);
        }
        if (bytes > result.length / 4 * 3L) {
            return null;
        }
        PackedAccumulator sum = new PackedAccumulator(layout, Pages.FRESH);
        int[] scratch = new int[Math.min(array.given(), layout.blockLength())];
        try (Workbench bench = Workbench.ofThread()) {
            for (int index = 0; index < splits.length; index++) {
                if (!array.block(index, block).isEmpty()) {
                    List<Term> terms = splits[index]
                            ? split(block, layout.type(), scratch, bench)
                            : List.of(Term.of(null, 0, array, index));
                    sum.merge(index, terms, block.bound(), bench);
                }
            }
        }
        return sum;
    }

    private static int bytesIfSplit(Block block) {
        long[] values = block.longs();
        boolean isSigned = hasNegative(values, block.count());
        int[] countByWidth = new int[Long.BYTES + 1];
        for (int i = 0; i < block.count(); i++) {
            countByWidth[widthOf(values[i], isSigned)]++;
        }
        int bytes = 0;
        for (int width : WIDTHS) {
            int count = countByWidth[width];
            bytes += count == 0 ? 0 : Term.HEAP_BYTES_WHEN_EMPTY + Term.mostBytes(count, width, block.length());
        }
        return bytes;
    }

    private static List<Term> split(Block block, ElementType type, int[] somePlaces, Workbench bench) {
        long[] values = block.longs();
        int[] places = block.places();
        boolean isSigned = hasNegative(values, block.count());
        long[] someValues = bench.longs(block.count());
        List<Term> terms = new ArrayList<>();
        for (int width : WIDTHS) {
            int count = 0;
            for (int i = 0; i < block.count(); i++) {
                if (widthOf(values[i], isSigned) == width) {
                    somePlaces[count] = places[i];
                    someValues[count++] = values[i];
                }
            }
            if (count > 0) {
                Term term = Term.ofIntegers(type, block.length(), somePlaces, someValues, count);
                terms.add(term.mergedBy(terms.isEmpty() ? null : Merge.SUM));
            }
        }
        return terms;
    }

    private static boolean hasNegative(long[] values, int count) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= values[i];
        }
        return bits < 0;
    }

    private static int widthOf(long value, boolean isSigned) {
        long bits = isSigned ? (value << 1) ^ (value >> 63) : value;
        return bits == 0 ? 0 : bits >>> 8 == 0 ? 1 : bits >>> 16 == 0 ? 2 : bits >>> 32 == 0 ? 4 : 8;
    }
}
