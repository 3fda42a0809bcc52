package io.muster.placement.plan;

import io.muster.placement.gossip.FailureDetector;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.HousekeepingSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Evens out load by letting two nodes swap primaries, a busy one for a quiet one, which keeps their counts as they were.
 * A swap must take a fifth off the busier node's load and be called for twice in a row, and its nodes then rest.
 */
public final class Balancer {
    private static final int RESTING_PERIODS = 6;

    private record Load(long rate, long heardAt) {}

    private final HousekeepingSettings settings;
    private final Map<Integer, Load> loadByGroup = new HashMap<>();
    private final Map<Integer, Long> restingUntil = new HashMap<>();
    private Set<Integer> overloadedLastTime = new HashSet<>();
    private long nextLookMillis;

    public Balancer(HousekeepingSettings settings) {
        this.settings = settings;
    }

    public void record(Map<Integer, Long> rateByGroup, long now) {
        rateByGroup.forEach((group, rate) -> loadByGroup.put(group, new Load(rate, now)));
    }

    List<Directive> swaps(ClusterMap map, Set<Integer> suspects, long now) {
        if (now < nextLookMillis) {
            return List.of();
        }
        nextLookMillis = now + settings.balanceMillis();
        loadByGroup
                .values()
                .removeIf(load ->
                        now - load.heardAt() > (FailureDetector.PERIODS_PER_REPEAT + 1) * settings.balanceMillis());
        restingUntil.values().removeIf(until -> until <= now);
        Set<Integer> overloaded = new HashSet<>();
        List<Directive> orders = new ArrayList<>();
        // With no more nodes than replicas, each applies every call whichever is primary, so a swap is not worth its
        // pause.
        if (!loadByGroup.isEmpty()
                && suspects.isEmpty()
                && map.isSettled()
                && map.members().stream().noneMatch(member -> map.isAside(member.id()))
                && map.activeMembers().size() > map.replicasThatFit()) {
            Map<Integer, List<GroupPlacement>> led = map.dataGroups().stream()
                    .collect(
                            Collectors.groupingBy(GroupPlacement::preferredPrimary, TreeMap::new, Collectors.toList()));
            for (int node : led.keySet()) {
                List<Directive> swap = bestSwap(node, led);
                if (!swap.isEmpty() && overloaded.add(node) && overloadedLastTime.contains(node)) {
                    orders.addAll(swap);
                    swap.forEach(order -> restingUntil.put(
                            order.values().getFirst(), now + RESTING_PERIODS * settings.balanceMillis()));
                }
            }
        }
        overloadedLastTime = overloaded;
        return orders;
    }

    private List<Directive> bestSwap(int node, Map<Integer, List<GroupPlacement>> led) {
        List<GroupPlacement> own = led.getOrDefault(node, List.of());
        long load = rateOf(own);
        if (load < FailureDetector.BUSY_RATE || restingUntil.containsKey(node)) {
            return List.of();
        }
        List<Directive> best = List.of();
        long bestPeak = load * 4 / 5;
        for (GroupPlacement given : own) {
            for (int other : given.target()) {
                if (other == node || restingUntil.containsKey(other)) {
                    continue;
                }
                List<GroupPlacement> theirs = led.getOrDefault(other, List.of());
                long theirLoad = rateOf(theirs);
                for (GroupPlacement taken : theirs) {
                    long shift = rateOf(given) - rateOf(taken);
                    long peak = Math.max(load - shift, theirLoad + shift);
                    if (peak < bestPeak && taken.target().contains(node)) {
                        bestPeak = peak;
                        best = List.of(
                                Directive.of(Directive.Kind.LEAD, given.id(), other),
                                Directive.of(Directive.Kind.LEAD, taken.id(), node));
                    }
                }
            }
        }
        return best;
    }

    private long rateOf(List<GroupPlacement> groups) {
        return groups.stream().mapToLong(this::rateOf).sum();
    }

    private long rateOf(GroupPlacement group) {
        Load load = loadByGroup.get(group.id());
        return load == null ? 0 : load.rate();
    }
}
