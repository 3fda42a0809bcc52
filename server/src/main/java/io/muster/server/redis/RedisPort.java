package io.muster.server.redis;

import io.muster.node.flow.Credits;
import io.muster.node.relay.Role;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node's Redis connections share.
 *
 * @param memory bounds their commands and unsent replies together. One that finds no room is closed.
 * @param commands counts their commands alone, so that a slow reader holds up no sender. Without room, one waits in its socket.
 * @param input keeps those commands within a small heap too
 * @param parked counts long calls that wait for other clients, in place of {@code commands}, so that those can get in
 * @param waiting how many connections have a long command that waits so
 * @param repliesPutOff how often a long reply has been left in its group for lack of memory
 * @param unpacking how many replies are being made of packed arrays
 * @param pipelining how many have enough commands in line for a wave of writes
 */
public record RedisPort(
        String clusterId,
        Function<String, @Nullable Role> authenticate,
        Credits memory,
        Credits commands,
        InputCredit.Shared input,
        Credits parked,
        AtomicInteger waiting,
        AtomicLong repliesPutOff,
        AtomicInteger unpacking,
        AtomicInteger pipelining,
        Departure departure) {
    private static final long LEAST_BYTES = 96 << 20;

    public RedisPort(
            String clusterId, Function<String, @Nullable Role> authenticate, long memoryBytes, Departure departure) {
        this(
                clusterId,
                authenticate,
                new Credits(Math.max(LEAST_BYTES, memoryBytes / 8)),
                new Credits(Math.max(LEAST_BYTES, memoryBytes / 8) / 2),
                InputCredit.Shared.forHeap(memoryBytes, Math.max(LEAST_BYTES, memoryBytes / 8)),
                new Credits(Math.max(LEAST_BYTES, memoryBytes / 8) / 2),
                new AtomicInteger(),
                new AtomicLong(),
                new AtomicInteger(),
                new AtomicInteger(),
                departure);
    }
}
