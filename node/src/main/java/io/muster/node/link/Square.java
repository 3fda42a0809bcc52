package io.muster.node.link;

import io.muster.node.Lane;
import io.muster.node.relay.CallSection;
import io.muster.placement.ClusterMap;
import io.muster.placement.Member;
import io.muster.state.Slots;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * The active nodes, standing in a square. Two nodes have two junctions, where the row of each crosses the other's
 * column. So a node reaches all the others by links to twice the square root of their number.
 *
 * <p>A cluster of middling size can afford every link. There a node uses only the junction in its own row, and only
 * while it is busy; the other way is the direct link.
 */
final class Square {
    private static final long ASK_EVERY_MILLIS = 500;
    private static final long AVOID_AFTER_MILLIS = 250;

    private final int self;
    private final Peers peers;
    private final NodeClock clock;
    private final JunctionSettings settings;
    private final CallRate rate;
    private final Int2ObjectMap<Doubt> doubts = new Int2ObjectOpenHashMap<>();
    private int[] nodes = {};
    private int width;
    private int ownPlace = -1;

    /** Open until the junction is heard after {@code since}. */
    private record Doubt(long since, long askedAt, long avoidFrom) {}

    Square(int self, Peers peers, NodeClock clock, JunctionSettings settings) {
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
        width = (int) Math.ceil(Math.sqrt(nodes.length));
        ownPlace = nodes.length > settings.busyAboveNodes() ? Arrays.binarySearch(nodes, self) : -1;
    }

    void noteSent(CallSection calls) {
        if (ownPlace >= 0 && !isLarge()) {
            rate.add(calls.count());
        }
    }

    /** Until the node is heard again. */
    void avoid(int node) {
        doubts.put(node, new Doubt(clock.now(), clock.now(), clock.now()));
    }

    /** The junction in this node's row, unless only the other answers. The node itself if none is needed. */
    int junctionTo(int node) {
        int inRow = junction(node, true);
        if (inRow == node || answers(inRow)) {
            return inRow;
        }
        int inColumn = junction(node, false);
        return inColumn == node || answers(inColumn) ? inColumn : inRow;
    }

    int otherJunctionTo(int node, int tried) {
        return junction(node, junction(node, true) != tried);
    }

    private int junction(int node, boolean inOwnRow) {
        boolean wanted = ownPlace >= 0 && (isLarge() || (inOwnRow && rate.isBusy()));
        int place = wanted ? Arrays.binarySearch(nodes, node) : -1;
        if (place < 0) {
            return node;
        }
        int junction = inOwnRow ? crossing(ownPlace, place) : crossing(place, ownPlace);
        return junction == self ? node : junction;
    }

    private boolean isLarge() {
        return nodes.length > settings.alwaysAboveNodes();
    }

    private int crossing(int rowOf, int columnOf) {
        int place = rowOf - rowOf % width + columnOf % width;
        return nodes[place < nodes.length ? place : place - width]; // The last row may be short.
    }

    /** Asks a quiet junction something that any node answers, and gives it the benefit of the doubt meanwhile. */
    private boolean answers(int junction) {
        long now = clock.now();
        long heardAt = peers.lastHeard(junction);
        Doubt doubt = doubts.get(junction);
        if (doubt == null || heardAt > doubt.since()) {
            if (now - heardAt < ASK_EVERY_MILLIS) {
                return true;
            }
            doubt = new Doubt(now - 1, 0, now + AVOID_AFTER_MILLIS);
        }
        if (now - doubt.askedAt() >= ASK_EVERY_MILLIS) {
            doubts.put(junction, new Doubt(doubt.since(), now, doubt.avoidFrom()));
            peers.ask(junction, Lane.DATA, Topic.WHO_LEADS).varint(Slots.DIRECTORY);
        }
        return now < doubt.avoidFrom();
    }
}
