package io.muster.server.client;

import io.muster.node.env.NodeSettings;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds what all the clients' connections of a node hold in memory. Shared by the relay threads. */
public final class ClientMemory {
    private static final long LEAST_UNSENT_BYTES = 40 << 20;

    /** A larger frame is refused unread: this heap could never take it. */
    final int largestFrameBytes;

    private final Allowance halfReceived;
    private final Allowance unsent;

    public ClientMemory(long memoryBytes) {
        largestFrameBytes = NodeSettings.defaults(memoryBytes).largestFrameBytes();
        // Three quarters of it hold the largest frame.
        halfReceived = new Allowance(Math.max(largestFrameBytes * 3L / 2, memoryBytes / 32));
        unsent = new Allowance(Math.max(LEAST_UNSENT_BYTES, memoryBytes / 4));
    }

    /** For large frames that are still arriving. A frame that finds no room waits in its socket. */
    Allowance halfReceived() {
        return halfReceived;
    }

    /** For replies that their socket would not take yet. A connection that finds no room is closed. */
    Allowance unsent() {
        return unsent;
    }

    public static final class Allowance {
        private final long limit;
        private final AtomicLong taken = new AtomicLong();

        public Allowance(long limit) {
            this.limit = limit;
        }

        public boolean tryTake(long bytes) {
            return tryTakeUpTo(limit, bytes);
        }

        /** Leaves a quarter for others. */
        boolean tryTakeModestly(long bytes) {
            return tryTakeUpTo(limit - limit / 4, bytes);
        }

        /** With a quarter left for others. */
        boolean hasRoomFor(long bytes) {
            return taken.get() + bytes <= limit - limit / 4;
        }

        public void giveBack(long bytes) {
            taken.addAndGet(-bytes);
        }

        boolean isScarce() {
            return taken.get() > limit / 2;
        }

        public boolean tryTakeUpTo(long ceiling, long bytes) {
            return taken.getAndUpdate(before -> before + bytes <= ceiling ? before + bytes : before) + bytes <= ceiling;
        }
    }
}
