package io.muster.node;

import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Says for which of this node's groups busy clients may skip their homes. Such a call is a packet of its own, so the
 * busiest groups are left out, and their calls come in batches. Any thread may read the offer.
 */
final class ShortcutOffers {
    /** In a larger cluster, a client would need too many connections for many of its calls to gain. */
    private static final int MOST_NODES = 64;

    private static final long MOST_CALLS_PER_SECOND = 20_000;
    private static final long PERIOD_MILLIS = 500;

    private Map<Integer, Long> callsByGroup = Map.of();
    private long countedAt;
    private volatile byte[] offer = {0};

    private record Load(int start, int end, long calls) {}

    /** The body of the frame that gives each group's planned primary. */
    static byte[] routes(ClusterMap map) {
        List<String> serving = map.servingAddresses();
        List<String> addresses = serving.size() <= MOST_NODES ? serving : List.of();
        int[] groups = addresses.isEmpty() ? new int[0] : map.groupIds();
        ByteWriter out = new ByteWriter().varint(addresses.size());
        addresses.forEach(out::text);
        out.varint(groups.length);
        for (int group : groups) {
            List<Integer> nodes = map.nodesOf(group);
            String primary = nodes.isEmpty() ? null : map.addressOf(nodes.getFirst());
            int place = primary == null ? -1 : addresses.indexOf(primary);
            out.varint(group).varint(place < 0 ? addresses.size() : place);
        }
        return out.toArray();
    }

    /** The body of an offer's frame, in the same array until it changes. */
    byte[] offer() {
        return offer;
    }

    void tick(long now, Collection<GroupReplica> replicas) {
        if (now - countedAt < PERIOD_MILLIS) {
            return;
        }
        long room = MOST_CALLS_PER_SECOND * (now - countedAt) / 1000;
        countedAt = now;
        SortedSet<Integer> bounds = new TreeSet<>();
        for (Load load : quietestFirst(replicas)) {
            room -= load.calls();
            if (room >= 0) {
                toggle(bounds, load.start());
                toggle(bounds, load.end());
            }
        }
        ByteWriter out = new ByteWriter().varint(bounds.size());
        bounds.forEach(out::varint);
        byte[] newer = out.toArray();
        if (!Arrays.equals(newer, offer)) {
            offer = newer;
        }
    }

    private List<Load> quietestFirst(Collection<GroupReplica> replicas) {
        Map<Integer, Long> before = callsByGroup;
        callsByGroup = new HashMap<>();
        List<Load> loads = new ArrayList<>();
        for (GroupReplica replica : replicas) {
            if (replica.isPrimary()) {
                ReplicaReport report = replica.report();
                callsByGroup.put(report.group(), report.calls());
                long calls = report.calls() - before.getOrDefault(report.group(), report.calls());
                loads.add(new Load(report.group(), report.end(), calls));
            }
        }
        loads.sort(Comparator.comparingLong(Load::calls));
        return loads;
    }

    /** Ranges that touch become one. */
    private static void toggle(SortedSet<Integer> bounds, int bound) {
        if (!bounds.remove(bound)) {
            bounds.add(bound);
        }
    }
}
