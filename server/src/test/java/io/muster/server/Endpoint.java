package io.muster.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.combine.HomePiles;
import io.muster.node.env.Lane;
import io.muster.node.pile.PileMemory;
import io.muster.node.relay.Relay;
import io.muster.node.relay.RelayBudget;
import io.muster.node.relay.RelayNode;
import io.muster.node.relay.Role;
import io.muster.node.relay.WitnessedEras;
import io.muster.node.status.PathCounters;
import io.muster.node.tasks.AttemptBatchers;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.ReplyBatch;
import io.muster.placement.map.Member;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.server.client.ClientMemory;
import io.muster.server.client.RelayHost;
import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.security.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A node's port, threads and links, with queues in place of the node. */
final class Endpoint implements PeerNetwork.Receiver, RelayNode, AutoCloseable {
    static final int DESCRIPTORS = 40;

    final Address address = freeAddress();
    final BlockingQueue<byte[]> packets = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> brokenLinks = new LinkedBlockingQueue<>();

    final BlockingQueue<String> sightings = new LinkedBlockingQueue<>();
    final Descriptors descriptors = new Descriptors(DESCRIPTORS);
    final BlockingQueue<CallSection> forwarded = new LinkedBlockingQueue<>();
    final EventThread nodeThread;
    final RelayHost host;
    volatile boolean serving = true;
    volatile long now;
    volatile int leastVersion = Versions.PREVIOUS;
    volatile Runnable afterEcho = () -> {};

    private final String clusterId;
    private final int id;
    private final PeerNetwork network;
    private final Relay relay;
    private final EventThread relayThread;
    private final Listener listener;

    Endpoint(String clusterId, int id, PeerNetwork.Bounds bounds, Transport transport) {
        this(clusterId, id, bounds, transport, Security.NONE);
    }

    Endpoint(String clusterId, int id, PeerNetwork.Bounds bounds, Transport transport, Security security) {
        this(clusterId, id, bounds, transport, security, RelayHost.IDLE_MILLIS);
    }

    Endpoint(
            String clusterId,
            int id,
            PeerNetwork.Bounds bounds,
            Transport transport,
            Security security,
            long idleMillis) {
        this.clusterId = clusterId;
        this.id = id;
        nodeThread = new EventThread("node", transport);
        relayThread = new EventThread("relay", transport);
        network = new PeerNetwork(
                new PeerNetwork.Identity(clusterId, id, address, security, () -> leastVersion),
                bounds,
                nodeThread,
                transport);
        network.deliverTo(this);
        network.offloadBulk(2, transport);
        relay = new Relay(
                this,
                0,
                new int[] {0},
                new RelayBudget(1 << 20),
                new HomePiles(0, new PileMemory(0), 0, System::nanoTime, () -> {}, 0),
                new AttemptBatchers(System::nanoTime, new PileMemory(0), null),
                new WitnessedEras(),
                new PathCounters(),
                1000,
                new SplittableRandom(1),
                relayThread);
        host = new RelayHost(relay, relayThread, new ClientMemory(0), security::roleOf, idleMillis);
        relayThread.afterEachBatch(host::turn);
        nodeThread.start();
        relayThread.start();
        listener = new Listener(address, transport, descriptors, security);
        listener.serve(List.of(host), network);
    }

    static Address freeAddress() {
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(probe.getInetAddress().getHostAddress(), probe.getLocalPort());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    void send(Endpoint to, byte... packet) {
        send(to.id, to.address, packet);
    }

    void send(int peer, Address mapped, byte... packet) {
        nodeThread.execute(
                () -> network.send(peer, mapped == null ? null : mapped.toString(), Lane.DATA, packet, packet.length));
    }

    void sendBulk(Endpoint to, byte... packet) {
        nodeThread.execute(() -> network.send(to.id, to.address.toString(), Lane.BULK, packet, packet.length));
    }

    void sendControl(Endpoint to, byte... packet) {
        nodeThread.execute(() -> network.send(to.id, to.address.toString(), Lane.CONTROL, packet, packet.length));
    }

    long backlogTo(Endpoint to) {
        return CompletableFuture.supplyAsync(() -> network.backlogBytes(to.id), nodeThread)
                .join();
    }

    long bulkArrivalsFrom(int peer) {
        return network.arrivals(peer, Lane.BULK);
    }

    void resetBulk(Endpoint to) {
        nodeThread.execute(() -> network.reset(to.id, Lane.BULK));
    }

    void reset(Endpoint to) {
        nodeThread.execute(() -> network.reset(to.id));
    }

    void sendSoon(Endpoint to, byte... packet) {
        nodeThread.execute(() -> network.sendSoon(to.id, to.address.toString(), Lane.DATA, packet, packet.length));
    }

    byte[] nextPacket() throws InterruptedException {
        byte[] packet = packets.poll(20, SECONDS);
        assertThat(packet).as("the next packet at node %d", id).isNotNull();
        return packet;
    }

    int acceptedConnections() {
        return new Descriptors(DESCRIPTORS).accepted().availablePermits()
                - descriptors.accepted().availablePermits();
    }

    @Override
    public void close() {
        listener.close();
        relayThread.stop();
        network.stopBulkThreads();
        nodeThread.stop();
    }

    @Override
    public void receive(int peer, String from, byte[] packet) {
        packets.add(packet);
    }

    @Override
    public void linkClosed(int peer, String at, Lane lane) {
        brokenLinks.add(peer);
    }

    @Override
    public void sighted(int peer, String at) {
        sightings.add(peer + " at " + at);
    }

    @Override
    public int node() {
        return id;
    }

    @Override
    public String clusterId() {
        return clusterId;
    }

    @Override
    public long nowMillis() {
        return now;
    }

    @Override
    public long clusterTime() {
        return 0;
    }

    @Override
    public long largestCallBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean knowsClusterTime() {
        return true;
    }

    @Override
    public boolean isServing() {
        return serving;
    }

    @Override
    public String address() {
        return "node:7400";
    }

    @Override
    public byte[] routes() {
        return new byte[] {0, 0};
    }

    @Override
    public byte[] offer() {
        return new byte[] {0};
    }

    @Override
    public List<Member> servingMembers() {
        return List.of();
    }

    @Override
    public void forward(List<CallSection> sections) {
        forwarded.addAll(sections);
    }

    @Override
    public void checkRoutes(int[] slowGroups) {}

    /** The result is the call itself. */
    @Override
    public void callNode(byte[] call, Role role, int origin, long tag) {
        ReplyBatch replies = new ReplyBatch();
        replies.add(tag, Values.result(call));
        byte[] batch = replies.bytes().toArray();
        relay.onReplies(batch, 0, batch.length, afterEcho);
    }
}
