package io.muster.node.link;

import io.muster.node.env.JunctionSettings;
import io.muster.node.env.NodeClock;
import io.muster.node.wire.CallSection;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The active nodes, standing in a grid. Two nodes have two junctions, where the row of each crosses the other's
 * column. So a node reaches all the others by links to twice the square root of their number, and in a large cluster no
 * way that it names takes any other link.
 *
 * <p>A smaller cluster can afford every link. There any node will do as a way round a gap, and from a middling size a
 * node uses the junction in its own row while it is busy, or for a primary that it calls very often.
 */
final class JunctionGrid {
    /** A node heard from so lately is likely to be within reach. */
    private static final long HEARD_MILLIS = 500;

    /** What one primary may get from all nodes together. Each takes it that the others send as often as itself. */
    private static final int MOST_PACKETS_PER_SECOND = 20_000;

    private final int self;
    private final Peers peers;
    private final NodeClock clock;
    private final JunctionSettings settings;
    private final CallRate rate;
    private final Int2ObjectMap<CallRate> sendsByNode = new Int2ObjectOpenHashMap<>();
    private int[] nodes = {};
    private IntPredicate isAside = _ -> false;
    private int width;
    private int ownPlace = -1;

    JunctionGrid(int self, Peers peers, NodeClock clock, JunctionSettings settings) {
        this.self = self;
        this.peers = peers;
        this.clock = clock;
        this.settings = settings;
        rate = new CallRate(clock, settings.busyCallsPerSecond());
    }

    void useMap(ClusterMap map) {
        nodes = map.members().stream()
                .filter(member -> member.state() == Member.State.ACTIVE)
                .mapToInt(Member::id)
                .toArray();
        isAside = Arrays.stream(nodes).anyMatch(map::isAside) ? map::isAside : _ -> false;
        sendsByNode.clear();
        width = (int) Math.ceil(Math.sqrt(nodes.length));
        peers.useGridWidth(width);
        ownPlace = Arrays.binarySearch(nodes, self);
    }

    void noteSent(int node, CallSection calls) {
        if (nodes.length > settings.busyAboveNodes() && !isLarge()) {
            rate.add(calls.count(), calls.wholeLength());
            sendsTo(node).add(1, calls.wholeLength());
        }
    }

    Way usualWayTo(int node) {
        boolean wanted = isLarge()
                || (nodes.length > settings.busyAboveNodes()
                        && (rate.isBusy() || sendsTo(node).isBusy()));
        return wanted ? throughCorner(node, true) : Way.DIRECT;
    }

    /** The reverse of that node's usual way here, as far as this one can tell. */
    Way usualWayBackTo(int node) {
        return isLarge() ? throughCorner(node, false) : Way.DIRECT;
    }

    /** The next best way, which may be the usual one. */
    Way secondWayTo(int node) {
        return isLarge() ? throughCorner(node, false) : Way.DIRECT;
    }

    /** One of the many other ways, each in its turn. */
    Way spareWayTo(int node, int turn) {
        int place = Arrays.binarySearch(nodes, node);
        if (!isLarge() || ownPlace < 0 || place < 0) {
            return throughAnyPeer(node, turn);
        }
        int column = (ownPlace + 1 + turn) % width;
        return Way.between(self, node, crossing(ownPlace, column), crossing(place, column));
    }

    private CallRate sendsTo(int node) {
        return sendsByNode.computeIfAbsent(node, _ -> new CallRate(clock, MOST_PACKETS_PER_SECOND / nodes.length));
    }

    private Way throughAnyPeer(int node, int turn) {
        int[] others = Arrays.stream(nodes)
                .filter(other -> other != self && other != node)
                .toArray();
        int[] heard = Arrays.stream(others)
                .filter(other -> clock.now() - peers.lastHeard(other) < HEARD_MILLIS)
                .toArray();
        int[] choice = heard.length > 0 ? heard : others;
        if (choice.length == 0) {
            return Way.DIRECT;
        }
        int junction = choice[(self + turn) % choice.length];
        return Way.between(self, node, junction, junction);
    }

    private Way throughCorner(int node, boolean inOwnRow) {
        int place = Arrays.binarySearch(nodes, node);
        if (place < 0 || ownPlace < 0) {
            return Way.DIRECT;
        }
        int row = inOwnRow ? ownPlace : place;
        int column = inOwnRow ? place : ownPlace;
        int junction = crossing(row, column);
        if (junction != self && junction != node && isAside.test(junction)) {
            junction = crossing(row, column + 1);
        }
        return Way.between(self, node, junction, junction);
    }

    int width() {
        return width;
    }

    boolean isLarge() {
        return nodes.length > settings.alwaysAboveNodes();
    }

    private int crossing(int rowOf, int columnOf) {
        int place = rowOf - rowOf % width + columnOf % width;
        return nodes[place < nodes.length ? place : place - width]; // The last row may be short.
    }
}
