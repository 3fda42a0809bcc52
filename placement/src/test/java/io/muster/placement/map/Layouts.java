package io.muster.placement.map;

import io.muster.placement.plan.Genesis;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Measures of a settled map, and the founders that tests start from. */
public final class Layouts {
    private Layouts() {}

    /** Node {@code id} on a machine of its own, in one of {@code zones} zones or in none. */
    public static Member member(int id, int zones) {
        return Member.of(id, "host-" + id + ":7400", "", "", zones == 0 ? "" : "zone-" + id % zones, "host-" + id);
    }

    public static ClusterMap founded(int nodes, int zones) {
        return Genesis.plan(
                "test",
                IntStream.range(0, nodes).mapToObj(id -> member(id, zones)).toList());
    }

    public static int mostPeers(ClusterMap map) {
        Map<Integer, Set<Integer>> peers = new HashMap<>();
        for (GroupPlacement group : map.groups()) {
            group.target()
                    .forEach(node ->
                            peers.computeIfAbsent(node, _ -> new HashSet<>()).addAll(group.target()));
        }
        return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
    }

    public static long replicaSets(ClusterMap map) {
        return map.groups().stream()
                .map(group -> Set.copyOf(group.target()))
                .distinct()
                .count();
    }

    /** The furthest that a node is from the mean in replicas, primaries or owned slots, as a fraction of the mean. */
    public static double unevenness(ClusterMap map) {
        Map<Integer, long[]> held = new HashMap<>();
        map.activeMembers().forEach(member -> held.put(member.id(), new long[3]));
        for (GroupPlacement group : map.dataGroups()) {
            held.get(group.preferredPrimary())[0]++;
            for (int node : group.target()) {
                held.get(node)[1]++;
                held.get(node)[2] += group.size();
            }
        }
        double worst = 0;
        for (int measure = 0; measure < 3; measure++) {
            int which = measure;
            var counts = held.values().stream().mapToLong(row -> row[which]).summaryStatistics();
            worst = Math.max(
                    worst,
                    Math.max(counts.getMax() / counts.getAverage() - 1, 1 - counts.getMin() / counts.getAverage()));
        }
        return worst;
    }

    public static int fewestDomains(ClusterMap map, Function<Member, String> domain) {
        return map.groups().stream()
                .mapToInt(group -> (int) group.target().stream()
                        .map(map::member)
                        .map(domain)
                        .distinct()
                        .count())
                .min()
                .orElseThrow();
    }
}
