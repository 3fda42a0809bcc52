package io.muster.server.peer;

import io.muster.node.flow.Credits;

/** The credits for the packets that are arriving on all of a node's links. Shared by the links' threads. */
final class PeerMemory {
    /** Log entries and snapshots travel in packets of up to this size, which never wait behind a large call. */
    private static final int ORDINARY_BYTES = 4 << 20;

    private final Credits ordinary;
    private final Credits large;

    PeerMemory(long bytes) {
        ordinary = new Credits(bytes / 2);
        large = new Credits(bytes / 2);
    }

    Credits creditsFor(int packetBytes) {
        return packetBytes <= ORDINARY_BYTES ? ordinary : large;
    }
}
