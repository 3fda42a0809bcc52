package io.muster.node;

import io.muster.node.group.Condition;
import io.muster.node.group.Group;
import io.muster.node.group.Groups;
import io.muster.node.group.Services;
import io.muster.node.link.Junctions;
import io.muster.node.link.Leadership;
import io.muster.node.link.NodeClock;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.relay.Envelopes;
import io.muster.node.relay.Home;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Role;
import io.muster.placement.ClusterMap;
import io.muster.placement.Housekeeper;
import io.muster.placement.LocalNode;
import io.muster.placement.Member;
import io.muster.placement.ReplicaReport;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.replication.MessageCodec;
import io.muster.state.Slots;
import io.muster.storage.Store;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole node, with no sockets, threads or clocks of its own. One thread owns it: that thread hands it packets and
 * runs its tasks, and calls {@link #turn()} after each batch of them and no later than {@link #millisUntilTick()} says.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    /** A node that hears no peer for this long after its start goes by its own cluster time. */
    private static final long START_ALONE_MILLIS = 1000;

    /** Time for a stopping node's last clients to move, and then again for its last replies to get out. */
    private static final long LINGER_MILLIS = 200;

    /** Applying less than this takes less time than the extra packets that would go out before it. */
    private static final long WORTH_SENDING_FIRST_BYTES = 8 << 10;

    private static final long HOUSEKEEPING_MILLIS = 40;

    private final int id;
    private final NodeSettings settings;
    private final Surroundings outside;
    private final NodeClock clock;
    private final Ticker ticker;
    private final Peers peers;
    private final Junctions junctions;
    private final CatchUp catchUp = new CatchUp();
    private final Relays relays;
    private final Postbox postbox;
    private final Condition condition;
    private final Groups groups;
    private final Router router;
    private final Home home = new RelayHome();
    private final SystemCalls systemCalls;
    private final Fencing fencing;
    private final Housekeeper housekeeper;
    private final long startedAt;
    private volatile ClusterMap map;
    private volatile boolean serving;
    private byte[] activity = {};
    private boolean stopping;
    private boolean sheddingClients;
    private boolean hadInput;

    private long writtenAtLastTick;
    private long nextHousekeepingAt;
    private long lastNeededAt;

    /** Restores the snapshots and replays the log, which takes time in proportion to the data. */
    public Node(Seat seat, Store.Contents contents, NodeSettings settings, Surroundings outside) {
        this.settings = settings;
        this.outside = outside;
        id = seat.node();
        map = seat.map();
        clock = new NodeClock(outside.nanoClock());
        ticker = new Ticker(clock, settings);
        peers = new Peers(
                id,
                outside.network(),
                clock,
                node -> map().addressOf(node),
                packet -> outside.nodeThread().execute(() -> receive(seat.node(), packet)));
        junctions = new Junctions(id, peers, clock, settings.directNodes());
        relays = new Relays(settings.queuedBytes() + 2L * Limits.MAX_FRAME_BYTES);
        postbox = new Postbox(id, peers, junctions, relays, settings.queuedBytes());
        condition = new Condition(outside.store(), settings);
        groups = new Groups(new Services(
                id,
                settings,
                clock,
                outside.random(),
                outside.store(),
                outside.states(),
                outside.backupThread(),
                peers,
                junctions,
                postbox,
                condition,
                group -> map().nodesOf(group)));
        router = new Router(id, map, clock, peers, junctions, relays, groups::onCalls, settings.timing());
        systemCalls = new SystemCalls(newRelay(outside.nodeThread()), clock, outside.nodeThread());
        fencing = new Fencing(outside.states(), systemCalls);
        groups.load(contents);
        startedAt = clock.now();
        serving = map.servingAddresses().size() == 1 && !groups.all().isEmpty();
        housekeeper =
                new Housekeeper(new Housekeeping(), map, settings.housekeeping(), outside.random(), outside.self());
    }

    /** Makes a relay that the given thread will own. */
    public Relay newRelay(Executor relayThread) {
        // Client ids are 128 random bits, so they need a generator with more state than that.
        byte[] seed = new byte[32];
        outside.random().nextBytes(seed);
        RandomGenerator random = RandomGeneratorFactory.of("Xoshiro256PlusPlus").create(seed);
        Relay relay = new Relay(
                home,
                relays.count(),
                router.groupIds(),
                settings.queuedBytes(),
                settings.forgetAfterMillis() / 2,
                random);
        relays.add(relay, relayThread);
        return relay;
    }

    /** Takes a packet from a peer. The array is kept, and must not change. */
    public void receive(int peer, byte[] packet) {
        clock.advance();
        peers.heardFrom(peer);
        try {
            ByteReader in = new ByteReader(packet);
            clock.observePeer(in.varint());
            if (!serving && !stopping && peer != id) {
                serving = true;
            }
            while (in.hasMore()) {
                dispatch(peer, peer, Topic.read(in), in);
            }
        } catch (MalformedException e) {
            LOG.error("Node {} sent a malformed packet: {}", peer, e.getMessage());
            outside.network().reset(peer);
        }
    }

    /** A link to the peer broke or could not be opened, so packets may have been lost. */
    public void linkClosed(int peer) {
        stir();
        junctions.onLinkClosed(peer);
        groups.onLinkClosed(peer);
        router.onLinkClosed(peer);
    }

    /** Steps the groups that have work, then writes the log once and each link once. Returns whether work is left. */
    public boolean turn() {
        clock.advance();
        if (ticker.takeDue()) {
            tick(clock.now());
        }
        // In order of who is waiting: disks and peers for entries, then callers for results. Nobody waits for backups.
        long unappliedBytes = groups.replicate();
        outside.store().flush();
        if (unappliedBytes >= WORTH_SENDING_FIRST_BYTES) {
            peers.flush();
        }
        groups.serve();
        systemCalls.turn();
        postbox.flush();
        peers.flush();
        boolean more = groups.applyAsBackup();
        more |= groups.stepBackground(!hadInput && !more);
        hadInput = false;
        outside.store().flush();
        peers.flush();
        clock.expectSleep(millisUntilTick());
        return more;
    }

    /** Any turn may bring the next tick forward. */
    public long millisUntilTick() {
        return Math.max(1, ticker.nextAt() - clock.now());
    }

    /** Hands over this node's primaries and sends its clients elsewhere. */
    public void beginShutdown() {
        stir();
        stopping = true;
        condition.stop();
    }

    public boolean isReadyToStop() {
        return stopping && clock.now() - lastNeededAt >= 2 * LINGER_MILLIS;
    }

    public boolean isRemoved() {
        return housekeeper.isRemoved();
    }

    public int id() {
        return id;
    }

    public boolean isServing() {
        return serving && !stopping;
    }

    /** Sets what an operator gets from {@code $node activity}. The node does not look inside. */
    public void publishActivity(byte[] latest) {
        activity = latest;
    }

    byte[] activity() {
        return activity;
    }

    public ClusterMap map() {
        return map;
    }

    public NodeStatus status() {
        return new NodeStatus(
                id,
                map.version(),
                reports(),
                condition.isFull(),
                outside.store().logBytes(),
                groups.digestsCompared(),
                groups.digestMismatches());
    }

    /** This node's replicas, for looking at. */
    public Collection<Group> replicas() {
        return Collections.unmodifiableCollection(groups.all());
    }

    private List<ReplicaReport> reports() {
        return groups.all().stream().map(Group::report).toList();
    }

    /** The peer that brought a message is its sender, or a junction. */
    private void dispatch(int peer, int broughtBy, Topic topic, ByteReader in) {
        if (topic != Topic.REPLICATION && topic != Topic.HOUSEKEEPING) {
            ticker.stir();
        }
        switch (topic) {
            case REPLICATION -> {
                hadInput = true;
                groups.onMessage(peer, in.upTo(Slots.DIRECTORY), MessageCodec.read(in));
            }
            case CALLS -> {
                hadInput = true;
                int group = in.natural();
                Envelopes.Kind kind = Envelopes.Kind.read(in);
                int length = in.count();
                junctions.noteRequest(peer, broughtBy);
                groups.onCalls(peer, group, kind, in.array(), in.skip(length), length);
            }
            case REPLIES -> {
                int relay = in.natural();
                int length = in.count();
                junctions.noteAnswer(peer, broughtBy);
                relays.deliver(relay, in.array(), in.skip(length), length);
            }
            case WHO_LEADS -> {
                junctions.noteRequest(peer, broughtBy);
                groups.onWhoLeads(peer, in.natural());
            }
            case LEADERSHIP -> {
                junctions.noteAnswer(peer, broughtBy);
                router.onLeadership(peer, in.upTo(Slots.DIRECTORY), Leadership.read(in));
            }
            case SNAPSHOT_CHUNK -> groups.onSnapshotChunk(peer, in);
            case SNAPSHOT_ACK -> groups.onSnapshotAck(peer, in);
            case DIGEST -> groups.onDigest(peer, in.natural(), in.varint(), in.i64());
            case HOUSEKEEPING -> housekeeper.receive(peer, in.blob());
            case VIA -> {
                int sender = in.natural();
                int destination = in.natural();
                if (destination == id) {
                    dispatch(sender, peer, Junctions.readCarried(in), in);
                } else {
                    junctions.passOn(sender, destination, in);
                }
            }
        }
    }

    /** The clock stands still between turns, which may be long apart at rest. */
    private void stir() {
        clock.advance();
        ticker.stir();
    }

    private void tick(long now) {
        fencing.tick();
        if (outside.store().written() != writtenAtLastTick || stopping || housekeeper.isPlanning()) {
            writtenAtLastTick = outside.store().written();
            ticker.stir();
        }
        groups.tick();
        boolean catchingUp = serving && catchUp.goesOn(groups.isAnyFarBehind(), now);
        condition.setCatchingUp(catchingUp);
        shedClients(stopping || catchingUp || isDraining(), now);
        if (!serving && !stopping && now - startedAt >= START_ALONE_MILLIS) {
            serving = true;
        }
        if (now >= nextHousekeepingAt) {
            nextHousekeepingAt = now + HOUSEKEEPING_MILLIS;
            housekeeper.tick();
        }
    }

    /** Calls are relayed as usual while the clients move, so that none waits for its new connection. */
    private void shedClients(boolean wanted, long now) {
        if (wanted != sheddingClients) {
            sheddingClients = wanted;
            relays.tellAll(wanted ? Relay::beginShedding : Relay::endShedding);
        }
        boolean moving = relays.haveClientsToMove();
        if (moving) {
            relays.tellAll(Relay::moveSomeOn);
        }
        if (!stopping || moving || groups.hasGroupToHandOver()) {
            lastNeededAt = now;
        }
        serving &= now - lastNeededAt < LINGER_MILLIS;
    }

    /** Its clients move early, as a new welcome lists today's nodes. Later, all those that they know may be gone. */
    private boolean isDraining() {
        Member member = map.member(id);
        return member != null && member.state() == Member.State.DRAINING;
    }

    private final class RelayHome implements Home {
        @Override
        public int node() {
            return id;
        }

        @Override
        public String clusterId() {
            return map.clusterId();
        }

        @Override
        public long nowMillis() {
            return clock.now();
        }

        @Override
        public long clusterTime() {
            return clock.clusterTime();
        }

        @Override
        public boolean isServing() {
            return serving;
        }

        @Override
        public List<String> addresses() {
            return map.servingAddresses();
        }

        @Override
        public void forward(byte[] sections) {
            outside.nodeThread().execute(() -> {
                hadInput = true;
                stir();
                router.forward(sections);
            });
        }

        @Override
        public void checkRoutes(int[] slowGroups) {
            outside.nodeThread().execute(() -> router.check(slowGroups));
        }

        @Override
        public void callNode(byte[] call, Role role, int origin, long tag) {
            outside.nodeThread()
                    .execute(() ->
                            postbox.sendRegardless(origin, tag, new NodeMethods(Node.this, groups).answer(call, role)));
        }
    }

    private final class Housekeeping implements LocalNode {
        @Override
        public int id() {
            return id;
        }

        @Override
        public long nowMillis() {
            return clock.now();
        }

        @Override
        public void send(int peer, byte[] message) {
            peers.begin(peer, Lane.CONTROL, Topic.HOUSEKEEPING).blob(message);
        }

        @Override
        public long lastHeardMillis(int peer) {
            return peers.lastHeard(peer);
        }

        @Override
        public List<ReplicaReport> replicas() {
            return reports();
        }

        @Override
        public void call(
                String type, String name, String method, List<?> arguments, boolean logged, Consumer<byte[]> result) {
            systemCalls.call(type, name, method, arguments, logged, result);
        }

        @Override
        public void moveTo(int group, long planVersion, List<Integer> voters) {
            withGroup(group, found -> found.moveTo(planVersion, voters));
        }

        @Override
        public void handOver(int group, int node) {
            withGroup(group, found -> found.handOver(node));
        }

        @Override
        public void split(int group, int slot) {
            withGroup(group, found -> found.split(slot));
        }

        @Override
        public void useMap(ClusterMap newer) {
            map = newer;
            router.useMap(newer);
            new Seat(id, newer).join(outside.store());
        }

        private void withGroup(int group, Consumer<Group> action) {
            Group found = groups.find(group);
            if (found != null) {
                action.accept(found);
            }
        }
    }
}
