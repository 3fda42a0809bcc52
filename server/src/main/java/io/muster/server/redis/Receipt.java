package io.muster.server.redis;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import org.jspecify.annotations.Nullable;

/**
 * Tells a group that a connection has its result, which is otherwise kept until the connection's next call there. It is
 * a call with a higher floor that does nothing else.
 */
record Receipt(long namespace, byte[] operation) {
    /** From this size of result, it is sent at once. Otherwise the latest is sent when the connection closes. */
    static final int URGENT_BYTES = 4 << 10;

    /** A smaller result takes little more than the floor that must stay. */
    static final int LEAST_BYTES = 256;

    /** Long enough for any failover. */
    static final long PATIENCE_MILLIS = 30_000;

    /** Null if the call has no record, or one without its result. */
    static @Nullable Receipt of(CallView call) {
        if (call.kind() != CallHeader.GENERATED || LeaseCalls.isRequest(call)) {
            return null;
        }
        ByteWriter operation =
                new ByteWriter().blob(call.type().toArray()).blob(call.name().toArray());
        return new Receipt(
                call.namespace(), operation.text(BuiltInMethods.RECEIPT).toArray());
    }
}
