package io.muster.node.relay;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the small calls that other namespaces make while just one sends long ones. The log cannot tell whose bulk it slows
 * for them, so none count while a second namespace sends long calls too. Any thread may use it.
 */
final class CallsBesideBulk {
    /** The total of such calls may be bulk. */
    private static final int LONG_CALL_BYTES = 16 << 10;

    private static final long MEMORY_MILLIS = 5_000;
    private static final long NONE = -1;

    private final LongAdder count = new LongAdder();
    private volatile long sender = NONE;
    private volatile long sendsUntil;
    private volatile long sharedUntil;

    /** Those of a flood of small calls do not count, or they would starve the bulk. */
    void onCall(long namespace, int bytes, boolean isOfFlood, long now) {
        if (bytes >= LONG_CALL_BYTES) {
            sharedUntil = namespace != sender && now < sendsUntil ? now + MEMORY_MILLIS : sharedUntil;
            sender = namespace;
            sendsUntil = now + MEMORY_MILLIS;
        } else if (now < sendsUntil && namespace != sender && now >= sharedUntil && !isOfFlood) {
            count.increment();
        }
    }

    /** Since this was last asked. */
    long take() {
        return count.sumThenReset();
    }
}
