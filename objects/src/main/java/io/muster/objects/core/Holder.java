package io.muster.objects.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CrcPair;
import java.nio.charset.StandardCharsets;

/**
 * The named client behind a call on a semaphore.
 *
 * @param name a hash of its name
 * @param attempt each run counts its attempts up from a random start
 * @param earlierAttempts how many its run had made before, if it says
 * @param floor no rerun makes the call again once the client's floor is higher
 * @param since its client's floor when it asked, or less if that is not known
 */
public record Holder(long name, int attempt, int earlierAttempts, long floor, long since) {
    /** The floor of a call that no checkpoint frees. */
    public static final long ANY_FLOOR = Long.MAX_VALUE;

    /** For the attempts that a run makes while this one waits. Two runs that come so close are taken for one, and the later waits. */
    private static final int LATER_ATTEMPTS = 1 << 14;

    /** The attempt's upper half counts the earlier ones. */
    public static Holder of(String name, long attempt, long floor, long since) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return new Holder(
                CrcPair.of(bytes, 0, bytes.length), (int) attempt, (int) (attempt >>> Integer.SIZE), floor, since);
    }

    public static Holder read(ByteReader in) {
        return new Holder(in.i64(), in.i32(), in.i32(), in.varint(), in.varint());
    }

    public void write(ByteWriter out) {
        out.i64(name).i32(attempt).i32(earlierAttempts).varint(floor).varint(since);
    }

    /** Whether the rerun has yet to come to this lease. One from before its checkpoint may be in use without that. */
    public boolean liesAheadOf(Holder rerun) {
        return isOtherRunOf(rerun) && since == rerun.since && since > 0;
    }

    public boolean isOtherRunOf(Holder rerun) {
        int since = rerun.attempt - attempt;
        return name == rerun.name && (since > rerun.earlierAttempts || since < -LATER_ATTEMPTS);
    }
}
