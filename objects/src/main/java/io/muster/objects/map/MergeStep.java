package io.muster.objects.map;

import io.muster.objects.core.Invocation;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.Sums;
import io.muster.objects.vectors.Total;
import io.muster.protocol.Layout;
import io.muster.protocol.Status;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The merge into one key of a map. It is first checked, which may refuse it and changes nothing, and then made. */
final class MergeStep {
    private final Key key;
    private final Total total;
    private final Sums sums;
    private final @Nullable Object old;

    /** The old value itself if the merge is to be made in place, and otherwise a copy. */
    private @Nullable Accumulator accumulator;

    /** The key's new value, unless the merge is to be made in place. */
    private @Nullable Object merged;

    private MergeStep(Merges.Part part, Entries map, Sums sums) {
        this.sums = sums;
        key = part.key();
        total = part.total();
        old = map.get(key);
    }

    /** Merges into every key or none. */
    static void applyAll(Merges merges, Entries map, Invocation call) {
        List<MergeStep> steps = stepsOf(merges, map, call.rules().sums());
        MergeGrowth growth = new MergeGrowth(call.rules());
        growth.addRoom(Merges.roomForOldValues(steps.size()));
        long largestNew = 0;
        for (MergeStep step : steps) {
            largestNew = Math.max(largestNew, step.addRoomForDenseForm(growth) ? step.total.resultBytes() : 0);
        }
        // Checking may unpack a value, so the room for that comes first.
        growth.reserve(call);
        call.requireRoomToSend(largestNew);
        for (MergeStep step : steps) {
            growth.addRoom(step.check());
            growth.addWeight(step.key, step.old, step.mergedWeight());
        }
        growth.reserve(call);
        growth.admit(map, steps.size(), call);
        for (MergeStep step : steps) {
            step.make(map);
        }
    }

    /** A step holds its key's old value and a copy, so those of many keys are made anew for each pass. */
    private static List<MergeStep> stepsOf(Merges merges, Entries map, Sums sums) {
        List<Merges.Part> parts = merges.parts();
        if (parts.size() == 1) {
            return List.of(new MergeStep(parts.get(0), map, sums));
        }
        return new AbstractList<>() {
            @Override
            public MergeStep get(int index) {
                return new MergeStep(parts.get(index), map, sums);
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
    }

    /** By weight, since a vector of 64-bit elements may be an accumulator on one replica and encoded on another. */
    private boolean addRoomForDenseForm(MergeGrowth growth) {
        return (old == null || total.layout().equals(StoredValues.layoutOf(old)))
                && growth.addRoom(
                        key, old, MergeGrowth.denseBytes(total.layout().length()));
    }

    /** Returns the room that an exact sum needs beyond its dense form. */
    private long check() {
        if (old == null) {
            return sums.roomToStartKey(total);
        }
        checkLayout(old);
        Accumulator sum = accumulatorOf(old);
        total.checkOverflow(sum, key);
        return sums.roomToMergeKey(total, sum);
    }

    /** Only a short value is merged before its room has been granted. */
    private long mergedWeight() {
        Layout layout = total.layout();
        return layout.length() > StoredValues.LONGEST_SHORT_ARRAY
                ? MergeGrowth.denseBytes(layout.length())
                : StoredValues.weight(merged());
    }

    private void make(Entries map) {
        if (old instanceof Accumulator inPlace) {
            map.change(key, inPlace, () -> sums.merge(total, inPlace));
        } else {
            map.replace(key, old, merged());
        }
    }

    private Object merged() {
        if (merged == null) {
            Accumulator result = old == null ? total.toAccumulator() : accumulatorOf(old);
            if (old != null) {
                sums.merge(total, result);
            }
            merged = StoredValues.of(result);
        }
        return merged;
    }

    private Accumulator accumulatorOf(Object held) {
        if (accumulator == null) {
            accumulator = StoredValues.toAccumulator(held);
        }
        return accumulator;
    }

    private void checkLayout(Object held) {
        Layout layout = StoredValues.layoutOf(held);
        if (!total.layout().equals(layout)) {
            String kind = layout == null ? ValueKinds.nameOf(StoredValues.tagOf(held)) : layout.toString();
            throw new Refusal(
                    Status.BAD_ARGUMENT,
                    "cannot merge " + total.layout() + " into key '" + key + "', which holds " + kind);
        }
    }
}
