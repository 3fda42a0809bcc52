package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lets the intended moves start a few at a time for each node, repairs first, and removes nodes that are drained. */
final class Moves {
    /** A move that takes longer may belong to a group that cannot serve, and no longer holds others up. */
    static final long STALLED_MILLIS = 60_000;

    private final int perNode;
    private final Map<Integer, Long> movingSince = new HashMap<>();
    private final Map<Integer, Integer> sending = new HashMap<>();
    private final Map<Integer, Integer> receiving = new HashMap<>();

    Moves(HousekeepingSettings settings) {
        perNode = settings.movesPerNode();
    }

    List<Directive> due(ClusterMap map, Set<Integer> suspects, long now) {
        sending.clear();
        receiving.clear();
        Set<Integer> dead = idsOf(map, Member.State.DEAD);
        List<GroupPlacement> repairs = new ArrayList<>();
        List<GroupPlacement> others = new ArrayList<>();
        for (GroupPlacement group : map.groups()) {
            if (group.moving()) {
                if (now - movingSince.computeIfAbsent(group.id(), _ -> now) < STALLED_MILLIS) {
                    occupy(group, dead);
                }
                continue;
            }
            movingSince.remove(group.id());
            if (!group.target().equals(group.intended()) && Collections.disjoint(suspects, group.intended())) {
                (Collections.disjoint(dead, group.target()) ? others : repairs).add(group);
            }
        }
        List<Directive> orders = new ArrayList<>();
        Stream.concat(repairs.stream(), others.stream()).forEach(group -> {
            if (GroupPlacement.sameNodes(group.target(), group.intended()) || tryOccupy(group, dead)) {
                orders.add(Directive.of(Directive.Kind.START, group.id()));
            }
        });
        drained(map).forEach(node -> orders.add(Directive.of(Directive.Kind.REMOVE, node)));
        return orders;
    }

    private boolean tryOccupy(GroupPlacement group, Set<Integer> dead) {
        for (int node : group.intended()) {
            if (receiving.getOrDefault(node, 0) >= perNode) {
                return false;
            }
        }
        if (sending.getOrDefault(senderOf(group, dead), 0) >= perNode) {
            return false;
        }
        occupy(group, dead);
        return true;
    }

    /** The map does not say which nodes of a move under way are new, so it counts against all of them. */
    private void occupy(GroupPlacement group, Set<Integer> dead) {
        sending.merge(senderOf(group, dead), 1, Integer::sum);
        group.intended().forEach(node -> receiving.merge(node, 1, Integer::sum));
    }

    /** The likeliest primary. A started move lists the old nodes in their old order, if they are all leaving. */
    private static int senderOf(GroupPlacement group, Set<Integer> dead) {
        for (int node : group.moving() ? group.leaving() : group.target()) {
            if (!dead.contains(node) && !group.intended().contains(node)) {
                return node;
            }
        }
        return group.intended().getFirst();
    }

    private static Set<Integer> drained(ClusterMap map) {
        Set<Integer> draining = idsOf(map, Member.State.DRAINING);
        for (GroupPlacement group : draining.isEmpty() ? List.<GroupPlacement>of() : map.groups()) {
            group.target().forEach(draining::remove);
            group.leaving().forEach(draining::remove);
            group.intended().forEach(draining::remove);
        }
        return draining;
    }

    private static Set<Integer> idsOf(ClusterMap map, Member.State state) {
        return map.members().stream()
                .filter(member -> member.state() == state)
                .map(Member::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
