package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.Handshake.Query;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The peers that this run has had to do with, and the sending of {@link Handshake} messages to them. */
final class Contacts {
    private static final long QUERY_GAP_MILLIS = 40;

    private final LocalEpoch own;
    private final NodeClock clock;
    private final Peers peers;
    private final Int2ObjectMap<KnownPeer> byId = new Int2ObjectOpenHashMap<>();

    Contacts(LocalEpoch own, NodeClock clock, Peers peers) {
        this.own = own;
        this.clock = clock;
        this.peers = peers;
    }

    KnownPeer of(int node) {
        return byId.computeIfAbsent(node, KnownPeer::new);
    }

    List<KnownPeer> all() {
        return List.copyOf(byId.values());
    }

    List<KnownPeer> allBut(int self, Set<Integer> nodes) {
        return nodes.stream().filter(node -> node != self).map(this::of).toList();
    }

    @Nullable
    String addressOf(KnownPeer peer) {
        return peers.addressOf(peer.id);
    }

    boolean hasHeardSince(KnownPeer peer, long time) {
        return peers.lastHeard(peer.id) >= time;
    }

    void queryUnlessJustDone(KnownPeer peer, @Nullable String address) {
        if (clock.now() - peer.queriedAt >= QUERY_GAP_MILLIS) {
            query(peer, address);
        }
    }

    void query(KnownPeer peer, @Nullable String address) {
        peer.queriedAt = clock.now();
        send(peer, address, new Query(own.epoch().nonce(), clock.now()));
    }

    void send(KnownPeer peer, Handshake message) {
        send(peer, addressOf(peer), message);
    }

    void send(KnownPeer peer, @Nullable String address, Handshake message) {
        if (address != null) {
            peers.sendTo(peer.id, address, Topic.HANDSHAKE, message::write);
        }
    }

    void probeAtFormer(String address) {
        peers.probeAtFormer(address);
    }

    void probeAtSeeds() {
        peers.probeAtSeeds();
    }
}
