package io.muster.client.types;

/** How a {@link Blocking} method waits. No thread is held: a waiting call is replicated data. */
public final class Guard {
    private Guard() {}

    /** Ends an attempt at a call that has to wait. An Error, so that a method's own catch clauses let it pass. */
    public static final class NotYet extends Error {
        private static final long serialVersionUID = 1L;

        private NotYet() {
            super(null, null, false, false);
        }
    }

    /** Unless the condition holds, undoes the method's work so far, and starts it again once the object has changed. */
    public static void waitUntil(boolean condition) {
        if (!condition) {
            throw new NotYet();
        }
    }
}
