package io.muster.objects.vectors;

import org.jspecify.annotations.Nullable;

/** What a run of totals may add to one accumulator. Its second layer is counted only once. */
public final class SumForecast {
    private static final long BYTES_PER_SECOND_LAYER = (long) Double.BYTES * Chunk.LENGTH + Layer.HEAP_BYTES_WHEN_EMPTY;

    private long secondLayerBytes;

    /** As {@link Total#roomToMergeInto}. The accumulator is null if it is yet to be made. */
    public long roomToMerge(Total total, @Nullable Accumulator held) {
        if (!total.isFloatingSum()) {
            return 0;
        }
        long whole = total.layerBytes() + (long) Layer.HEAP_BYTES_WHEN_EMPTY * Chunk.countOf(total.layout());
        long second = 0;
        long lower = 0;
        for (Term term : total.terms()) {
            second += held != null
                    ? held.secondLayerBytes(term)
                    : term instanceof Operand given && given.isSparse()
                            ? BYTES_PER_SECOND_LAYER * given.count()
                            : whole;
            lower += term.layerBytes();
        }
        second = Math.max(0, Math.min(second, whole - secondLayerBytes));
        secondLayerBytes += second;
        return second + lower;
    }
}
