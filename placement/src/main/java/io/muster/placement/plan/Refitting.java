package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a settled placement fitted to memory while data grows and shrinks. A change must be called for twice in a row, so
 * a passing burst moves nothing. Zones that were given up for room are kept apart again once that leaves every node roomy.
 */
final class Refitting {
    private final HousekeepingSettings settings;
    private final Inventory inventory;
    private @Nullable Fitting fitting;
    private @Nullable Draft afresh;
    private long basis;
    private long nextLookMillis;
    private boolean calledForLastTime;

    Refitting(HousekeepingSettings settings, Inventory inventory) {
        this.settings = settings;
        this.inventory = inventory;
    }

    /** Does a short step of the work on a settled map. */
    List<Directive> step(ClusterMap map, long now) {
        if (map.version() != basis) {
            basis = map.version();
            return conclude(List.of(), now);
        }
        if (afresh != null) {
            return afresh.advance() ? conclude(partingZones(afresh, map), now) : List.of();
        }
        if (fitting == null && now >= nextLookMillis && !inventory.isEmpty()) {
            List<GroupPlacement> groups = map.dataGroups();
            List<List<Integer>> targets =
                    groups.stream().map(GroupPlacement::target).toList();
            fitting = new Fitting(map.activeMembers(), groups, targets, inventory.sizes(), true);
        }
        if (fitting == null || !fitting.advance()) {
            return List.of();
        }
        List<Directive> orders = changes(fitting, map.dataGroups());
        if (orders.isEmpty() && !Zones.warnings(map).isEmpty()) {
            afresh = new Draft(map, new Stage(map.activeMembers(), true), inventory.sizes(), false);
            return List.of();
        }
        return conclude(orders, now);
    }

    private List<Directive> conclude(List<Directive> orders, long now) {
        fitting = null;
        afresh = null;
        nextLookMillis = now + settings.balanceMillis() / 2;
        boolean confirmed = calledForLastTime;
        calledForLastTime = !orders.isEmpty();
        return confirmed ? orders : List.of();
    }

    private static List<Directive> changes(Fitting fitted, List<GroupPlacement> groups) {
        List<Directive> orders = new ArrayList<>();
        for (int position = 0; position < groups.size(); position++) {
            GroupPlacement group = groups.get(position);
            if (!fitted.nodesOf(position).equals(group.target())) {
                orders.add(new Directive(Directive.Kind.INTEND, group.id(), fitted.nodesOf(position)));
            }
        }
        return orders;
    }

    private static List<Directive> partingZones(Draft draft, ClusterMap map) {
        long before = Zones.countDependingOnOne(map, map.groups().stream().map(GroupPlacement::target));
        long after = Zones.countDependingOnOne(
                map, IntStream.range(0, map.groups().size()).mapToObj(draft::nodesOf));
        return after < before && draft.leavesEveryNodeRoomy() ? draft.orders() : List.of();
    }
}
