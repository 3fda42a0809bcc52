package io.muster.objects.compat;

import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Operand;
import io.muster.objects.vectors.Sums;
import io.muster.objects.vectors.Term;
import io.muster.objects.vectors.Total;

/** Floating sums before version 3, which took a merge to add one layer at most. Nothing here may change. */
enum OldSums implements Sums {
    /** Version 1 rounded after each term. */
    ROUNDED {
        @Override
        public void merge(Total total, Accumulator into) {
            if (total.isFloatingSum()) {
                into.addRounding((Operand) total.terms().get(0));
            } else {
                total.mergeInto(into);
            }
        }
    },
    EXACT;

    @Override
    public long roomToStart(Total total) {
        return total.roomToStart() == 0 ? 0 : total.layerBytes();
    }

    @Override
    public long roomToStartKey(Total total) {
        return Footprint.atMost(roomToStart(total));
    }

    @Override
    public long roomToMerge(Total total, Accumulator into) {
        if (!total.isFloatingSum()) {
            return 0;
        }
        long growth = total.terms().stream().mapToLong(into::nextLayerBytes).sum();
        return Footprint.atMost(Math.min(growth, total.layerBytes()));
    }

    @Override
    public long roomToMergeKey(Total total, Accumulator into) {
        boolean anyDense = total.isFloatingSum() && !total.terms().stream().allMatch(OldSums::isSparse);
        return Math.max(anyDense ? total.layerBytes() : 0, roomToMerge(total, into));
    }

    private static boolean isSparse(Term term) {
        return term instanceof Operand operand && operand.isSparse();
    }
}
