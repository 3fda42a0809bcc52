package io.muster.client;

import io.muster.protocol.Status;

/**
 * The call may have taken effect, or may still. A named client finds out by making the same call again, and so does
 * any client whose call was a wait.
 */
public final class OutcomeUnknownException extends MusterException {
    private static final long serialVersionUID = 1L;

    public OutcomeUnknownException(Status status, String message) {
        super(status, message);
    }
}
