package io.muster.node.relay;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import org.jspecify.annotations.Nullable;

/** What a relay does for a copy that came to give its wait a new limit. */
final class ResumedCopies {
    /** Each resumption leaves a copy here, and only the client knows which of them it still wants. */
    private static final byte[] ASK_AGAIN = Status.LATER.result("the wait may have been resumed again since");

    private ResumedCopies() {}

    /** Takes its group's reply. Returns what its client is told instead, or null if the reply has its usual meaning. */
    static byte @Nullable [] onReply(PendingCall copy, Status status) {
        if (status == Status.PARKED) {
            // Each further sending would start the limit again.
            copy.bytes[copy.offset] &= (byte) ~CallHeader.EXTEND;
        }
        // A rerun's every call has the flag. One that is only put off must stay, or its chain might never get past it.
        boolean hasWaited = (copy.bytes[copy.offset] & CallHeader.EXTEND) == 0;
        return status == Status.LATER && hasWaited ? ASK_AGAIN : null;
    }
}
