package io.muster.placement.map;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Whether groups would survive the loss of a zone. */
public final class Zones {
    /** With fewer, one of them holds half of every group, or more. */
    private static final int FEWEST_ZONES = 3;

    private Zones() {}

    /** How many of these sets of nodes have several nodes in one zone, and no majority outside it. */
    public static long countDependingOnOne(ClusterMap map, Stream<List<Integer>> replicaSets) {
        return replicaSets.filter(nodes -> dependsOnOneZone(map, nodes)).count();
    }

    private static boolean dependsOnOneZone(ClusterMap map, List<Integer> nodes) {
        List<String> zones = zonesOf(nodes.stream().map(map::member).filter(Objects::nonNull));
        return zones.stream()
                .mapToInt(zone -> Collections.frequency(zones, zone))
                .anyMatch(count -> count > 1 && 2 * count >= nodes.size());
    }

    /** Empty if replicas are kept apart, or if the members, dead ones included, are in too few zones for that. */
    public static List<String> warnings(ClusterMap map) {
        long zones = zonesOf(map.members().stream()).stream().distinct().count();
        long sharing = countDependingOnOne(map, map.groups().stream().map(GroupPlacement::target));
        if (zones < FEWEST_ZONES || sharing == 0) {
            return List.of();
        }
        return List.of("zones are not kept apart: " + sharing + (sharing == 1 ? " group has" : " groups have")
                + " a majority in one zone, and would stop without it; add nodes to the smallest zone");
    }

    private static List<String> zonesOf(Stream<Member> members) {
        return members.map(Member::zone).filter(zone -> !zone.isEmpty()).toList();
    }
}
