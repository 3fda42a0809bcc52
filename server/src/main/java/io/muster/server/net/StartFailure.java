package io.muster.server.net;

/** A node cannot start as it was asked to. The message tells the operator why. */
public final class StartFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean mayPass;

    /** The node's settings, folder or credentials have to be changed. */
    public StartFailure(String message) {
        this(message, false);
    }

    public StartFailure(String message, boolean mayPass) {
        super(message);
        this.mayPass = mayPass;
    }

    /** Whether a later start could succeed with nothing changed, as when a port is still taken. */
    public boolean mayPass() {
        return mayPass;
    }
}
