package io.muster.server.client;

import io.muster.node.env.NodeSettings;
import io.muster.node.flow.Credits;

/** The credits for what all the clients' connections of a node hold in memory. Shared by the relay threads. */
public final class ClientMemory {
    private static final long LEAST_UNSENT_BYTES = 40 << 20;

    /** A larger frame is refused unread: this heap could never take it. */
    final int largestFrameBytes;

    /** For large frames that are still arriving. A frame that finds no room waits in its socket. */
    final Credits halfReceived;

    /** For replies that their socket would not take yet. A connection that finds no room is closed. */
    final Credits unsent;

    public ClientMemory(long memoryBytes) {
        largestFrameBytes = NodeSettings.defaults(memoryBytes).largestFrameBytes();
        // Three quarters of it hold the largest frame.
        halfReceived = new Credits(Math.max(largestFrameBytes * 3L / 2, memoryBytes / 32));
        unsent = new Credits(Math.max(LEAST_UNSENT_BYTES, memoryBytes / 4));
    }
}
