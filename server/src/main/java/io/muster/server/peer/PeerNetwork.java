package io.muster.server.peer;

import io.muster.node.Lane;
import io.muster.node.Network;
import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.Transport;
import io.muster.server.security.Security;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node's links to its peers: one for each peer and lane, opened on demand. Owned by the node thread. */
public final class PeerNetwork implements Network {
    /** What arrives from the links. */
    public interface Receiver {
        void receive(int peer, byte[] packet);

        void linkClosed(int peer);
    }

    /** Who this node is to its peers, and how it and they prove that. */
    public record Identity(String clusterId, int node, Address address, Security security) {}

    /**
     * When a link is given up.
     *
     * @param queuedBytes a link with more than this waiting to be sent counts as broken
     * @param idleMillis a link that carries nothing for between once and twice this long is closed
     */
    public record Bounds(long queuedBytes, long idleMillis) {
        public static Bounds forMemory(long memoryBytes) {
            return new Bounds(Math.clamp(memoryBytes / 4, 96 << 20, 256 << 20), 60_000);
        }
    }

    private final Identity self;
    private final Bounds bounds;
    private final EventThread thread;
    private final Bootstrap dialer;
    private final LinkPacer pacer;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private @Nullable Receiver receiver;

    public PeerNetwork(Identity self, Bounds bounds, EventThread nodeThread, Transport transport) {
        this.self = self;
        this.bounds = bounds;
        thread = nodeThread;
        pacer = new LinkPacer(nodeThread);
        dialer = new Bootstrap()
                .group(nodeThread.loop())
                .channelFactory(transport.sockets())
                .option(ChannelOption.ALLOCATOR, Transport.BUFFERS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ResetCloser());
                    }
                });
        nodeThread.every(bounds.idleMillis(), () -> peers.values().forEach(Peer::retireIdleLinks));
    }

    /** Call it before the node thread starts. */
    public void deliverTo(Receiver node) {
        receiver = node;
    }

    @Override
    public void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        link(peer, address, lane).send(packet, length, false);
    }

    @Override
    public void sendSoon(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        link(peer, address, lane).send(packet, length, true);
    }

    @Override
    public long backlogBytes(int peer) {
        return peer(peer).link(Lane.DATA).queuedBytes()
                + peer(peer).link(Lane.BULK).queuedBytes();
    }

    @Override
    public void reset(int peer) {
        peer(peer).reset();
    }

    /** Whether the other end of an accepted connection may greet as a node at all. Any thread may ask. */
    public boolean admits(Channel accepted) {
        return self.security().isNode(accepted);
    }

    /** Why this greeting is not for us, or null if it is. Any thread may ask. */
    public @Nullable String objectionTo(PeerHello hello) {
        if (!hello.clusterId().equals(self.clusterId())) {
            return self.address() + " belongs to another cluster, " + self.clusterId();
        }
        if (hello.to() != self.node() || hello.from() == self.node()) {
            return self.address() + " is node " + self.node() + ", so node " + hello.from() + " cannot reach node "
                    + hello.to() + " there";
        }
        return null;
    }

    /** Takes over a connection, from the thread that read its greeting. The peer sends no more until we answer. */
    public void adopt(Channel channel, PeerHello hello) {
        channel.pipeline().addLast(new ResetCloser());
        channel.deregister()
                .addListener(_ -> thread.loop()
                        .register(channel)
                        .addListener(_ -> thread.execute(() -> {
                            if (channel.isActive()) {
                                Peer peer = peer(hello.from());
                                peer.announced(hello.address());
                                peer.link(hello.lane()).offer(channel);
                            }
                        })));
    }

    private Link link(int id, @Nullable String address, Lane lane) {
        Peer peer = peer(id);
        peer.mapSays(address);
        return peer.link(lane);
    }

    private Peer peer(int id) {
        Peer peer = peers.get(id);
        if (peer == null) {
            peer = new Peer(this, id);
            peers.put(id, peer);
        }
        return peer;
    }

    Identity self() {
        return self;
    }

    Bounds bounds() {
        return bounds;
    }

    EventThread thread() {
        return thread;
    }

    Bootstrap dialer() {
        return dialer;
    }

    LinkPacer pacer() {
        return pacer;
    }

    Receiver receiver() {
        return Objects.requireNonNull(receiver);
    }
}
