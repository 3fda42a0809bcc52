package io.muster.server.peer;

import io.muster.node.env.Lane;
import io.muster.node.flow.Credits;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The packets that are arriving on all of a node's links: their credits and their progress. Shared by the links' threads. */
final class PeerMemory {
    /** Log entries and snapshots travel in packets of up to this size, which never wait behind a large call. */
    private static final int ORDINARY_BYTES = 4 << 20;

    private final Credits ordinary;
    private final Credits large;
    private final Map<Source, ArrivalCount> arrivals = new ConcurrentHashMap<>();

    private record Source(int peer, Lane lane) {}

    PeerMemory(long bytes) {
        ordinary = new Credits(bytes / 2);
        large = new Credits(bytes / 2);
    }

    ArrivalCount arrivals(int peer, Lane lane) {
        return arrivals.computeIfAbsent(new Source(peer, lane), _ -> new ArrivalCount());
    }

    Credits creditsFor(int packetBytes) {
        return packetBytes <= ORDINARY_BYTES ? ordinary : large;
    }
}
