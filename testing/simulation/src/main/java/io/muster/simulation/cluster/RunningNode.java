package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MICROSECOND;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.ext.deployed.CodeThread;
import io.muster.node.Node;
import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeEnvironment;
import io.muster.node.env.SegmentCounts;
import io.muster.node.identity.NodeIdentity;
import io.muster.node.relay.Connection;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.node.relay.Session;
import io.muster.node.replica.GroupReplica;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.PathEvent;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.simulation.kernel.SimulatedThread;
import io.muster.simulation.kernel.World;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One life of a real {@link Node} and its relays, on simulated threads and links. It does the server's job. */
public final class RunningNode {
    private final Cluster cluster;
    private final Machine machine;
    private final World world;
    private final Dice dice;
    private final SimulatedProcess process;
    private final SimulatedThread thread;
    private final Store store;
    private final Node node;
    private final Map<GroupReplica, Long> handedOver = new WeakHashMap<>();
    private final List<RelayThread> relays = new ArrayList<>();
    private final Set<ClientSocket> sockets = new LinkedHashSet<>();
    private final Set<Machine> peers = new LinkedHashSet<>();
    private Map<PathEvent, Long> tallied = Map.of();
    private boolean stopping;

    RunningNode(
            Cluster cluster,
            Machine machine,
            SimulatedProcess process,
            NodeIdentity identity,
            Store store,
            Store.Contents contents) {
        this.cluster = cluster;
        this.machine = machine;
        this.world = cluster.world();
        this.dice = world.newDice();
        this.process = process;
        this.store = store;
        this.thread = new SimulatedThread(world, process, this::wakeDelay, this::turn);
        CodeThread codeThread = new CodeThread(
                new SimulatedThread(world, process, this::backupDelay, () -> SimulatedThread.SLEEP), thread);
        WatchedStates states =
                new WatchedStates(cluster.setup().states(codeThread, machine::canRunCode), machine, cluster.history());
        NodeEnvironment environment = new NodeEnvironment(
                machine.member(),
                store,
                machine.trial(),
                new Links(),
                thread,
                new SimulatedThread(world, process, this::backupDelay, this::countDeferred),
                task -> process.after(backupDelay(), task),
                process::nanoTime,
                machine::wallClockMillis,
                dice.split(),
                states);
        this.node = new Node(identity, contents, cluster.setup().nodeOn(machine), environment);
        for (int i = 0; i < cluster.setup().relays; i++) {
            relays.add(new RelayThread());
        }
        thread.wake();
    }

    public Node node() {
        return node;
    }

    public NodeStatus status() {
        return node.status();
    }

    /** Adds to the world's tally what the node has counted since the last time. */
    void tallyEvents() {
        Map<PathEvent, Long> events = status().events();
        events.forEach((event, count) -> world.tally().add(event.label(), count - tallied.getOrDefault(event, 0L)));
        tallied = events;
    }

    public Store store() {
        return store;
    }

    public SimulatedProcess process() {
        return process;
    }

    /** Runs a task on the node's own thread. */
    public void execute(Runnable task) {
        thread.execute(task);
    }

    void beginShutdown() {
        execute(() -> {
            stopping = true;
            node.beginShutdown();
        });
    }

    private long wakeDelay() {
        return dice.nextLong(MICROSECOND, cluster.setup().wakeDelay);
    }

    /** Often long enough for the node thread to need the state first. */
    private long backupDelay() {
        return wakeDelay() << dice.nextInt(8);
    }

    private long countDeferred() {
        world.count(machine, "turns of a follower thread");
        return SimulatedThread.SLEEP;
    }

    /** Whether the replica's last entry was left to the other thread in an earlier turn, and audited then. */
    boolean hasHandedOver(GroupReplica replica) {
        return handedOver.getOrDefault(replica, -1L) == replica.appliedIndex();
    }

    /** A primary relies on a slow entry when it hands it over. By the time that it runs, the term may be another. */
    private void auditSlowEntries() {
        for (GroupReplica replica : node.replicas()) {
            if (replica.isBusy() && !hasHandedOver(replica)) {
                handedOver.put(replica, replica.appliedIndex());
                if (replica.report().primary() == node.id()) {
                    machine.audit()
                            .applying(
                                    replica.report(),
                                    replica.replica.log().membership().swapping());
                }
            }
            if (replica.commitIndex() > replica.appliedIndex()
                    && replica.report().primary() == node.id()) {
                machine.audit()
                        .committedAhead(
                                replica.report(),
                                replica.replica.log().membership().swapping(),
                                replica.commitIndex());
            }
        }
    }

    private long turn() {
        boolean more = node.turn();
        auditSlowEntries();
        if (node.isRemoved()) {
            machine.retire();
        } else if (node.fencedBecause() != null) {
            machine.fenced();
        } else if (stopping && node.isReadyToStop()) {
            world.count(machine, "graceful stop completed");
            machine.exit();
        }
        return more ? 0 : node.millisUntilTick() * MILLISECOND;
    }

    void receive(Machine from, Lane lane, byte @Nullable [] packet) {
        int peer = from.id();
        String address = from.address();
        if (packet == null) {
            execute(() -> node.linkClosed(peer, address, lane));
        } else {
            peers.add(from);
            execute(() -> node.receive(peer, address, packet.clone()));
        }
    }

    RelayThread accept(ClientSocket socket) {
        sockets.add(socket);
        return dice.pick(relays);
    }

    void forget(ClientSocket socket) {
        sockets.remove(socket);
    }

    /** What the kernel does for a process that has ended. */
    void closeSockets() {
        peers.forEach(peer -> cluster.network().tellClosed(machine, peer));
        sockets.forEach(ClientSocket::closeFromNode);
    }

    @Override
    public String toString() {
        return process.toString();
    }

    private final class Links implements Network {
        private final Map<Integer, SegmentCounts> segments = new HashMap<>();

        @Override
        public void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {
            Machine to = address == null ? null : cluster.findMachineAt(address);
            if (to == null || to.id() != peer) {
                if (to != null) {
                    probeAt(to);
                }
                process.after(cluster.network().delay(), () -> execute(() -> node.linkClosed(peer, address, lane)));
                return;
            }
            peers.add(to);
            byte[] bytes = Arrays.copyOf(packet, length);
            world.witness(bytes);
            machine.countSent(length);
            var sent = new SimulatedNetwork.Packet(machine, to, lane, bytes);
            if (lane != Lane.BULK) {
                segments.merge(
                        peer,
                        new SegmentCounts(1, cluster.network().needsResending(sent) ? 1 : 0),
                        SegmentCounts::plus);
            }
            cluster.network().send(sent);
        }

        @Override
        public SegmentCounts takeSegments(int peer) {
            return Objects.requireNonNullElse(segments.remove(peer), SegmentCounts.NONE);
        }

        @Override
        public void probeAtSeeds() {
            cluster.joinOptions().reviseIfAllHaveMoved(machine, node.map());
            cluster.joinOptions().seedsOf(machine).forEach(this::probeAt);
        }

        @Override
        public void probeAtFormer(String address) {
            Machine to = cluster.findMachineAt(address);
            if (to != null) {
                probeAt(to);
            }
        }

        private void probeAt(Machine to) {
            String from = machine.address();
            String clusterId = machine.clusterId();
            world.after(cluster.network().delay(), () -> {
                RunningNode host = to.running();
                if (host != null && to.clusterId().equals(clusterId)) {
                    host.execute(() -> host.node.sighted(machine.id(), from));
                }
            });
        }

        @Override
        public void reset(int peer, Lane lane) {
            for (Machine to : peers) {
                if (to.id() == peer) {
                    cluster.network().tellClosed(machine, to, lane);
                    receive(to, lane, null);
                }
            }
        }

        @Override
        public long backlogBytes() {
            return cluster.network().uplinks().backlogBytesOf(machine, world.now());
        }

        @Override
        public long arrivals(int peer, Lane lane) {
            boolean arriving = lane == Lane.BULK
                    && peers.stream()
                            .anyMatch(from ->
                                    from.id() == peer && cluster.network().isCarryingBulk(from, machine));
            return arriving ? world.now() : 0;
        }

        @Override
        public void reset(int peer) {
            peers.stream()
                    .filter(to -> to.id() == peer)
                    .forEach(to -> cluster.network().tellClosed(machine, to));
        }
    }

    final class RelayThread implements Executor {
        private final SimulatedThread thread =
                new SimulatedThread(world, process, RunningNode.this::wakeDelay, this::turn);
        private final Relay relay = node.newRelay(thread);

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }

        Session open(Connection connection) {
            return relay.open(connection, _ -> Role.OPERATOR);
        }

        private long turn() {
            if (relay.turn()) {
                return 0;
            }
            long tickMillis = relay.needsTicks() ? Relay.TICK_MILLIS : Relay.RESTING_TICK_MILLIS;
            return relay.hasPending()
                    ? Math.min(relay.nanosUntilDue(), tickMillis * MILLISECOND)
                    : SimulatedThread.SLEEP;
        }
    }
}
