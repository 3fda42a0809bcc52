package io.muster.client;

import io.muster.protocol.Status;
import java.util.List;

/** The call may have taken effect, or may still. A named client finds out by making the same call again. */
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

    /** From a {@code take}, a {@code poll} or {@link Muster#close}: the items that may have left their queues. */
    public List<Object> items() {
        return items;
    }
}
