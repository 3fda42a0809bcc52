package io.muster.node;

import io.muster.node.combine.PileReceiver;
import io.muster.node.compat.upgrade.ClusterUpgrade;
import io.muster.node.compat.upgrade.UpgradeMessage;
import io.muster.node.env.NodeClock;
import io.muster.node.env.Ticker;
import io.muster.node.flow.RoomReport;
import io.muster.node.identity.ClusterVersion;
import io.muster.node.identity.Epochs;
import io.muster.node.identity.Epochs.Origin;
import io.muster.node.link.ForwardingHeader;
import io.muster.node.link.Junctions;
import io.muster.node.link.Leadership;
import io.muster.node.link.Topic;
import io.muster.node.link.Way;
import io.muster.node.outlier.Outliers;
import io.muster.node.pile.Pulls;
import io.muster.node.replica.Replicas;
import io.muster.node.route.Relays;
import io.muster.node.route.ResultCache;
import io.muster.node.route.Router;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.PullMessage;
import io.muster.placement.Housekeeper;
import io.muster.protocol.ByteReader;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage;
import io.muster.state.core.Slots;

/** Hands each message of a peer's packet to the part of the node that it is for. */
record Inbound(
        int id,
        NodeClock clock,
        Ticker ticker,
        ClusterVersion version,
        ClusterUpgrade upgrade,
        Epochs epochs,
        Outliers outliers,
        Junctions junctions,
        Replicas groups,
        Router router,
        Relays relays,
        ResultCache results,
        PileReceiver piles,
        Pulls pulls,
        Housekeeper housekeeper) {
    /** Calls need no handshake: whichever process sends one, only the group's true primary can run it. */
    void receive(int peer, String address, byte[] packet) {
        clock.advance();
        ByteReader in = new ByteReader(packet);
        clock.observePeer(in.varint());
        if (peer != id) {
            version.readHeader(in);
        }
        if (!upgrade.admits(peer, address, in)) {
            return;
        }
        Origin origin = epochs.readHeader(peer, address, in);
        boolean forgotten = housekeeper.hasForgotten(peer);
        while (in.hasMore()) {
            Topic topic = Topic.read(in);
            if (forgotten && topic != Topic.HOUSEKEEPING && topic != Topic.HANDSHAKE) {
                return; // All that it needs is the map, which tells it to stop.
            }
            dispatch(origin, peer, Way.DIRECT, topic, in);
        }
    }

    /** The origin is that of the packet, and so a junction's unless the way is direct. */
    private void dispatch(Origin origin, int peer, Way way, Topic topic, ByteReader in) {
        if (topic != Topic.REPLICATION && topic != Topic.HOUSEKEEPING && topic.isWork()) {
            ticker.stir();
        }
        switch (topic) {
            case REPLICATION -> {
                ticker.noteInput();
                int group = in.upTo(Slots.DIRECTORY);
                RaftMessage message = MessageCodec.read(in);
                RoomReport report = RoomReport.readAfter(message, in);
                if (epochs.admits(origin)) {
                    groups.onMessage(peer, group, message, report);
                }
            }
            case CALLS -> {
                ticker.noteInput();
                junctions.noteRequest(peer, way);
                piles.onCalls(peer, CallSection.read(in));
            }
            case REPLIES -> {
                int relay = in.natural();
                int length = in.count();
                junctions.noteReplies(peer, way);
                relays.deliver(relay, in.array(), in.skip(length), length);
            }
            case SHARED_REPLIES -> {
                junctions.noteReplies(peer, way);
                results.receive(peer, way, in);
            }
            case WHO_LEADS -> {
                junctions.noteRequest(peer, way);
                groups.onWhoLeads(peer, in.natural());
            }
            case LEADERSHIP -> router.onLeadership(peer, in.upTo(Slots.DIRECTORY), Leadership.read(in));
            case PULL -> pulls.receive(peer, way, PullMessage.read(in));
            case PROBE -> junctions.onProbe(peer, way, in);
            case ECHO -> junctions.onEcho(peer, way, in);
            case LINK_CLOSED -> {
                int node = in.natural();
                pulls.onLinkClosedAt(peer, node);
                router.onLinkClosedAt(peer, node);
            }
            case SNAPSHOT_CHUNK -> ifAdmitted(origin, in, () -> groups.onSnapshotChunk(peer, in));
            case SNAPSHOT_ACK -> ifAdmitted(origin, in, () -> groups.onSnapshotAck(peer, in));
            case DIGEST -> ifAdmitted(origin, in, () -> groups.onDigest(peer, in));
            case HOUSEKEEPING -> {
                byte[] message = in.blob();
                if (epochs.admitsGossip(origin)) {
                    housekeeper.receive(peer, message);
                }
            }
            case UPGRADE -> {
                UpgradeMessage message = UpgradeMessage.read(in);
                if (epochs.admitsGossip(origin)) {
                    upgrade.onMessage(peer, message);
                }
            }
            case HANDSHAKE -> epochs.onHandshake(origin, in, changes -> housekeeper.adopt(peer, changes));
            case WATERMARKS -> epochs.onWatermarks(origin, in);
            case PULSE, PULSE_ECHO, UPLOADS, TESTIMONY, WAS_DOWN, SEGMENTS -> outliers.receive(peer, topic, in);
            case VIA -> onForwarded(origin, in);
        }
    }

    /** Apart, or its first use, in a failover, would make the JVM compile all of {@link #dispatch} again. */
    private void onForwarded(Origin origin, ByteReader in) {
        ForwardingHeader forwarding = ForwardingHeader.read(in);
        if (forwarding.destination() == id) {
            dispatch(origin, forwarding.sender(), forwarding.way(), forwarding.topic(), in);
        } else if (forwarding.topic() == Topic.SHARED_REPLIES) {
            results.passOn(forwarding, in);
        } else {
            junctions.passOn(forwarding, in);
        }
    }

    /** For messages too rare to be worth stepping over: the rest of the packet counts as lost. */
    private void ifAdmitted(Origin origin, ByteReader in, Runnable handle) {
        if (epochs.admits(origin)) {
            handle.run();
        } else {
            in.skip(in.remaining());
        }
    }
}
