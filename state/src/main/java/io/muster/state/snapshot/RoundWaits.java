package io.muster.state.snapshot;

import io.muster.objects.core.ObjectType;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.rendezvous.LiveBarrier;
import io.muster.objects.rendezvous.LiveLatch;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.state.core.SnapshotFormat;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The named clients' calls that wait for rounds in one snapshot. A restore keeps them, since their parties have counted: the round
 * may end, and its object go, before they are run again. Each needs its waiter and its record, which come in either order.
 */
final class RoundWaits {
    private record Wait(int slot, ByteWriter body) {}

    // Both are by a client's generation, kind and name, and the call's number.
    private final Map<ByteBuffer, Wait> waits = new LinkedHashMap<>();
    private final Map<ByteBuffer, Long> fingerprints = new HashMap<>();

    static boolean includes(@Nullable ObjectType type, int kind) {
        return (LiveAllreduce.TYPE.equals(type) || LiveBarrier.TYPE.equals(type) || LiveLatch.TYPE.equals(type))
                && (kind == CallHeader.NUMBERED || kind == CallHeader.NAMED || kind == CallHeader.STEP);
    }

    void addWaiter(byte[] call, int slot, ByteWriter waiter) {
        waits.put(
                ByteBuffer.wrap(call),
                new Wait(
                        slot,
                        new ByteWriter().u8(SnapshotFormat.WAITER).raw(call).raw(waiter.toArray())));
    }

    void addRecord(byte[] call, long fingerprint) {
        fingerprints.put(ByteBuffer.wrap(call), fingerprint);
    }

    /** Hands on each as a piece's body, with its slot, and forgets them. */
    void drain(ObjIntConsumer<byte[]> action) {
        waits.forEach((call, wait) -> {
            Long fingerprint = fingerprints.get(call);
            action.accept((fingerprint == null ? wait.body : wait.body.i64(fingerprint)).toArray(), wait.slot);
        });
        waits.clear();
        fingerprints.clear();
    }
}
