package io.muster.state.apply;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.MapShapes;
import io.muster.state.namespace.MapShapes.Writes;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Keeps a piece from being staged if one of its merges is malformed or has the wrong shape, so that its batch is refused before any
 * of it is written. No two batches are ever staged together if one could make a merge of the other fail.
 *
 * <p>A batch waits only for lower ids, so none wait for each other. One that meets a higher id gives way, and begins again.
 */
record PieceShapes(GroupNamespaces namespaces, NamespaceState space) {
    /** A rival that has staged nothing in the map for so long may have no home. */
    private static final long SILENCE_MILLIS = 5 * StagedWrites.PATIENCE_MILLIS;

    /** The piece must be among the namespace's pending shapes. */
    void check(StoredObject piece, PieceRoom room) {
        long batch = ((StagedWrites) piece.live).batch;
        boolean mustWait = false;
        boolean mustGiveWay = false;
        for (var map : space.shapes.writesOf(piece).entrySet()) {
            MapShapes staged = space.shapes.of(map.getKey());
            boolean hasUncheckedMerges = map.getValue().merges() && !room.isCheckedByHome(map.getKey());
            if (staged.hasOneBatch() && !hasUncheckedMerges) {
                continue;
            }
            Set<Long> rivals = new TreeSet<>();
            List<String> mismatches = new ArrayList<>(0); // A visitor's refusal would be taken for its write's.
            staged.forEachClash(map.getValue(), (key, other, bothMerge) -> {
                if (other != batch) {
                    rivals.add(other);
                } else if (bothMerge && mismatches.isEmpty() && hasUncheckedMerges) {
                    mismatchAt(key, staged.writesOf(batch)).ifPresent(mismatches::add);
                }
            });
            if (!mismatches.isEmpty()) {
                throw new Refusal(Status.BAD_ARGUMENT, reason(map.getKey(), mismatches.getFirst()));
            }
            for (long rival : rivals) {
                contestIfSilent(staged.writesOf(rival));
                mustWait = true;
                mustGiveWay |= rival > batch;
            }
        }
        if (mustWait) {
            throw new Refusal(
                    mustGiveWay ? Status.CONFLICT : Status.LATER,
                    "other tasks' writes may yet give a key another shape");
        }
    }

    static void requireFitWithMaps(PieceRoom room) {
        String badMerge = room.badMerge();
        if (badMerge != null) {
            throw new Refusal(Status.BAD_ARGUMENT, badMerge);
        }
        room.forecasts().forEach((object, forecast) -> {
            String mismatch = forecast.mismatch();
            if (mismatch != null) {
                throw new Refusal(Status.BAD_ARGUMENT, reason(object.get(1), mismatch));
            }
        });
    }

    /** Compares the keys themselves. The shapes are sorted, since replicas may list the pieces in different orders. */
    private static Optional<String> mismatchAt(Key suspect, Collection<Writes> batch) {
        TreeSet<String> shapes = new TreeSet<>();
        batch.forEach(writes -> writes.forEach((key, layout, effect) -> {
            if (effect == Effect.MERGE && key.compareTo(suspect) == 0) {
                shapes.add(String.valueOf(layout));
            }
        }));
        return shapes.size() < 2
                ? Optional.empty()
                : Optional.of("cannot merge " + shapes.last() + " into key '" + suspect
                        + "', to which another merge gives " + shapes.first());
    }

    /** Its set then gives up the whole batch, unless it is committed. */
    private void contestIfSilent(SortedSet<Writes> rival) {
        if (namespaces.clocks.now - ((StagedWrites) rival.getLast().piece.live).stagedAt >= SILENCE_MILLIS) {
            StoredObject first = rival.getFirst().piece;
            namespaces.snapshots.beforeChange(space.generation, first);
            ((StagedWrites) first.live).worker = TaskCalls.CONTESTED;
        }
    }

    static String reason(String map, String why) {
        return StagedWrites.describeRefusal(LiveMap.TYPE.name(), map, why);
    }
}
