package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.state.core.Hashes;
import io.muster.state.records.Claimants;
import io.muster.state.records.Refusals;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A group knows only its own records, so it cannot see that a step key or a chosen number was used for an object in another
 * group. Such a call therefore first claims its identity for its object, in one group for each client. A claim is a recorded
 * call on an object that never exists, whose name stands for the real one. It is made as a client that stands for the caller.
 */
public final class NumberClaims {
    private NumberClaims() {}

    public static boolean areNeededFor(CallView call) {
        return (call.kind() == CallHeader.NAMED || call.kind() == CallHeader.STEP) && !call.isSystem();
    }

    public static ByteWriter claimOf(CallView call) {
        String claimant = Claimants.nameFor(call.client().toArray());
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
        String object = Claimants.tagOf(claimant) + hashOf(call, call.name());
        // A call that frees room must get through a full node, so its claim is of a kind that may use the reserve.
        // Earlier releases' claims are found only by the same operations.
        return switch (call.method().toString()) {
            case "delete", "save" -> Operation.begin(out, TurnCalls.CHECKPOINT_TYPE, object, "delete");
            case "remove", "confirm-take", "confirm-poll", "keep-from" ->
                Operation.begin(out, "counter", object, "delete");
            default -> Operation.begin(out, "counter", object, "get");
        };
    }

    /** Null if the call goes on. A namespace that is gone is for the call's own group to report. */
    public static byte @Nullable [] refusalOf(CallView call, byte[] result) {
        Status claim = Status.of(result[0]);
        return switch (claim) {
            case OK, NO_NAMESPACE, DROPPED, EXPIRED -> null;
            case SUPERSEDED -> claim.result(Refusals.describe(call) + " is below its client's checkpoint");
            case CONFLICT -> claim.result(Refusals.describe(call) + " was already a different call");
            case NO_ROOM, FULL ->
                Status.NO_ROOM.result("a node is short of memory or disk, or the namespace is over its quota, so "
                        + Refusals.describe(call) + " cannot be recorded");
            default -> Status.NOT_SENT.result("the call's number could not be checked");
        };
    }

    private static String hashOf(CallView call, CallView.Span name) {
        return Long.toHexString(Hashes.of(call.bytes(), name.offset(), name.length()));
    }
}
