package io.muster.client;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Secrets;
import io.muster.protocol.Status;

/** A call failed. The subclasses say whether it can have taken effect. */
public abstract sealed class MusterException extends RuntimeException
        permits ChainBrokenException, DidNotHappenException, OutcomeUnknownException {
    private static final long serialVersionUID = 1L;

    private final Status status;

    MusterException(Status status, String message) {
        super(Secrets.hiddenIn(BuiltInMethods.explainRefusal(message)));
        this.status = status;
    }

    /** Why the call failed. */
    public Status status() {
        return status;
    }
}
