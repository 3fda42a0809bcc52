package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import java.util.List;

/**
 * Decides when groups split. All groups have one size, so counting them also measures the range that a node owns. When
 * there are too few to share out evenly, all of them are halved.
 */
final class Splits {
    private static final int MIN_GROUPS_PER_NODE = 3;

    private Splits() {}

    static List<Directive> due(ClusterMap map, Stage stage) {
        List<GroupPlacement> groups = map.dataGroups();
        int smallest = groups.stream().mapToInt(GroupPlacement::size).min().orElseThrow();
        List<GroupPlacement> halved =
                groups.stream().filter(group -> 2 * group.size() > 3 * smallest).toList();
        if (halved.isEmpty() && areTooFew(groups.size(), map, stage)) {
            halved = groups;
        }
        return halved.stream()
                .filter(group -> group.splitAt() == GroupPlacement.NONE && group.size() > 1)
                .map(group -> Directive.of(Directive.Kind.SPLIT, group.id(), group.id() + group.size() / 2))
                .toList();
    }

    /** Dead members count, since they may come back: a death is no time to split. */
    private static boolean areTooFew(int groups, ClusterMap map, Stage stage) {
        if (!stage.isLast()) {
            return groups < stage.nodes().size(); // One for each node will do, and takes the fewest moves.
        }
        int nodes = (int) map.members().stream()
                .filter(member -> member.state() != Member.State.DRAINING)
                .count();
        long fewest = groups / nodes;
        long most = Math.ceilDiv(groups, nodes);
        return fewest < MIN_GROUPS_PER_NODE || 5 * fewest * nodes < 4L * groups || 5 * most * nodes > 6L * groups;
    }
}
