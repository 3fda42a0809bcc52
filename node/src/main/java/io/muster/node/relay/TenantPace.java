package io.muster.node.relay;

import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.core.Room;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets each tenant send one node about its quota in a second, so that it can store little more before the groups hear that it is
 * over. A call that comes too soon goes back to its client, since it would hold others' memory if it waited here. Any thread may use it.
 */
final class TenantPace {
    static final byte[] TOO_SOON = Status.NOT_SENT.result("the tenant is sending more than its quota in a second");

    private static final long NANOS_PER_QUOTA = 1_000_000_000;

    /** A tenant that has been idle may send an eighth of its quota at once, and one call more. */
    private static final long BURST_NANOS = NANOS_PER_QUOTA / 8;

    private final Map<String, AtomicLong> paidUntilByPrefix = new ConcurrentHashMap<>();

    /** Slight calls always pass, so that leases are renewed and room is freed. */
    boolean admits(CallView call, String prefix, long quota, long nowMillis) {
        if (call.argumentsLength() <= Room.SLIGHT_BYTES || call.isRead() || call.isSystem()) {
            return true;
        }
        long now = nowMillis * 1_000_000;
        long cost = call.argumentsLength() * NANOS_PER_QUOTA / quota;
        long before = paidUntilByPrefix
                .computeIfAbsent(prefix, _ -> new AtomicLong())
                .getAndUpdate(until -> until > now + BURST_NANOS ? until : Math.max(until, now) + cost);
        return before <= now + BURST_NANOS;
    }
}
