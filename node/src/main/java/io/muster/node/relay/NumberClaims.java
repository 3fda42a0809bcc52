package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.core.Hashes;
import io.muster.state.records.Refusals;
import java.nio.charset.StandardCharsets;

/**
 * A group knows only its own records, so it cannot see that a step key or a chosen number was used for an object in another
 * group. Such a call therefore first claims its identity for its object, in one group for each client. A claim is a recorded
 * read of a counter that never exists, whose name stands for the object. It is made as a client that stands for the caller.
 */
final class NumberClaims {
    private NumberClaims() {}

    static boolean areNeededFor(CallView call) {
        return (call.kind() == CallHeader.NAMED || call.kind() == CallHeader.STEP)
                && !call.isSystem()
                && !call.isWithdrawal();
    }

    static ByteWriter claimOf(CallView call) {
        String claimant = "$claims/" + hashOf(call, call.client());
        byte[] client = claimant.getBytes(StandardCharsets.UTF_8);
        ByteWriter out = new ByteWriter();
        if (call.kind() == CallHeader.STEP) {
            CallHeader.step(
                    out,
                    0,
                    call.namespace(),
                    CallHeader.NO_WAIT_LIMIT,
                    client,
                    call.step().toArray());
        } else {
            CallHeader.named(out, 0, call.namespace(), CallHeader.NO_WAIT_LIMIT, client, call.sequence(), call.floor());
        }
        return Operation.begin(out, "counter", "{" + claimant + "}" + hashOf(call, call.name()), "get");
    }

    static byte[] conflictOf(CallView call) {
        return Status.CONFLICT.result(Refusals.describe(call) + " was already a call to another object");
    }

    private static String hashOf(CallView call, CallView.Span name) {
        return Long.toHexString(Hashes.of(call.bytes(), name.offset(), name.length()));
    }
}
