package io.muster.server;

/** A node cannot start as it was asked to. The message tells the operator why. */
public final class StartFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public StartFailure(String message) {
        super(message);
    }
}
