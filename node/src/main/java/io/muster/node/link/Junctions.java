package io.muster.node.link;

import io.muster.node.env.JunctionSettings;
import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.PullMessage;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;

/**
 * Carries what routers and primaries say to each other, directly or through other nodes. In a large cluster the ways to
 * a primary make a tree, so it gets batches and totals from a few links rather than packets from every node. In any
 * cluster a junction is the way round a broken link. Answers go back the way that requests last came.
 */
public final class Junctions {

    /** A link that loses what it is given is closed within this time. */
    static final long UNCONFIRMED_MILLIS = 2000;

    /** A link that is still being dialed takes longer to close. This is for one hop, so it does not grow with the grid. */
    private static final long LOST_AFTER_MILLIS = 1500;

    private static final long RECENT_CALL_MILLIS = 500;

    private final int self;
    private final Peers peers;
    private final NodeClock clock;
    private final JunctionGrid grid;
    private final Pathfinder pathfinder;
    private final Int2ObjectMap<Way> waysBack = new Int2ObjectOpenHashMap<>();
    private final Int2LongMap calledAt = new Int2LongOpenHashMap();
    /** For each peer, the nodes whose calls or pulls this one has passed on to it, and the way back to each. */
    private final Int2ObjectMap<Int2ObjectMap<Way>> callers = new Int2ObjectOpenHashMap<>();

    private final Int2LongMap repliedAt = new Int2LongOpenHashMap();
    /** The homes whose replies were on a link that then broke. */
    private final IntSet mayLackReplies = new IntOpenHashSet();

    public Junctions(int self, Peers peers, NodeClock clock, JunctionSettings settings) {
        this.self = self;
        this.peers = peers;
        this.clock = clock;
        grid = new JunctionGrid(self, peers, clock, settings);
        pathfinder = new Pathfinder(grid, peers, clock, this::probe);
    }

    public void useMap(ClusterMap map) {
        grid.useMap(map);
    }

    /** Otherwise only small calls take them, apart from detours. */
    public boolean areAlwaysTaken() {
        return grid.isLarge();
    }

    /** About the square root of the number of nodes, and at least 1. */
    public int gridWidth() {
        return Math.max(1, grid.width());
    }

    /** Reports each node whose calls have left a way that may have lost them. */
    public void tick(IntConsumer onLoss) {
        pathfinder.tick(onLoss);
    }

    public void onLinkClosed(int peer) {
        pathfinder.onLinkClosed(peer);
        repliedAt.forEach((home, at) -> {
            if (clock.now() - at < UNCONFIRMED_MILLIS && hopBackTo(home) == peer) {
                mayLackReplies.add((int) home);
            }
        });
        Int2ObjectMap<Way> affected = callers.remove(peer);
        if (affected != null) {
            affected.forEach((caller, back) -> tellLinkClosed(caller, back, peer));
        }
    }

    /** Whether what was lately sent to the node took this peer's link. */
    public boolean leadsThrough(int node, int peer) {
        return pathfinder.leadsThrough(node, peer);
    }

    public void sendCalls(int primary, CallSection calls) {
        grid.noteSent(primary, calls);
        Way way = pathfinder.take(primary);
        calls.writeAddress(begin(primary, way, peers.laneFor(calls.laneBytes()), Topic.CALLS));
        writeBlob(new ByteReader(calls.bytes(), calls.offset(), calls.length()));
    }

    /** The way that a pull from the node would take now. One by which its own calls have just come is known to work. */
    public Way wayTo(int node) {
        boolean hasCalled = clock.now() - calledAt.get(node) < peers.patience(RECENT_CALL_MILLIS);
        return hasCalled ? wayBackTo(node) : pathfinder.take(node);
    }

    /** Whether its link has closed or fallen silent, and it has not been heard since. */
    public boolean isLost(int peer) {
        return pathfinder.isLost(peer) || peers.unansweredMillis(peer) >= LOST_AFTER_MILLIS;
    }

    /** The node is slow to answer, so other ways to it are tried. */
    public void doubt(int node) {
        pathfinder.doubt(node);
    }

    public void sendPull(int node, Way way, PullMessage message) {
        boolean isAnswered = way.isDirect() && message.verb() == PullMessage.Verb.CHECK;
        message.writeHead(
                isAnswered ? peers.ask(node, Lane.DATA, Topic.PULL) : begin(node, way, laneOf(message), Topic.PULL));
        peers.writeBlob(message.body());
    }

    /** As {@link Peers#writeBlob}. */
    public void writeBlob(ByteReader bytes) {
        peers.writeBlob(bytes);
    }

    public ByteWriter beginReplies(int home, int length) {
        repliedAt.put(home, clock.now());
        return begin(home, wayBackTo(home), peers.laneFor(length), Topic.REPLIES);
    }

    public ByteWriter beginSharedReplies(int home, int resultBytes) {
        repliedAt.put(home, clock.now());
        return begin(home, wayBackTo(home), peers.laneFor(resultBytes), Topic.SHARED_REPLIES);
    }

    /** The peer to which replies for this node are given. */
    public int hopBackTo(int home) {
        return home == self ? self : wayBackTo(home).firstHopTo(home);
    }

    /** What is waiting on the links that replies to this node take. */
    public long backlogBytes(int home) {
        return peers.backlogBytes(hopBackTo(home));
    }

    /** Asked when calls are slow, so it also puts the way in doubt. */
    public void askWhoLeads(int node, int group) {
        Way way = Way.DIRECT;
        if (node != self) {
            pathfinder.doubt(node);
            way = pathfinder.take(node);
        }
        (way.isDirect() ? peers.ask(node, Lane.CONTROL, Topic.WHO_LEADS) : begin(node, way, Lane.DATA, Topic.WHO_LEADS))
                .varint(group);
    }

    /**
     * A home may have closed its end of a link long before this node lost replies on it. So it hears of that here, where
     * one that has noticed for itself is looking for the primary already, and sends nothing twice.
     */
    public void tellLeadership(int node, int group, Leadership leadership) {
        Way way = wayBackTo(node);
        Lane lane = way.isDirect() ? Lane.CONTROL : Lane.DATA;
        if (mayLackReplies.remove(node)) {
            begin(node, way, lane, Topic.LINK_CLOSED).varint(self);
        }
        leadership.write(begin(node, way, lane, Topic.LEADERSHIP).varint(group));
    }

    /** Notes the way by which a sender's calls or question came. */
    public void noteRequest(int sender, Way way) {
        waysBack.put(sender, way.reversed());
        calledAt.put(sender, clock.now());
    }

    /** The same for its replies. */
    public void noteReplies(int sender, Way way) {
        pathfinder.onAnswer(sender, way.reversed());
    }

    public void onProbe(int sender, Way way, ByteReader in) {
        long sentAt = in.varint();
        if (in.bool()) {
            noteRequest(sender, way);
        }
        Way back = way.reversed();
        begin(sender, back, Lane.DATA, Topic.ECHO)
                .varint(sentAt)
                .bool(peers.health().isFaulty(back.firstHopTo(sender)));
    }

    public void onEcho(int sender, Way way, ByteReader in) {
        pathfinder.onEcho(sender, way.reversed(), in.varint(), in.bool());
    }

    /** Passes on the message that follows in the reader. */
    public void passOn(ForwardingHeader forwarding, ByteReader in) {
        int start = in.position();
        int laneBytes = 0;
        switch (forwarding.topic()) {
            case CALLS -> {
                laneBytes = CallSection.read(in).laneBytes();
                int next = forwarding.hopAfter(self);
                if (forwarding.way().first() == self && next == forwarding.destination()) {
                    callersOf(next).put(forwarding.sender(), Way.DIRECT);
                }
            }
            case PULL -> {
                PullMessage message = PullMessage.read(in);
                message.writeHead(forwarding.write(peers.begin(forwarding.hopAfter(self), laneOf(message), Topic.VIA)));
                peers.writeBlob(message.body());
                warnIfLost(forwarding, message.verb() == PullMessage.Verb.ASK);
                return;
            }
            case REPLIES -> {
                in.natural(); // The relay.
                in.skip(in.count());
            }
            case LEADERSHIP -> {
                in.natural(); // The group.
                Leadership.read(in);
            }
            case PROBE -> {
                in.varint();
                in.bool();
            }
            case ECHO -> {
                long sentAt = in.varint();
                boolean faulty = in.bool() || peers.health().isFaulty(forwarding.hopAfter(self));
                beginOnward(forwarding, 0).varint(sentAt).bool(faulty);
                return;
            }
            default -> in.varint(); // A question's group or a closed link's node.
        }
        int length = in.position() - start;
        beginOnward(forwarding, Math.max(length, laneBytes)).raw(in.array(), start, length);
    }

    /** Starts the next leg of a message, on the lane for so many bytes. */
    public ByteWriter beginOnward(ForwardingHeader forwarding, int bytes) {
        int next = forwarding.hopAfter(self);
        boolean isAnswered = forwarding.topic() == Topic.PROBE && next == forwarding.destination();
        return forwarding.write(
                isAnswered
                        ? peers.ask(next, Lane.DATA, Topic.VIA)
                        : peers.begin(next, peers.laneFor(bytes), Topic.VIA));
    }

    /** The sender has no link of its own whose closing would tell it. One that asks also hears if the link closes later. */
    private void warnIfLost(ForwardingHeader forwarding, boolean asks) {
        int next = forwarding.hopAfter(self);
        if (next != forwarding.destination()) {
            return;
        }
        int first = forwarding.way().first();
        Way back = Way.between(self, forwarding.sender(), first, first);
        if (isLost(next)) {
            tellLinkClosed(forwarding.sender(), back, next);
        } else if (asks) {
            callersOf(next).put(forwarding.sender(), back);
        }
    }

    private Int2ObjectMap<Way> callersOf(int peer) {
        return callers.computeIfAbsent(peer, _ -> new Int2ObjectOpenHashMap<>());
    }

    private void tellLinkClosed(int node, Way way, int peer) {
        begin(node, way, Lane.DATA, Topic.LINK_CLOSED).varint(peer);
    }

    private static Lane laneOf(PullMessage message) {
        return message.isBulk() ? Lane.BULK : Lane.DATA;
    }

    /** Probes take the lane of ordinary calls, so that they show a stall of that connection alone. */
    private void probe(int node, Way way, boolean isInUse) {
        begin(node, way, Lane.DATA, Topic.PROBE).varint(clock.now()).bool(isInUse);
    }

    private ByteWriter begin(int destination, Way way, Lane lane, Topic topic) {
        return way.isDirect() ? peers.begin(destination, lane, topic) : beginForwarded(destination, way, lane, topic);
    }

    private ByteWriter beginForwarded(int destination, Way way, Lane lane, Topic topic) {
        return new ForwardingHeader(self, destination, way, topic).write(peers.begin(way.first(), lane, Topic.VIA));
    }

    private Way wayBackTo(int node) {
        Way way = waysBack.get(node);
        return way == null ? grid.usualWayBackTo(node) : way;
    }
}
