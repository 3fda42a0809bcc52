package io.muster.server.net;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The node's one total for bytes in sockets' buffers: those of clients, of the Redis port and of peers, with all that TLS and
 * rounding add. It asks the allocator, so nothing can be left out. Any thread may use it.
 */
public final class DirectMemory {
    private static final PooledByteBufAllocator POOL = PooledByteBufAllocator.DEFAULT;

    public static final DirectMemory OF_NODE = new DirectMemory(PlatformDependent.maxDirectMemory());

    private static final long FRESH_NANOS = 1_000_000;

    private final long limit;

    /** What the pool held at {@link #measuredAt}, with all that has been asked about since. */
    private final AtomicLong estimate = new AtomicLong();

    private volatile long measuredAt = System.nanoTime() - FRESH_NANOS;

    /** How much of the total a use may fill. The rest is for gaps in the pool, and for threads that ask at once. */
    public enum Use {
        /** What can be asked for again later, such as a long result. */
        PUT_OFF(8),
        /** What costs a client its connection if it is refused. */
        CLIENT(10),
        /** What costs a link. */
        PEER(12);

        private final int sixteenths;

        Use(int sixteenths) {
            this.sixteenths = sixteenths;
        }
    }

    public DirectMemory(long limit) {
        this.limit = limit;
    }

    /** Whether those who hold some without making progress should soon make way. */
    public boolean isScarce() {
        return !hasRoomFor(limit / 8, Use.PUT_OFF);
    }

    /** One buffer of any size finds room while little else is held. */
    public boolean hasRoomFor(long bytes, Use use) {
        long ceiling = limit / 16 * use.sixteenths;
        long room = Math.max(ceiling - bytes - bytes / 4, bytes <= limit / 2 ? limit / 16 : 0);
        // Asking the pool locks each of its arenas, which is too dear for every reply while there is plenty of room.
        long now = System.nanoTime();
        if (now - measuredAt < FRESH_NANOS && estimate.addAndGet(bytes) <= room / 2) {
            return true;
        }
        // This figure includes the pool's free space, and is far cheaper to get than the exact one.
        long pooled = POOL.metric().usedDirectMemory();
        estimate.set(pooled + bytes);
        measuredAt = now;
        return pooled <= room || POOL.pinnedDirectMemory() <= room;
    }
}
