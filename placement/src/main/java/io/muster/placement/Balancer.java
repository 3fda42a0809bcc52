package io.muster.placement;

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
final class Balancer {
    private static final int RESTING_PERIODS = 6;

    private record Load(long rate, long heardAt) {}

    private final HousekeepingSettings settings;
    private final Map<Integer, Load> loadByGroup = new HashMap<>();
    private final Map<Integer, Long> restingUntil = new HashMap<>();
    private Set<Integer> overloadedLastTime = new HashSet<>();
    private long nextLookMillis;

    Balancer(HousekeepingSettings settings) {
        this.settings = settings;
    }

    void record(Map<Integer, Long> rateByGroup, long now) {
        rateByGroup.forEach((group, rate) -> loadByGroup.put(group, new Load(rate, now)));
    }

    List<Order> swaps(ClusterMap map, Set<Integer> suspects, long now) {
        if (now < nextLookMillis) {
            return List.of();
        }
        nextLookMillis = now + settings.balanceMillis();
        loadByGroup
                .values()
                .removeIf(load -> now - load.heardAt() > (Lookout.PERIODS_PER_REPEAT + 1) * settings.balanceMillis());
        restingUntil.values().removeIf(until -> until <= now);
        Set<Integer> overloaded = new HashSet<>();
        List<Order> orders = new ArrayList<>();
        // With three nodes, each applies every call whichever is primary, so a swap is not worth its pause.
        if (!loadByGroup.isEmpty()
                && suspects.isEmpty()
                && map.isSettled()
                && map.activeMembers().size() > ClusterMap.REPLICAS) {
            Map<Integer, List<Group>> led = map.dataGroups().stream()
                    .collect(Collectors.groupingBy(Group::preferredPrimary, TreeMap::new, Collectors.toList()));
            for (int node : led.keySet()) {
                List<Order> swap = bestSwap(node, led);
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

    private List<Order> bestSwap(int node, Map<Integer, List<Group>> led) {
        List<Group> own = led.getOrDefault(node, List.of());
        long load = rateOf(own);
        if (load < Lookout.BUSY_RATE || restingUntil.containsKey(node)) {
            return List.of();
        }
        List<Order> best = List.of();
        long bestPeak = load * 4 / 5;
        for (Group given : own) {
            for (int other : given.target()) {
                if (other == node || restingUntil.containsKey(other)) {
                    continue;
                }
                List<Group> theirs = led.getOrDefault(other, List.of());
                long theirLoad = rateOf(theirs);
                for (Group taken : theirs) {
                    long shift = rateOf(given) - rateOf(taken);
                    long peak = Math.max(load - shift, theirLoad + shift);
                    if (peak < bestPeak && taken.target().contains(node)) {
                        bestPeak = peak;
                        best = List.of(
                                Order.of(Order.Kind.LEAD, given.id(), other),
                                Order.of(Order.Kind.LEAD, taken.id(), node));
                    }
                }
            }
        }
        return best;
    }

    private long rateOf(List<Group> groups) {
        long rate = 0;
        for (Group group : groups) {
            rate += rateOf(group);
        }
        return rate;
    }

    private long rateOf(Group group) {
        Load load = loadByGroup.get(group.id());
        return load == null ? 0 : load.rate();
    }
}
