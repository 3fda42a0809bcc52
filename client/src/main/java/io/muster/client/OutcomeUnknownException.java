package io.muster.client;

import io.muster.protocol.Status;
import java.util.List;

/**
 * The call may have taken effect, or may still. A named client finds out by making the same call again, and so does
 * any client whose call was a wait.
 */
public final class OutcomeUnknownException extends MusterException {
    private static final long serialVersionUID = 1L;

    @SuppressWarnings("serial")
    private final List<Object> items;

    public OutcomeUnknownException(Status status, String message) {
        this(status, message, List.of());
    }

    public OutcomeUnknownException(Status status, String message, List<Object> items) {
        super(status, message);
        this.items = List.copyOf(items);
    }

    /** From {@link Muster#close}: the queue items in its hands that it may have failed to put back. */
    public List<Object> items() {
        return items;
    }
}
