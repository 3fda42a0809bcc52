package io.muster.state.apply;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.objects.map.LiveMap;
import io.muster.objects.map.ShapeCounts;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.MapShapes;
import io.muster.state.namespace.MapShapes.Writes;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a piece from being staged if one of its merges is malformed or has the wrong shape, so that its batch is refused before any
 * of it is written. No two batches are ever staged together if one could make a merge of the other fail.
 */
record PieceShapes(GroupNamespaces namespaces, NamespaceState space) {
    /** Two batches may wait for each other in two slots. The one with the higher id is slower to contest, so that one of them is left. */
    private static final long LONGER_WAIT_MILLIS = 5 * StagedWrites.PATIENCE_MILLIS;

    /** The piece must be among the namespace's pending shapes. */
    void check(StoredObject piece, PieceRoom room) {
        requireFitWithMaps(room);
        long batch = ((StagedWrites) piece.live).batch;
        boolean mustWait = false;
        for (var map : space.room.shapes.writesOf(piece).entrySet()) {
            MapShapes staged = space.room.shapes.of(map.getKey());
            Set<String> keys = staged.clashingKeys(map.getValue());
            if (!keys.isEmpty()) {
                keys.retainAll(mergedKeys(map.getValue()));
                keys.removeAll(room.keysCheckedByHome(map.getKey()));
                requireOneShape(
                        map.getKey(),
                        keys,
                        Objects.requireNonNull(staged.byBatch().get(batch)));
                mustWait |= contestRivals(batch, map.getValue(), staged);
            }
        }
        if (mustWait) {
            throw new Refusal(Status.LATER, "other tasks' writes may yet give a key another shape");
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

    /** A key that a piece only sets has been checked by its home too, though only merges carry {@link CheckedKeys}. */
    private static Set<String> mergedKeys(Writes writes) {
        Set<String> keys = new HashSet<>();
        writes.forEach((key, _, effect) -> {
            if (effect == Effect.MERGE) {
                keys.add(key.toString());
            }
        });
        return keys;
    }

    /** Everything is sorted, since replicas may list the pieces in different orders. */
    private static void requireOneShape(String map, Set<String> keys, Collection<Writes> batch) {
        if (keys.isEmpty()) {
            return;
        }
        Map<String, TreeSet<String>> merged = new TreeMap<>();
        batch.forEach(writes -> writes.forEach((key, layout, effect) -> {
            if (effect == Effect.MERGE && keys.contains(key.toString())) {
                merged.computeIfAbsent(key.toString(), _ -> new TreeSet<>()).add(String.valueOf(layout));
            }
        }));
        merged.forEach((key, shapes) -> {
            if (shapes.size() > 1) {
                String why = "cannot merge " + shapes.last() + " into key '" + key + "', to which another merge gives "
                        + shapes.first();
                throw new Refusal(Status.BAD_ARGUMENT, reason(map, why));
            }
        });
    }

    /** Returns whether any other batch clashes with the writes. */
    private boolean contestRivals(long batch, Writes writes, MapShapes staged) {
        ShapeCounts own = new ShapeCounts();
        writes.calls.forEach(own::add);
        boolean hasRival = false;
        for (var other : staged.byBatch().entrySet()) {
            if (other.getKey() != batch
                    && other.getValue().stream()
                            .flatMap(each -> each.calls.stream())
                            .anyMatch(own::clashWith)) {
                hasRival = true;
                long patience = batch < other.getKey() ? StagedWrites.PATIENCE_MILLIS : LONGER_WAIT_MILLIS;
                other.getValue().forEach(each -> contestIfOlder(each.piece, patience));
            }
        }
        return hasRival;
    }

    /** Its home may be dead, or waiting for this batch. Its set then gives it up, unless it is committed. */
    private void contestIfOlder(StoredObject piece, long millis) {
        StagedWrites rival = (StagedWrites) piece.live;
        if (namespaces.clocks.now - rival.stagedAt >= millis) {
            namespaces.snapshots.beforeChange(space.generation, piece);
            rival.worker = TaskCalls.CONTESTED;
        }
    }

    static String reason(String map, String why) {
        return StagedWrites.describeRefusal(LiveMap.TYPE.name(), map, why);
    }
}
