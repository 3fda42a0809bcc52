package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GossipMessage.Holdings;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Member;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What the directory's replicas have been told of each member's memory. */
public final class Inventory {
    private record Report(Holdings holdings, long heardAt) {}

    private final HousekeepingSettings settings;
    private final Map<Integer, Report> byNode = new TreeMap<>();
    private long nextQueryMillis;

    public Inventory(HousekeepingSettings settings) {
        this.settings = settings;
    }

    public void record(int node, Holdings holdings, ClusterMap map, long now) {
        if (byNode.put(node, new Report(holdings, now)) == null) {
            byNode.keySet().removeIf(map::hasRemoved);
        }
    }

    /**
     * The nodes to ask now. Once any has held much, the room of the quiet ones matters too. No report is left to grow old, since
     * a node that has been emptied, or has come back with a larger heap, may never speak by itself.
     */
    public List<Integer> dueQueries(ClusterMap map, long now) {
        if (byNode.isEmpty() || now < nextQueryMillis) {
            return List.of();
        }
        nextQueryMillis = now + settings.pulseMillis();
        long staleBefore = now - 2 * settings.balanceMillis();
        return map.activeMembers().stream()
                .map(Member::id)
                .filter(node -> {
                    Report report = byNode.get(node);
                    return report == null || report.heardAt() < staleBefore;
                })
                .toList();
    }

    boolean isEmpty() {
        return byNode.isEmpty();
    }

    /** A node that has not said how much it may hold is taken to be as small as the smallest that has. */
    GroupSizes sizes() {
        Map<Integer, Long> limits = new TreeMap<>();
        byNode.forEach((node, report) -> limits.put(node, report.holdings().limitBytes()));
        long smallest = limits.values().stream().min(Long::compare).orElse(1L);
        return new GroupSizes(this::bytesOf, node -> limits.getOrDefault(node, smallest));
    }

    /** A group that was split off since its nodes last spoke is taken to be as dense as its parent, which precedes it. */
    private long bytesOf(GroupPlacement group) {
        return group.nodes().stream()
                .map(byNode::get)
                .filter(Objects::nonNull)
                .flatMap(report -> report.holdings().densityByGroup().entrySet().stream())
                .filter(density -> density.getKey() <= group.id())
                .max(Map.Entry.<Integer, Long>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
                .map(density -> (long) ((double) density.getValue() * group.size() / Slots.COUNT))
                .orElse(0L);
    }
}
