package io.muster.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where every group of a map should be, worked out in short steps: teams, then shares, then levelling. */
final class Draft {
    private final ClusterMap map;
    private final boolean isFinal;
    private final Teams teams;
    private @Nullable Shares shares;
    private @Nullable Levelling levelling;

    Draft(ClusterMap map) {
        this(map, new Stage(map.activeMembers(), true));
    }

    Draft(ClusterMap map, Stage stage) {
        this.map = map;
        isFinal = stage.isLast();
        teams = new Teams(stage.nodes(), map.dataGroups());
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
            shares = teams.advance() ? new Shares(map, teams) : null;
        } else if (shares.advance()) {
            levelling = new Levelling(teams, map.dataGroups(), shares.owners());
        }
        return false;
    }

    /** Once complete: the nodes for the group at this position in the map. */
    List<Integer> nodesOf(int position) {
        return map.groups().get(position).isDirectory()
                ? Objects.requireNonNull(shares).directoryTeam()
                : Objects.requireNonNull(levelling).nodesOf(position);
    }

    /** Once complete: orders that make this the map's intention. They also undo the balancer's swaps. */
    List<Order> orders() {
        List<Order> orders = new ArrayList<>();
        for (int position = 0; position < map.groups().size(); position++) {
            Group group = map.groups().get(position);
            List<Integer> nodes = nodesOf(position);
            if (!nodes.equals(group.intended()) || group.lead() != Group.NONE) {
                orders.add(new Order(Order.Kind.INTEND, group.id(), nodes));
            }
        }
        if (isFinal) {
            orders.add(Order.of(Order.Kind.PLANNED, map.groups().size()));
        }
        return orders;
    }
}
