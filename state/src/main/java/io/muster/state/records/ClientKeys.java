package io.muster.state.records;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.Hashes;

/** The keys by which clients are found. The kind comes first, so that clients of different kinds never match. */
final class ClientKeys {
    private static final int KIND_BITS = 3;

    private ClientKeys() {}

    static long of(int kind, byte[] name, int offset, int length) {
        return (long) kind << (Long.SIZE - 1 - KIND_BITS) | Hashes.of(name, offset, length) >>> (1 + KIND_BITS);
    }

    static long of(CallView call) {
        if (call.kind() == CallHeader.STEP) {
            byte[] name = nameOf(call);
            return of(CallHeader.STEP, name, 0, name.length);
        }
        return of(
                call.kind(), call.bytes(), call.client().offset(), call.client().length());
    }

    static int kindOf(long key) {
        return (int) (key >>> (Long.SIZE - 1 - KIND_BITS));
    }

    static byte[] nameOf(CallView call) {
        byte[] client = call.client().toArray();
        return call.kind() == CallHeader.STEP
                ? new ByteWriter().blob(client).raw(call.step().toArray()).toArray()
                : client;
    }
}
