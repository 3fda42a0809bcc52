package io.muster.node.relay;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Finds the groups whose {@code NO_ROOM} or {@code DIVERGED} comes after the relay has handed the call back.
 * That answer has no record, so the
 * client's next copy takes as long, and must be kept until it is answered. A group that is silent earns no such patience.
 */
final class LateRefusals {
    private static final int REMEMBERED_CALLS = 1024;

    private final SequencedMap<Long, Dropped> droppedByTag = new LinkedHashMap<>();
    private final Int2LongMap patientUntil = new Int2LongOpenHashMap();

    private record Dropped(int group, long receivedAt) {}

    /** The call has left the relay unanswered. */
    void onDropped(long tag, int group, long receivedAt) {
        droppedByTag.put(tag, new Dropped(group, receivedAt));
        if (droppedByTag.size() > REMEMBERED_CALLS) {
            droppedByTag.pollFirstEntry();
        }
    }

    /** The next copy gets twice the time that this one took, since another may be in the log before it. */
    void onRefused(long tag, long now) {
        Dropped call = droppedByTag.remove(tag);
        if (call != null) {
            long until = now + 2 * (now - call.receivedAt);
            patientUntil.put(call.group, Math.max(until, patientUntil.getOrDefault(call.group, Long.MIN_VALUE)));
        }
    }

    boolean mustKeep(PendingCall call, long now) {
        return now < patientUntil.getOrDefault(call.group, Long.MIN_VALUE);
    }
}
