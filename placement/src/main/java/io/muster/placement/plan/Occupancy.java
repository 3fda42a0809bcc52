package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** How full each node is, counting the moves under way at both their ends, and how full the plan will leave it. */
final class Occupancy {
    private final List<GroupPlacement> groups;
    private final GroupSizes sizes;
    private final Map<Integer, Long> bytesByGroup = new HashMap<>();
    private final Map<Integer, Long> held;

    Occupancy(ClusterMap map, GroupSizes sizes) {
        this.sizes = sizes;
        groups = map.dataGroups();
        groups.forEach(group -> bytesByGroup.put(group.id(), sizes.groupBytes().applyAsLong(group)));
        held = bytesByNode(GroupPlacement::nodes);
    }

    boolean hasRoomToMove(GroupPlacement group) {
        return receiversOf(group).allMatch(node -> canTake(group, node));
    }

    void onStarted(GroupPlacement group) {
        receiversOf(group).forEach(node -> held.merge(node, bytesOf(group), Long::sum));
    }

    boolean hasRoomOnceAllHaveMoved() {
        Map<Integer, Long> planned = bytesByNode(GroupPlacement::intended);
        return groups.stream()
                .allMatch(group ->
                        receiversOf(group).allMatch(node -> fits(group, node, planned.getOrDefault(node, 0L))));
    }

    /** The group's nodes with the emptiest candidate that has room in place of this one, apart from the others' zones if it can. */
    Optional<List<Integer>> replacing(int node, GroupPlacement group, List<Member> candidates) {
        List<Member> mates = candidates.stream()
                .filter(each -> group.target().contains(each.id()))
                .toList();
        return candidates.stream()
                .filter(each -> !mates.contains(each)
                        && countBeside(each, mates, Member::machine) == 0
                        && canTake(group, each.id()))
                .min(Comparator.<Member>comparingLong(each -> countBeside(each, mates, Member::zone))
                        .thenComparingDouble(each -> fullness(each.id(), held.getOrDefault(each.id(), 0L))))
                .map(taker -> group.target().stream()
                        .map(id -> id == node ? taker.id() : id)
                        .toList());
    }

    private static long countBeside(Member member, List<Member> mates, Function<Member, String> domain) {
        String name = domain.apply(member);
        return name.isEmpty()
                ? 0
                : mates.stream().map(domain).filter(name::equals).count();
    }

    private boolean canTake(GroupPlacement group, int node) {
        return fits(group, node, held.getOrDefault(node, 0L) + bytesOf(group));
    }

    /** Full nodes are a little past their limits, and one of the same size must still be able to replace them. */
    private boolean fits(GroupPlacement group, int node, long bytes) {
        double most = group.target().stream()
                .mapToDouble(holder -> fullness(holder, held.getOrDefault(holder, 0L)))
                .reduce(1, Math::max);
        return bytesOf(group) == 0 || fullness(node, bytes) <= most;
    }

    private double fullness(int node, long bytes) {
        return (double) bytes / Math.max(1, sizes.limitBytes().applyAsLong(node));
    }

    private long bytesOf(GroupPlacement group) {
        return bytesByGroup.getOrDefault(group.id(), 0L);
    }

    private Map<Integer, Long> bytesByNode(Function<GroupPlacement, List<Integer>> nodesOf) {
        Map<Integer, Long> sums = new HashMap<>();
        groups.forEach(group -> nodesOf.apply(group).forEach(node -> sums.merge(node, bytesOf(group), Long::sum)));
        return sums;
    }

    private static Stream<Integer> receiversOf(GroupPlacement group) {
        return group.intended().stream().filter(node -> !group.target().contains(node));
    }
}
