package io.muster.state.apply;

import io.muster.objects.core.NewShapes;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waits;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What {@link PieceShapes} did in entries of version 5, where each piece noted some of its new keys and was compared with all others. */
final class Version5Shapes {
    /** Two batches may wait for each other in two slots. The one with the higher id waits longer, and so meets the other's key. */
    private static final long LONGER_WAIT_MILLIS = 5 * StagedWrites.PATIENCE_MILLIS;

    private Version5Shapes() {}

    /** Notes the piece's new keys in it, or throws. */
    static void check(StagedWrites piece, PieceRoom room, NamespaceState space, int slot, long now) {
        PieceShapes.requireFitWithMaps(room);
        room.forecasts().forEach((object, forecast) -> {
            if (!forecast.newShapes().isEmpty()) {
                piece.newShapes.put(object.get(1), forecast.newShapes());
            }
        });
        if (!piece.newShapes.isEmpty()) {
            piece.stagedAt = now;
            checkAgainstOthers(piece, space, slot, now);
        }
    }

    /** Another batch may never be committed, so its shapes only make this one wait, and not for ever. */
    private static void checkAgainstOthers(StagedWrites piece, NamespaceState space, int slot, long now) {
        TreeSet<String> withinBatch = new TreeSet<>(); // Replicas may list the pieces in different orders.
        boolean mustWait = false;
        for (Waits waits : space.room.byObject()) {
            if (Slots.ofKey(waits.key) == slot && waits.object.live instanceof StagedWrites other) {
                String clash = clash(piece, other);
                if (clash != null && other.batch == piece.batch) {
                    withinBatch.add(clash);
                } else if (clash != null) {
                    mustWait |= now - other.stagedAt
                            < (piece.batch < other.batch ? StagedWrites.PATIENCE_MILLIS : LONGER_WAIT_MILLIS);
                }
            }
        }
        if (!withinBatch.isEmpty()) {
            throw new Refusal(Status.BAD_ARGUMENT, withinBatch.first());
        }
        if (mustWait) {
            throw new Refusal(Status.LATER, "other tasks' writes may yet give a key another shape");
        }
    }

    private static @Nullable String clash(StagedWrites piece, StagedWrites other) {
        for (var map : piece.newShapes.entrySet()) {
            NewShapes earlier = other.newShapes.get(map.getKey());
            String clash = earlier == null ? null : map.getValue().clashWith(earlier);
            if (clash != null) {
                return PieceShapes.reason(map.getKey(), clash);
            }
        }
        return null;
    }
}
