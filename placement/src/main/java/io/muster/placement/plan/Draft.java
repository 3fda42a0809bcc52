package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where every group of a map should be, worked out in short steps: copysets, shares, levelling, then fitting. */
final class Draft {
    private final ClusterMap map;
    private final Stage stage;
    private final GroupSizes sizes;
    private final boolean mayShareZones;
    private final Copysets copysets;
    private @Nullable Shares shares;
    private @Nullable Levelling levelling;
    private @Nullable Fitting fitting;

    Draft(ClusterMap map) {
        this(map, new Stage(map.activeMembers(), true), GroupSizes.EMPTY, false);
    }

    /** With {@code mayShareZones}, two of a group's replicas go to one zone rather than crowd a node. */
    Draft(ClusterMap map, Stage stage, GroupSizes sizes, boolean mayShareZones) {
        this.map = map;
        this.stage = stage;
        this.sizes = sizes;
        this.mayShareZones = mayShareZones;
        copysets = new Copysets(stage.nodes(), map.dataGroups(), map.replicasThatFit());
    }

    /** Whether no further stage follows this plan. */
    boolean isFinal() {
        return stage.isLast();
    }

    long basis() {
        return map.version();
    }

    /** Returns whether the draft is complete. */
    boolean advance() {
        if (fitting != null) {
            return fitting.advance();
        } else if (levelling != null) {
            if (levelling.advance()) {
                List<GroupPlacement> groups = map.dataGroups();
                List<List<Integer>> level = IntStream.range(0, groups.size())
                        .mapToObj(levelling::nodesOf)
                        .toList();
                fitting = new Fitting(stage.nodes(), groups, level, sizes, mayShareZones);
                return fitting.advance();
            }
        } else if (shares == null) {
            shares = copysets.advance() ? new Shares(map, copysets) : null;
        } else if (shares.advance()) {
            levelling = new Levelling(copysets, map.dataGroups(), shares.owners());
        }
        return false;
    }

    /** Once complete: the nodes for the group at this position in the map. */
    List<Integer> nodesOf(int position) {
        return map.groups().get(position).isDirectory()
                ? Objects.requireNonNull(shares).directoryCopyset()
                : Objects.requireNonNull(fitting).nodesOf(position);
    }

    /** Once complete: whether every node would be well short of crowded. */
    boolean leavesEveryNodeRoomy() {
        return Objects.requireNonNull(fitting).leavesEveryNodeRoomy();
    }

    /** Once complete: orders that make this the map's intention. They also undo the balancer's swaps. */
    List<Directive> orders() {
        List<Directive> orders = new ArrayList<>();
        for (int position = 0; position < map.groups().size(); position++) {
            GroupPlacement group = map.groups().get(position);
            List<Integer> nodes = nodesOf(position);
            if (!nodes.equals(group.intended()) || group.lead() != GroupPlacement.NONE) {
                orders.add(new Directive(Directive.Kind.INTEND, group.id(), nodes));
            }
        }
        if (isFinal()) {
            orders.add(Directive.of(Directive.Kind.PLANNED, map.groups().size()));
        }
        return orders;
    }
}
