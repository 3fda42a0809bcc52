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
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the intended moves start a few at a time for each node, repairs first, and removes nodes that are drained. A move waits
 * until its receivers have room, since an overfull node stops the growth of all its groups, and may run out of memory.
 */
final class Moves {
    private static final Logger LOG = LoggerFactory.getLogger(Moves.class);

    /** A move that takes longer may belong to a group that cannot serve, and no longer holds others up. */
    static final long STALLED_MILLIS = 60_000;

    private final int perNode;
    private final Inventory inventory;
    private final Map<Integer, Long> movingSince = new HashMap<>();
    private final Map<Integer, Integer> sending = new HashMap<>();
    private final Map<Integer, Integer> receiving = new HashMap<>();
    private boolean lacksRoom;

    Moves(HousekeepingSettings settings, Inventory inventory) {
        this.inventory = inventory;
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
        List<GroupPlacement> waiting =
                Stream.concat(repairs.stream(), others.stream()).toList();
        List<Directive> orders = startSomeOf(waiting, map, dead, suspects);
        drained(map).forEach(node -> orders.add(Directive.of(Directive.Kind.REMOVE, node)));
        return orders;
    }

    private List<Directive> startSomeOf(
            List<GroupPlacement> waiting, ClusterMap map, Set<Integer> dead, Set<Integer> suspects) {
        Occupancy occupancy = new Occupancy(map, inventory.sizes());
        List<Directive> orders = new ArrayList<>();
        for (GroupPlacement group : waiting) {
            if (GroupPlacement.sameNodes(group.target(), group.intended())
                    || (occupancy.hasRoomToMove(group) && tryOccupy(group, dead))) {
                occupancy.onStarted(group);
                orders.add(start(group));
            }
        }
        boolean isAtAStandstill = !waiting.isEmpty() && orders.isEmpty() && sending.isEmpty();
        if (isAtAStandstill) {
            orders.addAll(wayOutOfStandstill(waiting, map, occupancy, suspects));
        }
        boolean lackedRoom = lacksRoom;
        lacksRoom = isAtAStandstill && orders.isEmpty();
        if (lacksRoom && !lackedRoom) {
            LOG.warn(
                    "{} groups cannot be rebuilt or moved, for want of memory; add nodes or delete data",
                    waiting.size());
        }
        return orders;
    }

    /**
     * A repair goes to any node with room. Failing that, nodes may only be waiting for each other to give first. If they are
     * not, groups that have all their replicas stay where they are.
     */
    private static List<Directive> wayOutOfStandstill(
            List<GroupPlacement> waiting, ClusterMap map, Occupancy occupancy, Set<Integer> suspects) {
        Set<Integer> dead = idsOf(map, Member.State.DEAD);
        List<Member> candidates = map.activeMembers().stream()
                .filter(member -> !suspects.contains(member.id()))
                .toList();
        for (GroupPlacement group : waiting) {
            Optional<List<Integer>> repaired = group.target().stream()
                    .filter(dead::contains)
                    .findFirst()
                    .flatMap(node -> occupancy.replacing(node, group, candidates));
            if (repaired.isPresent()) {
                return List.of(new Directive(Directive.Kind.INTEND, group.id(), repaired.get()), start(group));
            }
        }
        boolean fitsInTheEnd = occupancy.hasRoomOnceAllHaveMoved();
        Set<Integer> draining = idsOf(map, Member.State.DRAINING); // The command that began it has weighed the room.
        for (GroupPlacement group : waiting) {
            boolean shrinks = group.intended().size() < group.target().size(); // It frees more room than it takes.
            if (fitsInTheEnd || shrinks || !Collections.disjoint(draining, group.target())) {
                return List.of(start(group));
            }
        }
        return waiting.stream()
                .filter(group -> Collections.disjoint(dead, group.target())
                        && group.target().size() == group.intended().size())
                .map(group -> new Directive(Directive.Kind.INTEND, group.id(), group.target()))
                .toList();
    }

    private static Directive start(GroupPlacement group) {
        return Directive.of(Directive.Kind.START, group.id());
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
