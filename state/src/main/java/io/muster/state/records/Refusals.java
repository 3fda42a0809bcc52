package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;

/** Words for the refusal of a call that may have run before. */
public final class Refusals {
    private Refusals() {}

    public static byte[] belowFloor(CallView call, Client client) {
        Status status = client.isGenerated() ? Status.EXPIRED : Status.SUPERSEDED;
        return status.result(describe(call) + " is below its floor of " + client.floor());
    }

    /** For a call whose identity has the record of another. */
    public static byte[] differs(CallView call) {
        Status status = call.kind() == CallHeader.NUMBERED ? Status.DIVERGED : Status.CONFLICT;
        return status.result(describe(call) + " was already a different call");
    }

    public static String describe(CallView call) {
        return switch (call.kind()) {
            case CallHeader.STEP -> "step '" + call.step() + "' of client '" + call.client() + "'";
            case CallHeader.POSITIONAL ->
                (call.position().isChange() ? "change " + call.position().count() : "a read") + " of '" + call.name()
                        + "' by client '" + call.client() + "'";
            case CallHeader.GENERATED -> "this client's call " + call.sequence();
            default -> "call " + call.sequence() + " of client '" + call.client() + "'";
        };
    }
}
