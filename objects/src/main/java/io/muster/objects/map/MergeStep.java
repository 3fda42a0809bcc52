package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Invocation;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.Layout;
import io.muster.protocol.Status;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The merge into one key of a map. It is first checked, which may refuse it and changes nothing, and then made. */
final class MergeStep {
    private final Key key;
    private final Addend addend;
    private final @Nullable Object old;
    private final boolean isDropped;

    /** The old value itself if the merge is to be made in place, and otherwise a copy. */
    private @Nullable Accumulator accumulator;

    /** The key's new value, unless the merge is to be made in place. */
    private @Nullable Object merged;

    private MergeStep(Merges.Part part, Entries map, LogRules rules) {
        key = part.key();
        addend = part.addend();
        old = map.get(key);
        isDropped = rules.dropsExtremesOfZeros() && old instanceof long[] && addend.isExtremeOfZeros();
    }

    /** Merges into every key or none. */
    static void applyAll(Merges merges, Entries map, Invocation call) {
        List<MergeStep> steps = stepsOf(merges, map, call.rules());
        MergeGrowth growth = new MergeGrowth(call.rules());
        growth.addRoom(Merges.roomForOldValues(steps.size()));
        long largestNew = 0;
        for (MergeStep step : steps) {
            largestNew = Math.max(largestNew, step.addRoomToOpen(growth) ? step.addend.resultBytes() : 0);
        }
        // Checking may unpack a value, so the room for that comes first.
        growth.reserve(call);
        call.requireRoomToSend(largestNew);
        for (MergeStep step : steps) {
            growth.addRoom(step.check(call.isStaged()));
            growth.addWeight(step.key, step.old, step.mergedWeight());
        }
        growth.reserve(call);
        growth.admit(map, steps.size(), call);
        for (MergeStep step : steps) {
            step.make(map);
        }
    }

    /** A step holds its key's old value and a copy, so those of many keys are made anew for each pass. */
    private static List<MergeStep> stepsOf(Merges merges, Entries map, LogRules rules) {
        List<Merges.Part> parts = merges.parts();
        if (parts.size() == 1) {
            return List.of(new MergeStep(parts.get(0), map, rules));
        }
        return new AbstractList<>() {
            @Override
            public MergeStep get(int index) {
                return new MergeStep(parts.get(index), map, rules);
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
    }

    private boolean addRoomToOpen(MergeGrowth growth) {
        return (old == null || addend.layout().equals(StoredValues.layoutOf(old)))
                && growth.addRoom(key, old, addend.bytesToOpen(old));
    }

    /** Returns the rest of the room that it needs. Tasks' writes take effect together, so only their total must fit. */
    private long check(boolean isStaged) {
        if (old == null) {
            addend.checkOverflow(null, key, isStaged);
            return addend.roomToStart();
        }
        String mismatch = mismatch(key, addend.layout(), old);
        if (mismatch != null) {
            throw new Refusal(Status.BAD_ARGUMENT, mismatch);
        }
        Accumulator sum = accumulatorOf(old);
        addend.checkOverflow(sum, key, isStaged);
        return addend.roomToMerge(sum);
    }

    /** Only a short value is merged before its room has been granted. */
    private long mergedWeight() {
        Layout layout = addend.layout();
        return StoredValues.isShort(layout) ? StoredValues.weight(merged()) : MergeGrowth.denseBytes(layout.length());
    }

    private void make(Entries map) {
        if (old instanceof Accumulator inPlace && accumulatorOf(old) == inPlace) {
            map.change(key, inPlace, () -> addend.mergeInto(inPlace));
        } else {
            map.replace(key, old, merged());
        }
    }

    private Object merged() {
        if (merged == null) {
            Accumulator result = old == null ? addend.toAccumulator() : accumulatorOf(old);
            if (old != null && !isDropped) {
                addend.mergeInto(result);
            }
            merged = StoredValues.of(result);
        }
        return merged;
    }

    private Accumulator accumulatorOf(Object held) {
        if (accumulator == null) {
            accumulator = addend.open(held);
        }
        return accumulator;
    }

    /** Why such a value cannot be merged into the one that is held, or null. */
    static @Nullable String mismatch(Key key, Layout given, Object held) {
        Layout layout = StoredValues.layoutOf(held);
        if (given.equals(layout)) {
            return null;
        }
        String kind = layout == null ? ValueKinds.nameOf(StoredValues.tagOf(held)) : layout.toString();
        return "cannot merge " + given + " into key '" + key + "', which holds " + kind;
    }
}
