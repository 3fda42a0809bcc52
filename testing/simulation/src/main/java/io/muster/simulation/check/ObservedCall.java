package io.muster.simulation.check;

import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import org.jspecify.annotations.Nullable;

/**
 * One call as its callers saw it, all its attempts together. Instants are positions in the {@link History}.
 *
 * @param result null if no caller learned the outcome, so that the call may or may not have happened
 * @param answered when the result was first seen, or {@link #NEVER}
 */
record ObservedCall(
        String caller,
        ModelRequest request,
        long sent,
        long answered,
        @Nullable ModelResult result) {
    static final long NEVER = Long.MAX_VALUE;

    /** The same call, given that whatever it did came before the instant. */
    ObservedCall endingBy(long instant) {
        return result == null || answered < instant ? this : new ObservedCall(caller, request, sent, instant, result);
    }

    @Override
    public String toString() {
        return "[" + sent + ", " + (result == null ? "?" : answered) + "] " + caller + ": " + request + " -> "
                + (result == null ? "unknown" : result);
    }
}
