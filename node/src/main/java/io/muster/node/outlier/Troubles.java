package io.muster.node.outlier;

import io.muster.node.env.NodeClock;
import io.muster.placement.map.ClusterMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The last spell in which this node saw each node down or slow, in cluster time. */
public final class Troubles {
    private static final int MOST_NAMED = 16;
    private static final long SAME_SPELL_MILLIS = 5000;

    private final NodeClock clock;
    private final Map<Integer, Trouble> byNode = new HashMap<>();

    private record Trouble(String what, long from, long until) {}

    Troubles(NodeClock clock) {
        this.clock = clock;
    }

    public void note(int node, String what) {
        long now = clock.clusterTime();
        Trouble last = byNode.get(node);
        // A node that has just died is late too.
        byNode.put(
                node,
                last != null && now - last.until < SAME_SPELL_MILLIS
                        ? new Trouble(last.what.equals("down") ? last.what : what, last.from, now)
                        : new Trouble(what, now, now));
    }

    /** By the nodes' addresses. */
    public Map<String, String> between(long from, long until, ClusterMap map) {
        byNode.keySet().removeIf(map::hasRemoved);
        Map<String, String> found = new TreeMap<>();
        byNode.entrySet().stream()
                .filter(trouble -> trouble.getValue().until >= from && trouble.getValue().from <= until)
                .sorted(Comparator.comparingInt(Map.Entry::getKey))
                .limit(MOST_NAMED)
                .forEach(
                        trouble -> found.put(String.valueOf(map.addressOf(trouble.getKey())), trouble.getValue().what));
        return found;
    }
}
