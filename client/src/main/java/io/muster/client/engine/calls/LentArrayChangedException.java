package io.muster.client.engine.calls;

/** A frame cannot be written to its end, because its caller has changed an array that it lent. */
public final class LentArrayChangedException extends RuntimeException {
    public static final String MESSAGE = "an array was changed while it was lent to a call";

    private static final long serialVersionUID = 1L;

    LentArrayChangedException() {
        super(MESSAGE);
    }
}
