package io.muster.state.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.state.core.Hashes;
import io.muster.state.core.Slots;

/** The clients as which nodes claim their callers' step keys and chosen numbers, each in one group. */
public final class Claimants {
    private static final String PREFIX = "$claims/";

    private Claimants() {}

    public static String nameFor(byte[] caller) {
        return PREFIX + Long.toHexString(Hashes.of(caller, 0, caller.length));
    }

    public static boolean include(byte[] client) {
        return new String(client, UTF_8).startsWith(PREFIX);
    }

    /** The names of all the objects that it calls begin with this. */
    public static String tagOf(String claimant) {
        return "{" + claimant + "}";
    }

    public static int slotOf(String claimant) {
        return Slots.ofName(tagOf(claimant));
    }
}
