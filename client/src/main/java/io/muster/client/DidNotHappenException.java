package io.muster.client;

import io.muster.protocol.Status;

/** The call took no effect and never will. */
public final class DidNotHappenException extends MusterException {
    private static final long serialVersionUID = 1L;

    public DidNotHappenException(Status status, String message) {
        super(status, message);
    }
}
