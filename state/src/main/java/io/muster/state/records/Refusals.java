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
