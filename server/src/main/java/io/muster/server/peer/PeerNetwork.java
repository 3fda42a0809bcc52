package io.muster.server.peer;

import io.muster.node.env.Inflow;
import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.SegmentCounts;
import io.muster.placement.map.Member;
import io.muster.protocol.Payload;
import io.muster.protocol.Versions;
import io.muster.server.net.Address;
import io.muster.server.net.DirectMemory;
import io.muster.server.net.DirectMemory.Use;
import io.muster.server.net.EventThread;
import io.muster.server.net.HeapMemory;
import io.muster.server.net.TcpLosses;
import io.muster.server.net.Transport;
import io.muster.server.security.Security;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's links to its peers: one for each peer, address and lane, opened on demand. Two processes that claim to
 * be one node therefore never take each other's links. Owned by the node thread. */
public final class PeerNetwork implements Network {
    /** No node has this id, so whichever gets the greeting refuses it, and notes who sent it. */
    private static final int ANY_NODE = Member.MAX_ID + 1;

    /** The same, from a sender that expects nobody at the address. */
    public static final int FORMER_NODE = ANY_NODE + 1;

    private static final long LEAST_ARRIVING_BYTES = 32 << 20;

    /** A link may always queue this much, so that heartbeats get through whatever else is held. */
    private static final int UNCOUNTED_QUEUE_BYTES = 64 << 10;

    /** What arrives from the links. */
    public interface Receiver {
        void receive(int peer, String address, byte[] packet);

        void linkClosed(int peer, @Nullable String address, Lane lane);

        /** A member at this address dialed in search of another node, or of any. */
        void sighted(int peer, String address);
    }

    /**
     * Who this node is to its peers, and how it and they prove that.
     *
     * @param leastVersion that a peer must speak. Any thread may ask
     */
    public record Identity(String clusterId, int node, Address address, Security security, IntSupplier leastVersion) {}

    /**
     * What the links may hold, and when one is given up.
     *
     * @param queuedBytes a link with more than this waiting to be sent counts as broken
     * @param idleMillis a link that carries nothing for between once and twice this long is closed
     * @param arrivingBytes for the packets that are arriving on all links together, though one of any size gets in
     * @param sending bounds what all links together have waiting to be sent
     */
    public record Bounds(long queuedBytes, long idleMillis, long arrivingBytes, DirectMemory sending) {
        public Bounds(long queuedBytes, long idleMillis) {
            this(queuedBytes, idleMillis, LEAST_ARRIVING_BYTES, DirectMemory.OF_NODE);
        }

        public static Bounds forMemory(long memoryBytes) {
            return new Bounds(
                    Math.clamp(memoryBytes / 4, 96 << 20, 256 << 20),
                    60_000,
                    Math.max(LEAST_ARRIVING_BYTES, memoryBytes / 16),
                    DirectMemory.OF_NODE);
        }
    }

    private final Identity self;
    private final Bounds bounds;
    private final PeerMemory memory;
    private final EventThread thread;
    private final Bootstrap dialer;
    private final LinkPacer pacer;
    private final StallWatch stalls;
    private final Prober prober;
    private List<Address> seeds = List.of();
    private final Map<Integer, List<Peer>> peers = new HashMap<>();
    private @Nullable Receiver receiver;
    private @Nullable BulkLinks bulk;

    public PeerNetwork(Identity self, Bounds bounds, EventThread nodeThread, Transport transport) {
        this(self, bounds, new PeerMemory(bounds.arrivingBytes()), nodeThread, transport);
    }

    PeerNetwork(Identity self, Bounds bounds, PeerMemory memory, EventThread nodeThread, Transport transport) {
        this.memory = memory;
        this.self = self;
        this.bounds = bounds;
        thread = nodeThread;
        pacer = new LinkPacer(nodeThread);
        stalls = new StallWatch(nodeThread);
        prober = new Prober(nodeThread, transport, self.security());
        dialer = dialerOn(nodeThread, transport);
        if (Epoll.isAvailable()) {
            HighDescriptors.prepare();
        }
        nodeThread.every(bounds.idleMillis(), () -> peers.values().forEach(all -> all.forEach(Peer::retireIdleLinks)));
    }

    /** Call it before the node thread starts. */
    public void deliverTo(Receiver node) {
        receiver = node;
    }

    /** Moves the bulk lane to so many threads of its own. Call it before the node thread starts. */
    public void offloadBulk(int threads, Transport transport) {
        bulk = threads == 0 ? null : new BulkLinks(this, threads, transport);
    }

    /** Closes the bulk lane's links. The node thread must still be running. */
    public void stopBulkThreads() {
        if (bulk != null) {
            bulk.stop();
        }
    }

    @Override
    public void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        send(peer, address, lane, packet, length, false);
    }

    @Override
    public void sendSoon(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
        send(peer, address, lane, packet, length, true);
    }

    private void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length, boolean mayWait) {
        if (dropsForLackOfRoom(peer, address, lane, length)) {
            return;
        }
        if (bulk != null && lane == Lane.BULK) {
            bulk.send(peer, address, Payload.copyOf(packet, 0, length));
        } else {
            peer(peer, address).link(lane).send(packet, length, mayWait);
        }
    }

    @Override
    public void send(int peer, @Nullable String address, Lane lane, Payload packet) {
        int length = packet.length();
        if (dropsForLackOfRoom(peer, address, lane, length)) {
            return;
        }
        if (bulk != null && lane == Lane.BULK) {
            bulk.send(peer, address, packet);
        } else {
            peer(peer, address).link(lane).send(packet);
        }
    }

    @Override
    public boolean hasRoomFor(long bytes) {
        return hasRoomFor(bytes, Use.PUT_OFF);
    }

    private boolean hasRoomFor(long bytes, Use use) {
        return bounds.sending().hasRoomFor(bytes + (bulk == null ? 0 : bulk.unframedBytes()), use);
    }

    @Override
    public boolean tryAdmit(Inflow inflow, int bytes) {
        return HeapMemory.OF_NODE.tryAdmit(inflow, bytes);
    }

    /** The peer that is furthest behind loses its links too, or it could keep all others from sending. */
    private boolean dropsForLackOfRoom(int peer, @Nullable String address, Lane lane, int length) {
        boolean offloaded = bulk != null && lane == Lane.BULK;
        long queued = bulk != null && offloaded
                ? bulk.backlogBytes(peer)
                : peer(peer, address).link(lane).queuedBytes();
        if (queued + length <= UNCOUNTED_QUEUE_BYTES || hasRoomFor(length, Use.PEER)) {
            return false;
        }
        knownPeers()
                .filter(other -> backlogBytes(other) > length)
                .max(Comparator.comparingLong(this::backlogBytes))
                .ifPresent(this::reset);
        withOwner(peer, lane, owner -> owner.peer(peer, address).link(lane).overflow());
        return true;
    }

    private void withOwner(int peer, Lane lane, Consumer<PeerNetwork> action) {
        if (bulk != null && lane == Lane.BULK) {
            bulk.execute(peer, action);
        } else {
            action.accept(this);
        }
    }

    /**
     * After a failover, a busy link's backlog is large enough for the bulk lane. A link that was dialed only then would wait
     * to be accepted behind all the clients of the node that failed.
     */
    void keepBulkOpen(int peer, @Nullable String address) {
        withOwner(
                peer,
                Lane.BULK,
                owner -> owner.peer(peer, address).link(Lane.BULK).keepOpen());
    }

    @Override
    public long backlogBytes(int peer) {
        long bytes = bulk == null ? 0 : bulk.backlogBytes(peer);
        for (Peer each : addressesOf(peer)) {
            bytes += each.backlogBytes();
        }
        return bytes;
    }

    @Override
    public long backlogBytes() {
        return knownPeers().mapToLong(this::backlogBytes).sum();
    }

    private Stream<Integer> knownPeers() {
        return Stream.concat(
                        List.copyOf(peers.keySet()).stream(), bulk == null ? Stream.empty() : bulk.peers().stream())
                .distinct();
    }

    @Override
    public void reset(int peer) {
        addressesOf(peer).forEach(Peer::reset);
        if (bulk != null) {
            bulk.execute(peer, owner -> owner.reset(peer));
        }
    }

    @Override
    public void reset(int peer, Lane lane) {
        withOwner(
                peer,
                lane,
                owner -> owner.addressesOf(peer).forEach(each -> each.link(lane).abort()));
    }

    @Override
    public long arrivals(int peer, Lane lane) {
        return memory.arrivals(peer, lane).count();
    }

    @Override
    public SegmentCounts takeSegments(int peer) {
        return addressesOf(peer).stream()
                .flatMap(each -> Stream.of(each.link(Lane.CONTROL), each.link(Lane.DATA)))
                .map(PeerLink::takeSegments)
                .reduce(SegmentCounts.NONE, SegmentCounts::plus);
    }

    /** Call it before the node thread starts. */
    public void useSeeds(List<Address> addresses) {
        seeds = addresses;
    }

    @Override
    public void probeAtSeeds() {
        byte[] hello = new PeerHello(self.clusterId(), self.node(), ANY_NODE, Lane.CONTROL, self.address()).encode();
        seeds.forEach(seed -> prober.probe(seed, hello));
    }

    @Override
    public void probeAtFormer(String address) {
        byte[] hello = new PeerHello(self.clusterId(), self.node(), FORMER_NODE, Lane.CONTROL, self.address()).encode();
        var _ = prober.probe(Address.parse(address), hello);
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
        return isTooOld(hello) ? Versions.REFUSAL_OF_PREVIOUS_RELEASE : null;
    }

    private boolean isTooOld(PeerHello hello) {
        return hello.highest() < self.leastVersion().getAsInt();
    }

    /** Takes over a connection, from the thread that read its greeting. The peer sends no more until we answer. */
    public void adopt(Channel channel, PeerHello hello) {
        if (bulk != null && hello.lane() == Lane.BULK) {
            bulk.adopt(channel, hello);
            return;
        }
        channel.pipeline().addLast(new ResetCloser());
        channel.deregister()
                .addListener(_ -> thread.loop()
                        .register(channel)
                        .addListener(_ -> thread.execute(() -> {
                            if (channel.isActive()) {
                                peer(hello.from(), hello.address().toString())
                                        .link(hello.lane())
                                        .offer(channel);
                            }
                        })));
    }

    /** A greeting that was not for this node still tells where its sender is. Any thread may call it. */
    public void noticeRefused(PeerHello hello) {
        if (hello.clusterId().equals(self.clusterId()) && !isTooOld(hello)) {
            thread.execute(
                    () -> receiver().sighted(hello.from(), hello.address().toString()));
        }
    }

    Peer peer(int id, @Nullable String address) {
        List<Peer> known = addressesOf(id);
        for (Peer peer : known) {
            if (Objects.equals(peer.address(), address)) {
                return peer;
            }
        }
        known.add(new Peer(this, id, address));
        return known.getLast();
    }

    private List<Peer> addressesOf(int id) {
        return peers.computeIfAbsent(id, _ -> new ArrayList<>(1));
    }

    static Bootstrap dialerOn(EventThread thread, Transport transport) {
        return new Bootstrap()
                .group(thread.loop())
                .channelFactory(transport.sockets())
                .option(ChannelOption.ALLOCATOR, Transport.BUFFERS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        TcpLosses.resendSooner(channel);
                        channel.pipeline().addLast(new ResetCloser());
                    }
                });
    }

    Identity self() {
        return self;
    }

    Bounds bounds() {
        return bounds;
    }

    PeerMemory memory() {
        return memory;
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

    StallWatch stalls() {
        return stalls;
    }

    Receiver receiver() {
        return Objects.requireNonNull(receiver);
    }
}
