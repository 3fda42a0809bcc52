package io.muster.node.relay;

/**
 * Whether one client's calls should be combined with others'. A member that has run before, or that fails, has the rest
 * of its combined call sent again, so a client that is likely to cause that travels alone for a while.
 */
final class CombiningBackoff {
    /** A copy is combined again after so many refusals that were probably another member's doing. */
    private static final int REFUSALS_FORGIVEN = 2;

    /** Only a new call ends them: a copy may wait in line for any time, and must not then be sent back for ever. */
    private static final long REFUSALS_KEPT_MILLIS = 10_000;

    /** A worker that is run again repeats call after call, and each renews this. */
    private static final int CALLS_ALONE_AFTER_REPEAT = 4;

    private int refusals;
    private long refusedAt;
    private int callsAlone;

    /** A first copy met its record: the worker is being run again, or twice at once. */
    void onRepeated() {
        callsAlone = CALLS_ALONE_AFTER_REPEAT;
    }

    void onRefused(boolean mustGoAlone, long now) {
        refusals = mustGoAlone ? REFUSALS_FORGIVEN + 1 : Math.min(refusals, REFUSALS_FORGIVEN) + 1;
        refusedAt = now;
    }

    /** Call it once for each call that could be combined. */
    boolean allows(boolean isRetry, long now) {
        if (!isRetry && now - refusedAt >= REFUSALS_KEPT_MILLIS) {
            refusals = 0;
        }
        if (callsAlone > 0) {
            callsAlone--;
            return false;
        }
        return !isRetry || refusals <= REFUSALS_FORGIVEN;
    }
}
