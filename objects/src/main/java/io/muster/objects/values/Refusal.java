package io.muster.objects.values;

import io.muster.protocol.Status;

/** A method refuses its call. Nothing has changed, and the caller gets this status and message. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Status status;

    public Refusal(Status status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    /** For arguments that could not be decoded. */
    public static Refusal ofMalformed(String method, RuntimeException cause) {
        return new Refusal(Status.BAD_ARGUMENT, "bad arguments for '" + method + "': " + cause.getMessage());
    }

    public byte[] result() {
        return status.result(String.valueOf(getMessage()));
    }
}
