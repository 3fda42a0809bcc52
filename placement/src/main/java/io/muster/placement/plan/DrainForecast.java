package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.MapEdit;
import io.muster.placement.map.Member;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What the other nodes would hold after a drain, by the plan that the directory would make. Zones make shares unequal. */
public final class DrainForecast {
    private DrainForecast() {}

    /**
     * Why the others could not hold the node's data, or null if they could. Three of them must be active.
     *
     * @param bytesOf the size of each of the map's groups
     * @param limitBytes how much data a node may hold, by its id, for those that have said
     */
    public static @Nullable String whyNoRoom(
            ClusterMap map, Member leaving, IntToLongFunction bytesOf, Map<Integer, Long> limitBytes) {
        if (map.groups().stream().noneMatch(group -> group.nodes().contains(leaving.id()))) {
            return null;
        }
        MapEdit edit = new MapEdit(map);
        edit.drain(leaving);
        Draft draft = new Draft(edit.result());
        while (!draft.advance()) {
            // It works in short steps for the sake of a node's thread, which this is not.
        }
        Map<Integer, Long> held = new TreeMap<>();
        Set<Integer> receivers = new HashSet<>();
        for (int position = 0; position < map.groups().size(); position++) {
            GroupPlacement group = map.groups().get(position);
            for (int node : draft.nodesOf(position)) {
                held.merge(node, bytesOf.applyAsLong(group.id()), Long::sum);
                if (group.moving() || !group.target().contains(node)) {
                    receivers.add(node);
                }
            }
        }
        return limitBytes.entrySet().stream()
                .filter(limit ->
                        receivers.contains(limit.getKey()) && held.getOrDefault(limit.getKey(), 0L) > limit.getValue())
                .min(Comparator.comparingLong(limit -> limit.getValue() - held.getOrDefault(limit.getKey(), 0L)))
                .map(limit -> "%s would hold about %d MiB, and has room for %d MiB. Add nodes or delete data first"
                        .formatted(
                                map.addressOf(limit.getKey()),
                                Math.ceilDiv(held.getOrDefault(limit.getKey(), 0L), 1 << 20),
                                limit.getValue() >> 20))
                .orElse(null);
    }
}
