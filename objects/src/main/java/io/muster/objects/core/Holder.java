package io.muster.objects.core;

import io.muster.protocol.CrcPair;
import java.nio.charset.StandardCharsets;

/**
 * The named client behind a call on a semaphore.
 *
 * @param name a hash of its name
 * @param attempt each run counts its attempts up from a random start
 * @param floor no rerun makes the call again once the client's floor is higher
 */
public record Holder(long name, int attempt, long floor) {
    /** The floor of a call that no checkpoint frees. */
    public static final long ANY_FLOOR = Long.MAX_VALUE;

    /** Two runs that begin so close are taken for one, which can only make the later wait. */
    private static final int ATTEMPTS_OF_A_RUN = 1 << 20;

    public static Holder of(String name, int attempt, long floor) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return new Holder(CrcPair.of(bytes, 0, bytes.length), attempt, floor);
    }

    public boolean isOtherRunOf(Holder other) {
        return name == other.name && Math.abs((long) (attempt - other.attempt)) > ATTEMPTS_OF_A_RUN;
    }
}
