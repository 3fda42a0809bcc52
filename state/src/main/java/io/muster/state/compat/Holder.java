package io.muster.state.compat;

import io.muster.protocol.CrcPair;
import java.nio.charset.StandardCharsets;

/**
 * The named client behind a call on a semaphore.
 *
 * @param name a hash of its name
 * @param attempt each run counts its attempts up from a random start
 * @param earlierAttempts how many its run had made before, if it says
 * @param floor no rerun makes the call again once the client's floor is higher
 */
record Holder(long name, int attempt, int earlierAttempts, long floor) {
    /** The floor of a call that no checkpoint frees. */
    public static final long ANY_FLOOR = Long.MAX_VALUE;

    /** For the attempts that a run makes while this one waits. Two runs that come so close are taken for one, and the later waits. */
    private static final int LATER_ATTEMPTS = 1 << 14;

    /** The attempt's upper half counts the earlier ones. */
    public static Holder of(String name, long attempt, long floor) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return new Holder(CrcPair.of(bytes, 0, bytes.length), (int) attempt, (int) (attempt >>> Integer.SIZE), floor);
    }

    public boolean isOtherRunOf(Holder rerun) {
        int since = rerun.attempt - attempt;
        return name == rerun.name && (since > rerun.earlierAttempts || since < -LATER_ATTEMPTS);
    }
}
