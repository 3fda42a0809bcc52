package io.muster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What clients, nodes and groups must agree on about wills. A client's will names an object and a holder of leases on it. If the
 * client dies, the node that keeps the will calls {@link #FORFEIT} for that holder, so that others need not wait for the leases to expire.
 */
public final class WillCalls {
    public static final String WILL = "will";
    public static final String FORFEIT = "forfeit";

    /** A node answers a will after this long, and forgets it. */
    public static final long KEPT_MILLIS = 4000;

    /** How long a client whose connection has ended has for coming back. */
    public static final long GRACE_MILLIS = 200;

    private static final byte[] WILL_BYTES = WILL.getBytes(UTF_8);

    private WillCalls() {}

    /** Allocates nothing, since nodes ask it of every call. */
    public static boolean isWill(CallView call) {
        return call.method().is(WILL_BYTES) && !call.isSystem() && !BuiltInMethods.isDeployed(call);
    }
}
