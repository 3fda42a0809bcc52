package io.muster.objects.compat;

import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.Layer;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.SumForecast;
import io.muster.protocol.Layout;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an entry before version 5 merges into one value. It reserves eight bytes for every element. Nothing here may change.
 *
 * @param magnitude for a sum of integers, the sum of the operands' magnitudes
 */
record OldTotal(OldSums era, Merge merge, long magnitude, List<OldTerm> terms) implements Addend {
    private static final long BYTES_PER_SECOND_LAYER = Layer.bytesOf(1, Chunk.LENGTH, true);

    @Override
    public Layout layout() {
        return terms.get(0).layout;
    }

    @Override
    public Addend mergedBy(Merge other) {
        return new OldTotal(era, other, magnitude, terms);
    }

    @Override
    public long bytesToOpen(@Nullable Object stored) {
        return layerBytes() - (stored == null ? 0 : StoredValues.weight(stored));
    }

    @Override
    public OldAccumulator open(Object stored) {
        return OldAccumulator.open(stored);
    }

    @Override
    public long roomToStart() {
        if (!isFloatingSum() || loneOperand() != null) {
            return 0;
        }
        return switch (era) {
            case VERSION_3 -> layerBytes() + lowerLayerBytes();
            case ROUNDS_OF_VERSION_2 -> layerBytes();
            case VERSION_1, KEYS_OF_VERSION_2 -> Footprint.atMost(layerBytes());
        };
    }

    @Override
    public long roomToMerge(Accumulator opened) {
        OldAccumulator sum = open(opened);
        if (!isFloatingSum()) {
            return 0;
        } else if (era == OldSums.VERSION_3) {
            return Math.min(sumOf(sum::secondLayerBytes), wholeSecondLayer()) + lowerLayerBytes();
        }
        // A merge was taken to add one layer at most.
        boolean anyDense = era != OldSums.ROUNDS_OF_VERSION_2 && !terms.stream().allMatch(OldTotal::isSparse);
        return Math.max(
                anyDense ? layerBytes() : 0, Footprint.atMost(Math.min(sumOf(sum::nextLayerBytes), layerBytes())));
    }

    @Override
    public void checkOverflow(@Nullable Accumulator opened, Object key, boolean asOne) {
        if (opened == null || merge != Merge.SUM || layout().type().isFloating()) {
            return;
        }
        OldOperand lone = loneOperand();
        if (lone == null) {
            if (open(opened).hasRoomFor(magnitude)) {
                return;
            } else if (!asOne) {
                throw Addend.overflowInSomeOrder(key);
            }
            lone = OldOperand.read(CommonResults.valueOf(toAccumulator().encodeResult()));
        }
        int place = open(opened).firstOverflow(lone);
        if (place >= 0) {
            throw Addend.overflowAt(place, layout(), key);
        }
    }

    @Override
    public Accumulator toAccumulator() {
        return mergeTerms(OldAccumulator.of(terms.get(0)), 1);
    }

    @Override
    public void mergeInto(Accumulator opened) {
        if (era == OldSums.VERSION_1 && isFloatingSum()) {
            open(opened).addRounding((OldOperand) terms.get(0));
        } else {
            mergeTerms(open(opened), 0);
        }
    }

    @Override
    public SumForecast forecast() {
        long[] counted = {0};
        return (addend, stored) -> {
            OldTotal next = (OldTotal) addend;
            if (!next.isFloatingSum()) {
                return 0;
            }
            long wanted = stored != null && next.bytesToOpen(stored) <= 0
                    ? next.sumOf(open(stored)::secondLayerBytes)
                    : next.sumOf(term -> isSparse(term)
                            ? BYTES_PER_SECOND_LAYER * ((OldOperand) term).count()
                            : next.wholeSecondLayer());
            long second = Math.max(0, Math.min(wanted, next.wholeSecondLayer() - counted[0]));
            counted[0] += second;
            return second + next.lowerLayerBytes();
        };
    }

    private OldAccumulator mergeTerms(OldAccumulator sum, int first) {
        for (OldTerm term : terms.subList(first, terms.size())) {
            sum.merge(merge, term, Math.min(magnitude, term.magnitude()));
        }
        return sum;
    }

    private boolean isFloatingSum() {
        return merge == Merge.SUM && layout().type().isFloating();
    }

    private long layerBytes() {
        return (long) Double.BYTES * layout().length();
    }

    private long wholeSecondLayer() {
        return Layer.bytesOf(Chunk.countOf(layout().length()), layout().length(), true);
    }

    private long lowerLayerBytes() {
        return sumOf(OldTerm::layerBytes);
    }

    private long sumOf(ToLongFunction<OldTerm> measure) {
        return terms.stream().mapToLong(measure).sum();
    }

    private @Nullable OldOperand loneOperand() {
        return terms.size() == 1 && terms.get(0) instanceof OldOperand operand ? operand : null;
    }

    private static boolean isSparse(OldTerm term) {
        return term instanceof OldOperand operand && operand.isSparse();
    }
}
