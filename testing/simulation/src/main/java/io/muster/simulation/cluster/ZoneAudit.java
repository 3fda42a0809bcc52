package io.muster.simulation.cluster;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.replication.Membership;
import io.muster.simulation.kernel.Violation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Between voters and a plan that both keep zones apart, no change of membership may give one zone a quorum. */
final class ZoneAudit {
    private ZoneAudit() {}

    /** The map is the one that the group's primary follows. Returns whether there was anything to check. */
    static boolean check(ClusterMap map, int group, Membership before, Membership after) {
        GroupPlacement plan = map.group(group);
        boolean applies = plan != null
                && !hasMajorityInOneZone(map, plan.target())
                && electoratesOf(before).noneMatch(voters -> hasMajorityInOneZone(map, voters));
        if (applies && electoratesOf(after).anyMatch(voters -> hasMajorityInOneZone(map, voters))) {
            throw new Violation("one zone holds a quorum of " + after + ", which follows " + before + " in " + plan);
        }
        return applies;
    }

    /** A swap may end either way. */
    private static Stream<List<Integer>> electoratesOf(Membership membership) {
        return membership.isSwap()
                ? membership.swapping().stream()
                        .map(leaving -> membership.voters().stream()
                                .filter(voter -> !voter.equals(leaving))
                                .toList())
                : Stream.of(membership.voters());
    }

    /** Nodes that name no zone count as being in one. */
    private static boolean hasMajorityInOneZone(ClusterMap map, List<Integer> voters) {
        List<String> zones = voters.stream()
                .map(map::member)
                .filter(Objects::nonNull)
                .map(Member::zone)
                .toList();
        return zones.stream().anyMatch(zone -> 2 * Collections.frequency(zones, zone) > voters.size());
    }
}
