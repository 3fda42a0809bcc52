package io.muster.node.outlier;

import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The last spell in which each node was down or slow, in cluster time. A node that was frozen saw nothing meanwhile, and finds
 * its peers late and their links closed afterwards. So it then blames nobody, and each node tells the others of its own absence.
 */
public final class Troubles {
    private static final String DOWN = "down";
    private static final int MOST_NAMED = 16;
    private static final long SAME_SPELL_MILLIS = 5000;

    /** For so long after an absence, links are being mended and old pulses are coming back. */
    private static final long AFTERMATH_MILLIS = 3000;

    /** A link that has worked for so long since then did not close for that reason. */
    private static final long SETTLED_MILLIS = 1000;

    private final int self;
    private final NodeClock clock;
    private final Map<Integer, Trouble> byNode = new HashMap<>();

    /** The node does not know when it stopped, so its start stands for the time in which it was down. */
    private final NodeClock.Freeze start;

    private record Trouble(String what, long from, long until) {
        boolean overlaps(long otherFrom, long otherUntil) {
            return until >= otherFrom && from <= otherUntil;
        }
    }

    Troubles(int self, NodeClock clock) {
        this.self = self;
        this.clock = clock;
        start = new NodeClock.Freeze(clock.clusterTime(), clock.clusterTime(), clock.now());
    }

    private NodeClock.Freeze lastAbsence() {
        return clock.lastFreeze().until() > start.until() ? clock.lastFreeze() : start;
    }

    private boolean isJustBack() {
        return lastAbsence().until() > 0 && clock.now() - lastAbsence().now() < AFTERMATH_MILLIS;
    }

    /** Takes {@link NodeClock#now} as it was when the node was last heard. */
    void noteClosedLink(int node, long heardAt) {
        clock.advance(); // This may be the first thing that a thawed node learns.
        if (!isJustBack() || heardAt > lastAbsence().now() + SETTLED_MILLIS) {
            note(node, DOWN, clock.clusterTime(), clock.clusterTime());
        }
    }

    void noteUnlessJustBack(int node, String what) {
        if (!isJustBack()) {
            note(node, what, clock.clusterTime(), clock.clusterTime());
        }
    }

    /** Takes {@link NodeClock#now} as it was when the node was last heard. */
    void noteIfSilent(int node, long heardAt) {
        long silence = clock.now() - Math.max(heardAt, start.now());
        if (silence >= PulsedLink.SILENT_MILLIS) {
            note(node, DOWN, clock.clusterTime() - silence, clock.clusterTime());
        }
    }

    /** It is told again and again for a while, since the links may be down too. */
    void noteOwnAbsence(Supplier<Stream<Integer>> listeners, Peers peers) {
        NodeClock.Freeze absence = lastAbsence();
        if (isJustBack()) {
            note(self, DOWN, absence.from(), absence.until());
            listeners
                    .get()
                    .forEach(node -> peers.begin(node, Lane.CONTROL, Topic.WAS_DOWN)
                            .varint(absence.from())
                            .varint(absence.until()));
        }
    }

    void readAbsence(int node, ByteReader in) {
        note(node, DOWN, in.varint(), in.varint());
    }

    private void note(int node, String what, long from, long until) {
        Trouble last = byNode.get(node);
        // A node that has just died is late too.
        byNode.put(
                node,
                last != null && from - last.until < SAME_SPELL_MILLIS
                        ? new Trouble(
                                last.what.equals(DOWN) ? DOWN : what,
                                Math.min(last.from, from),
                                Math.max(last.until, until))
                        : new Trouble(what, from, until));
    }

    public boolean wasDown(int node, long from, long until) {
        Trouble last = byNode.get(node);
        return last != null && last.what.equals(DOWN) && last.overlaps(from, until);
    }

    /** By the nodes' addresses. */
    public Map<String, String> between(long from, long until, ClusterMap map) {
        byNode.keySet().removeIf(map::hasRemoved);
        Map<String, String> found = new TreeMap<>();
        byNode.entrySet().stream()
                .filter(trouble -> trouble.getValue().overlaps(from, until))
                .sorted(Comparator.comparingInt(Map.Entry::getKey))
                .limit(MOST_NAMED)
                .forEach(
                        trouble -> found.put(String.valueOf(map.addressOf(trouble.getKey())), trouble.getValue().what));
        return found;
    }
}
