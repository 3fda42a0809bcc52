package io.muster.node.relay;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import org.jspecify.annotations.Nullable;

/** What a relay does for a copy that came to extend its wait's limit. */
final class ResumedCopies {
    /** Each resumption leaves a copy here, and only the client knows which of them it still wants. */
    private static final byte[] ASK_AGAIN = Status.LATER.result("the wait may have been resumed again since");

    private static final byte[] TOO_LATE = Status.WITHDRAWN.result("the wait's earlier limit had passed");
    private static final byte[] STILL_WAITING = Status.PARKED.result("");

    private ResumedCopies() {}

    /** Takes its group's reply. Returns what its client is told instead, or null if the reply has its usual meaning. */
    static byte @Nullable [] onReply(PendingCall copy, Status status) {
        if (status == Status.PARKED) {
            confirmIfDeployed(copy);
            // Each further sending would start the limit again.
            copy.bytes[copy.offset] &= (byte) ~CallHeader.EXTEND;
        } else if (status == Status.WAIT_LIMIT) {
            CallView call = new CallView().wrap(copy.bytes, copy.offset, copy.length);
            return call.extendsLimit() && call.kind() == CallHeader.GENERATED ? TOO_LATE : null;
        }
        return status == Status.LATER ? ASK_AGAIN : null;
    }

    /** Its client discards a result that changed nothing, unless it has heard that the wait outlasted its resumption. */
    private static void confirmIfDeployed(PendingCall copy) {
        CallView call = new CallView().wrap(copy.bytes, copy.offset, copy.length);
        if (copy instanceof ClientCall own
                && call.extendsLimit()
                && call.kind() == CallHeader.GENERATED
                && BuiltInMethods.isDeployed(call)) {
            own.session().tellMeanwhile(own, STILL_WAITING);
        }
    }
}
