package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where every group of a map should be, worked out in short steps: copysets, then shares, then levelling. */
final class Draft {
    private final ClusterMap map;
    private final boolean isFinal;
    private final Copysets copysets;
    private @Nullable Shares shares;
    private @Nullable Levelling levelling;

    Draft(ClusterMap map) {
        this(map, new Stage(map.activeMembers(), true));
    }

    Draft(ClusterMap map, Stage stage) {
        this.map = map;
        isFinal = stage.isLast();
        copysets = new Copysets(stage.nodes(), map.dataGroups());
    }

    /** Whether no further stage follows this plan. */
    boolean isFinal() {
        return isFinal;
    }

    long basis() {
        return map.version();
    }

    /** Returns whether the draft is complete. */
    boolean advance() {
        if (levelling != null) {
            return levelling.advance();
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
                : Objects.requireNonNull(levelling).nodesOf(position);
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
        if (isFinal) {
            orders.add(Directive.of(Directive.Kind.PLANNED, map.groups().size()));
        }
        return orders;
    }
}
