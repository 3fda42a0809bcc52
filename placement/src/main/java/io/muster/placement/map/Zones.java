package io.muster.placement.map;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Whether groups would survive the loss of a zone. */
public final class Zones {
    private Zones() {}

    /** How many of these sets of nodes have two in one zone. */
    public static long countSharing(ClusterMap map, Stream<List<Integer>> replicaSets) {
        return replicaSets
                .map(nodes -> zonesOf(nodes.stream().map(map::member).filter(Objects::nonNull)))
                .filter(zones -> zones.stream().distinct().count() < zones.size())
                .count();
    }

    /** Empty if replicas are kept apart, or if the members, dead ones included, are in too few zones for that. */
    public static List<String> warnings(ClusterMap map) {
        long zones = zonesOf(map.members().stream()).stream().distinct().count();
        long sharing = countSharing(map, map.groups().stream().map(GroupPlacement::target));
        if (zones < ClusterMap.REPLICAS || sharing == 0) {
            return List.of();
        }
        return List.of("zones are not kept apart: " + sharing + (sharing == 1 ? " group has" : " groups have")
                + " a majority in one zone, and would stop without it; add nodes to the smallest zone");
    }

    private static List<String> zonesOf(Stream<Member> members) {
        return members.map(Member::zone).filter(zone -> !zone.isEmpty()).toList();
    }
}
