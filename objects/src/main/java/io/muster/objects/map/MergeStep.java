package io.muster.objects.map;

import io.muster.objects.core.Invocation;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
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
    private final @Nullable Object old;

    /** The old value itself if the merge is to be made in place, and otherwise a copy. */
    private @Nullable Accumulator accumulator;

    /** The key's new value, unless the merge is to be made in place. */
    private @Nullable Object merged;

    private MergeStep(Merges.Part part, Entries map) {
        key = part.key();
        total = part.total();
        old = map.get(key);
    }

    /** Merges into every key or none. Room is asked for all keys at once, so that a group need not grant it by degrees. */
    static void applyAll(Merges merges, Entries map, Invocation call) {
        List<MergeStep> steps = stepsOf(merges, map);
        long room = Merges.roomForOldValues(steps.size());
        long largestNew = 0;
        for (MergeStep step : steps) {
            long dense = step.roomForDenseForm();
            room += dense;
            largestNew = Math.max(largestNew, dense > 0 ? step.total.resultBytes() : 0);
        }
        call.reserveFootprint(room);
        call.requireRoomToSend(largestNew);

        int newKeys = 0;
        long growth = 0;
        long roomForLayers = 0;
        for (MergeStep step : steps) {
            roomForLayers += step.check(call.isBeforeVersion3());
            newKeys += step.old == null ? 1 : 0;
            growth += Entries.growth(step.key, step.old, step.mergedWeight(call.isVersion1()));
        }
        call.reserveFootprint(roomForLayers);
        map.checkRoom(newKeys, growth);
        call.grew(growth);
        map.beforeChanging(steps.size());
        for (MergeStep step : steps) {
            step.make(map, call.isVersion1());
        }
    }

    /** A step takes dozens of times the bytes that ask for it, so those of a wide call are made anew for each pass. */
    private static List<MergeStep> stepsOf(Merges merges, Entries map) {
        List<Merges.Part> parts = merges.parts();
        if (parts.size() == 1) {
            return List.of(new MergeStep(parts.get(0), map));
        }
        List<MergeStep> steps = new AbstractList<>() {
            @Override
            public MergeStep get(int index) {
                return new MergeStep(parts.get(index), map);
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
        return merges.isWide() ? steps : List.copyOf(steps);
    }

    /** By weight, since a vector of 64-bit elements may be an accumulator on one replica and encoded on another. */
    private long roomForDenseForm() {
        if (old != null && !total.layout().equals(StoredValues.layoutOf(old))) {
            return 0;
        }
        long room = Entries.roomFor(key, old, (long) Long.BYTES * total.layout().length());
        return Footprint.atMost(Math.max(0, room));
    }

    /** Returns the room that an exact sum needs beyond its dense form. */
    private long check(boolean beforeVersion3) {
        if (old == null) {
            long room = total.roomToStart(beforeVersion3);
            return beforeVersion3 ? Footprint.atMost(room) : room;
        }
        checkLayout(old);
        Accumulator sum = accumulatorOf(old);
        total.checkOverflow(sum, key);
        return beforeVersion3
                ? Math.max(total.leastRoomInVersion2(), Footprint.atMost(total.growthInVersion2(sum)))
                : total.roomToMergeInto(sum);
    }

    /** Only a short value is merged before its room has been granted. */
    private long mergedWeight(boolean version1) {
        Layout layout = total.layout();
        return layout.length() > StoredValues.LONGEST_SHORT_ARRAY
                ? (long) Long.BYTES * layout.length()
                : StoredValues.weight(merged(version1));
    }

    private void make(Entries map, boolean version1) {
        if (old instanceof Accumulator inPlace) {
            map.change(key, inPlace, () -> total.mergeInto(inPlace, version1));
        } else {
            map.replace(key, old, merged(version1));
        }
    }

    private Object merged(boolean version1) {
        if (merged == null) {
            Accumulator result = old == null ? total.toAccumulator() : accumulatorOf(old);
            if (old != null) {
                total.mergeInto(result, version1);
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
