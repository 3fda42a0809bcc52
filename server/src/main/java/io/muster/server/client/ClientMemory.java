package io.muster.server.client;

import io.muster.node.bulk.BulkLimits;
import io.muster.node.env.NodeSettings;
import io.muster.node.flow.Credits;

/** The credits for what all the clients' connections of a node hold in memory. Shared by the relay threads. */
public final class ClientMemory {
    private static final long LEAST_UNSENT_BYTES = 40 << 20;
    private static final long LEAST_HALF_RECEIVED_BYTES = 8 << 20;

    /** A larger frame is refused unread: this heap could never take it. */
    final BulkLimits limits;

    /** For frames that are still arriving, unless they are bulk. A frame that finds no room waits in its socket. */
    final Credits halfReceived;

    /** For replies that their socket would not take yet. A connection that finds no room is closed. */
    final Credits unsent;

    public ClientMemory(long memoryBytes) {
        limits = BulkLimits.of(NodeSettings.defaults(memoryBytes));
        halfReceived = new Credits(Math.max(LEAST_HALF_RECEIVED_BYTES, memoryBytes / 32));
        unsent = new Credits(Math.max(LEAST_UNSENT_BYTES, memoryBytes / 4));
    }
}
