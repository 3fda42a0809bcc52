package io.muster.server.peer;

import io.muster.node.env.Lane;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another node at one address, and the links to it. Owned by the node thread. */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    private final PeerNetwork network;
    private final int id;
    private final Map<Lane, PeerLink> links = new EnumMap<>(Lane.class);
    private final @Nullable String address;
    private boolean troubled;
    private @Nullable String lastRefusal;
    private final Set<Lane> reportsPending = EnumSet.noneOf(Lane.class);

    Peer(PeerNetwork network, int id, @Nullable String address) {
        this.address = address;
        this.network = network;
        this.id = id;
    }

    int id() {
        return id;
    }

    PeerLink link(Lane lane) {
        PeerLink link = links.get(lane);
        if (link == null) {
            link = new PeerLink(network, this, lane);
            links.put(lane, link);
        }
        return link;
    }

    @Nullable
    String address() {
        return address;
    }

    long backlogBytes() {
        return link(Lane.DATA).queuedBytes() + link(Lane.BULK).queuedBytes();
    }

    void reset() {
        links.values().forEach(PeerLink::reset);
    }

    void retireIdleLinks() {
        links.values().forEach(PeerLink::retireIfIdle);
    }

    void linkOpened() {
        if (troubled) {
            LOG.info("Reached node {} at {}", id, address());
        }
        troubled = false;
        lastRefusal = null;
    }

    void refusedUs(String reason) {
        if (!reason.equals(lastRefusal)) {
            LOG.warn("The link to node {} was refused: {}", id, reason.replaceAll("\\p{Cntrl}", "?"));
        }
        lastRefusal = reason;
    }

    /** The node is told in a task of its own, as this may be called from inside a send. */
    void linkBroke(Lane lane, String cause) {
        if (!troubled) {
            LOG.info("No link to node {} at {}: {}", id, address(), cause);
        }
        troubled = true;
        if (reportsPending.add(lane)) {
            network.thread().execute(() -> {
                reportsPending.remove(lane);
                network.receiver().linkClosed(id, address, lane);
            });
        }
    }
}
