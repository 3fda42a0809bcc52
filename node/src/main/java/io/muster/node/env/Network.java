package io.muster.node.env;

import io.muster.protocol.Payload;
import org.jspecify.annotations.Nullable;

/** How a node reaches its peers. Used on the node's own thread. */
public interface Network {
    /**
     * Sends one packet, which the peer's node receives whole, and never blocks. The link opens on demand. If it cannot
     * open, breaks or has too much queued, the packet is dropped and the node is told that the link closed. The bytes
     * are copied before this returns.
     *
     * @param address where to send it, or null if that is not known. Each of a peer's addresses has links of its own.
     */
    void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length);

    /** Like {@link #send}, but another thread may do the copying. */
    default void send(int peer, @Nullable String address, Lane lane, Payload packet) {
        send(peer, address, lane, packet.toArray(), packet.length());
    }

    /** What has been sent to the peer and has not left this node yet. */
    default long backlogBytes(int peer) {
        return 0;
    }

    /** The same for all peers together. */
    default long backlogBytes() {
        return 0;
    }

    /** Whether all links together have room for so much that could as well be sent later. */
    default boolean hasRoomFor(long bytes) {
        return true;
    }

    /** Returns whether the heap may take a call or result of this length on its way, which can be asked for again. */
    default boolean tryAdmit(Inflow inflow, int bytes) {
        return true;
    }

    /** Like {@link #send}, but the packet may wait a few milliseconds for others to travel with. Order is kept. */
    default void sendSoon(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        send(peer, address, lane, packet, length);
    }

    /** Makes this node known at the addresses that the operator gave it, so that any member there gets in touch. */
    default void probeAtSeeds() {}

    /** The same at an address that a member has left. A node that is being founded there is left alone. */
    default void probeAtFormer(String address) {}

    /** Closes the links to a peer that has been silent, so that fresh ones are opened. */
    void reset(int peer);

    /** The same for one lane that has stalled. */
    default void reset(int peer, Lane lane) {}

    /**
     * A number that changes for as long as bytes from the peer are arriving on the lane, even within one packet, or are
     * waiting for this node to have room. It tells a slow link from a stalled one.
     */
    default long arrivals(int peer, Lane lane) {
        return 0;
    }

    /** What has been sent to the peer on the control and the data lane since this was last asked. */
    default SegmentCounts takeSegments(int peer) {
        return SegmentCounts.NONE;
    }
}
