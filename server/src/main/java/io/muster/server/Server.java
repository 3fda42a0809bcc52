package io.muster.server;

import io.muster.ext.Extensions;
import io.muster.ext.deployed.CodeThread;
import io.muster.node.Node;
import io.muster.node.env.Lane;
import io.muster.node.env.NodeEnvironment;
import io.muster.node.env.NodeSettings;
import io.muster.node.identity.NodeIdentity;
import io.muster.node.replica.FailedStarts;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Member;
import io.muster.replication.Timing;
import io.muster.server.client.ClientMemory;
import io.muster.server.client.RelayHost;
import io.muster.server.monitor.HttpPort;
import io.muster.server.monitor.Monitor;
import io.muster.server.monitor.Traffic;
import io.muster.server.net.Address;
import io.muster.server.net.EventThread;
import io.muster.server.net.Fatal;
import io.muster.server.net.LastRun;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork;
import io.muster.server.redis.Departure;
import io.muster.server.redis.RedisPort;
import io.muster.server.security.Security;
import io.muster.state.GroupStates;
import io.muster.storage.disk.FileNames;
import io.muster.types.CodeProcess;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node on real sockets, threads and files. It owns its process, which should exit once the node has stopped. */
public final class Server implements PeerNetwork.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory();
    private static final int MOST_ADDERS = 8;
    private static final long HAND_OVER_SECONDS = 10;

    private final EventThread nodeThread;
    private final PeerNetwork peers;
    private final Node node;
    private final Traffic traffic = new Traffic();
    private final Departure redisDeparture = new Departure();

    private final Security security;
    private final CompletableFuture<Optional<String>> removed = new CompletableFuture<>();
    private final CompletableFuture<Void> readyToStop = new CompletableFuture<>();
    private @Nullable ScheduledFuture<?> alarm;
    private boolean stopping;

    private Server(
            ServerSettings settings,
            NodeIdentity identity,
            DataFolder folder,
            EventThread nodeThread,
            Transport transport,
            SidePorts sidePorts) {
        this.nodeThread = nodeThread;
        security = settings.security();
        PeerNetwork.Identity peerIdentity = new PeerNetwork.Identity(
                identity.map().clusterId(),
                identity.node(),
                settings.location().address(),
                settings.security(),
                this::leastVersionOfPeers);
        peers = new PeerNetwork(peerIdentity, PeerNetwork.Bounds.forMemory(MEMORY_BYTES), nodeThread, transport);
        peers.useSeeds(settings.seeds());
        Member self = sidePorts
                .advertise(settings.location())
                .asMember(identity.node(), identity.map().member(identity.node()));

        byte[] seed = new byte[32];
        new SecureRandom().nextBytes(seed);
        NodeEnvironment environment = new NodeEnvironment(
                self,
                folder.store(),
                folder.trial(),
                peers,
                nodeThread,
                Fatal.worker("followers"),
                Fatal.workers("adder", Math.min(Runtime.getRuntime().availableProcessors(), MOST_ADDERS)),
                System::nanoTime,
                System::currentTimeMillis,
                RandomGeneratorFactory.of("Xoshiro256PlusPlus").create(seed),
                new GroupStates(
                        SystemTypes.withBuiltIn(),
                        GroupStates.DEFAULT_FORGET_AFTER_MILLIS,
                        new Extensions(
                                new CodeProcess()::load, new CodeThread(Fatal.worker("deployed-code"), nodeThread))));
        Heap.configureFootprint();
        NodeSettings nodeSettings = NodeSettings.defaults(MEMORY_BYTES)
                .withTiming(Timing.electingAfter(settings.electionTimeout().toMillis()))
                .withHousekeeping(HousekeepingSettings.defaults()
                        .withGraceMillis(settings.repairAfter().toMillis()));
        node = new Node(identity, folder.contents(), nodeSettings, environment);
        security.onFolderTaken();
        node.reportCredentials(security::status);
        node.enforceTenantQuotas(security::tenantQuotas);
        if (settings.staysAlone()) {
            node.stayAlone();
        }
    }

    /** Returns once the node serves, or throws {@code StartFailure}. A blank node waits here until it has joined. */
    public static Server start(ServerSettings settings) {
        Transport transport = Transport.best();
        EventThread nodeThread = new EventThread("node", transport);
        DataFolder folder = new DataFolder(settings.data(), nodeThread);
        Descriptors descriptors = Descriptors.ofThisProcess();
        Listener listener = new Listener(settings.listen(), transport, descriptors, settings.security());
        SidePorts sidePorts = new SidePorts(settings, transport, descriptors);

        folder = new Bootstrap(settings, listener).admitted(folder, nodeThread);
        NodeIdentity identity = Objects.requireNonNull(folder.identity());
        ByteBuffer startNote = folder.store().startNote();
        if (!folder.trial().isOn()) { // An earlier release's folder is left as it is, and keeps no note.
            FailedStarts.noteEnding(startNote, LastRun.replace(settings.data().resolve(FileNames.LAST_RUN)));
        }
        Thread onSignal = new Thread(() -> FailedStarts.noteStop(startNote));
        Runtime.getRuntime().addShutdownHook(onSignal);
        Server server;
        try {
            server = new Server(settings, identity, folder, nodeThread, transport, sidePorts);
        } catch (RuntimeException | Error e) {
            Runtime.getRuntime().removeShutdownHook(onSignal); // Every later failure halts, which runs no hook.
            LastRun.noteFailure(e);
            throw e;
        }
        List<RelayHost> relays = server.startThreads(settings.threads(), transport);
        listener.serve(relays, server.peers);
        server.serveSidePorts(sidePorts, relays, settings.location().address());
        LOG.info(
                "Node {} of cluster {} listens on {} ({}; {}; relays: {})",
                identity.node(),
                identity.map().clusterId(),
                settings.listen(),
                transport.name(),
                settings.security(),
                relays.size());
        return server;
    }

    /** Blocks until the node is removed from its cluster, or is fenced off by another process. Then it says why. */
    public Optional<String> awaitDismissal() {
        return removed.join();
    }

    /** Hands over the node's primaries and moves its clients on. Waits a bounded time for that. */
    public void stop() {
        LOG.info("Stopping");
        redisDeparture.stopCalls(); // First, since a node that has handed over passes no calls on.
        readyToStop.completeOnTimeout(null, HAND_OVER_SECONDS, TimeUnit.SECONDS);
        nodeThread.execute(() -> {
            stopping = true;
            node.beginShutdown();
        });
        readyToStop.join();
        redisDeparture.deliverReplies();
        LOG.info("Stopped");
    }

    @Override
    public void receive(int peer, String address, byte[] packet) {
        node.receive(peer, address, packet);
    }

    @Override
    public void linkClosed(int peer, @Nullable String address, Lane lane) {
        node.linkClosed(peer, address, lane);
    }

    @Override
    public void sighted(int peer, String address) {
        node.sighted(peer, address);
    }

    private int leastVersionOfPeers() {
        return node.version().leastOfPeers();
    }

    private List<RelayHost> startThreads(ServerSettings.Threads counts, Transport transport) {
        List<EventThread> threads = new ArrayList<>();
        for (int i = 0; i < counts.relayThreads(); i++) {
            threads.add(new EventThread("relay-" + i, transport));
            threads.getLast().paceWhenBusy();
        }
        ClientMemory memory = new ClientMemory(MEMORY_BYTES);
        List<RelayHost> relays = new ArrayList<>();
        threads.forEach(thread -> relays.add(hostRelay(thread, memory)));
        if (counts.relayOnNodeThread() || relays.isEmpty()) {
            relays.add(hostRelay(nodeThread, memory));
        } else { // There are cores to spare.
            nodeThread.pollWhile(node::isWorthPolling);
            relays.forEach(host -> host.thread().pollWhile(host.relay()::hasLoneCaller));
        }
        peers.deliverTo(this);
        peers.offloadBulk(counts.bulkThreads(), transport);
        nodeThread.afterEachBatch(this::turn);
        nodeThread.start();
        threads.forEach(EventThread::start);
        return relays;
    }

    private void serveSidePorts(SidePorts ports, List<RelayHost> relays, Address address) {
        Monitor monitor = new Monitor(node, nodeThread, traffic, ports.descriptors::openClients, ports.thread());
        ports.serve(
                new RedisPort(node.map().clusterId(), security::roleOf, MEMORY_BYTES, redisDeparture),
                relays,
                new HttpPort(monitor, address.toString(), security::client, security::roleOf));
    }

    private RelayHost hostRelay(EventThread thread, ClientMemory memory) {
        RelayHost host = new RelayHost(node.newRelay(thread), thread, memory, security::roleOf, RelayHost.IDLE_MILLIS);
        host.relay().meterWith(traffic.newMeter());

        thread.afterEachBatch(host::turn);
        return host;
    }

    private void wakeWithin(long millis) {
        if (alarm == null || alarm.isDone() || alarm.getDelay(TimeUnit.MILLISECONDS) > millis) {
            if (alarm != null) {
                alarm.cancel(false);
            }
            alarm = nodeThread.after(millis, () -> {});
        }
    }

    private boolean turn() {
        boolean again = node.turn();
        wakeWithin(node.millisUntilTick());
        redisDeparture.setDraining(node.isDraining());
        if (stopping && node.isReadyToStop()) {
            readyToStop.complete(null);
        }
        if (node.isRemoved() || node.fencedBecause() != null) {
            removed.complete(Optional.ofNullable(node.fencedBecause()));
        }
        return again;
    }
}
