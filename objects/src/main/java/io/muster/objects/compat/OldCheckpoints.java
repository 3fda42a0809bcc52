package io.muster.objects.compat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reads the checkpoints of releases up to 0.4.0, which are pairs of a number and a state. */
public final class OldCheckpoints {
    /** A run goes on from a checkpoint of release 0.1.0 at this plus the saved number, so its floor shows which records it covers. */
    public static final long FIRST_RELEASE = 1L << 50;

    private OldCheckpoints() {}

    /** The result of {@code load} for that of {@code get}. */
    public static byte[] convert(byte[] pair, long floor) {
        List<?> saved = (List<?>) Objects.requireNonNull(Values.read(new ByteReader(pair, 1, pair.length - 1)));
        if (floor > 0 && floor < FIRST_RELEASE && saved.get(1) instanceof List) {
            return Status.EXPIRED.result("an earlier release saved this checkpoint in the middle of a chain, which "
                    + "cannot be finished now: start the work again in a new namespace");
        }
        return Values.result(Arrays.asList(Math.max(1, floor), 0L, new byte[0], saved.get(1)));
    }
}
