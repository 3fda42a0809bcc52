package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.MapEdit;
import io.muster.placement.map.Member;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the nodes would hold after a drain or a change of the count of replicas, by the plan that the directory would make. Zones make shares unequal. */
public final class PlanForecast {
    private PlanForecast() {}

    /**
     * Why the others could not hold the node's data, or null if they could. Enough of them must be active and running. One
     * that is down may come back or be given up, so the data must fit either way.
     *
     * @param bytesOf the size of each of the map's groups
     * @param limitBytes how much data a node may hold, by its id, for those that have said
     * @param diskRoomBytes how much more the disks of the same nodes would take
     * @param blank the nodes that run on an empty folder, and so have not said
     */
    public static @Nullable String whyNoRoom(
            ClusterMap map,
            Member leaving,
            IntToLongFunction bytesOf,
            Map<Integer, Long> limitBytes,
            Map<Integer, Long> diskRoomBytes,
            Set<Integer> blank) {
        if (map.groups().stream().noneMatch(group -> group.nodes().contains(leaving.id()))) {
            return null;
        }
        MapEdit edit = new MapEdit(map);
        edit.drain(leaving);
        return whyNoRoomAfter(edit, bytesOf, limitBytes, diskRoomBytes, blank);
    }

    /** The same for this many replicas of each group. */
    public static @Nullable String whyNoRoomFor(
            ClusterMap map,
            int replicas,
            IntToLongFunction bytesOf,
            Map<Integer, Long> limitBytes,
            Map<Integer, Long> diskRoomBytes,
            Set<Integer> blank) {
        MapEdit edit = new MapEdit(map);
        edit.setReplicas(replicas);
        return whyNoRoomAfter(edit, bytesOf, limitBytes, diskRoomBytes, blank);
    }

    private static @Nullable String whyNoRoomAfter(
            MapEdit edit,
            IntToLongFunction bytesOf,
            Map<Integer, Long> limitBytes,
            Map<Integer, Long> diskRoomBytes,
            Set<Integer> blank) {
        String overfull = whichOverfills(edit.result(), bytesOf, limitBytes, diskRoomBytes);
        List<Member> down = edit.result().activeMembers().stream()
                .filter(member -> !limitBytes.containsKey(member.id()) && !blank.contains(member.id()))
                .toList();
        if (overfull != null || down.isEmpty()) {
            return overfull;
        }
        down.forEach(edit::giveUp);
        overfull = whichOverfills(edit.result(), bytesOf, limitBytes, diskRoomBytes);
        return overfull == null
                ? null
                : "without %s, from which there is no answer, %s"
                        .formatted(down.stream().map(Member::address).collect(Collectors.joining(" and ")), overfull);
    }

    /** A node that has not said how much it may hold is taken to be as small as the smallest that has. */
    private static @Nullable String whichOverfills(
            ClusterMap map,
            IntToLongFunction bytesOf,
            Map<Integer, Long> knownLimits,
            Map<Integer, Long> diskRoomBytes) {
        long smallest = knownLimits.values().stream().min(Long::compare).orElse(0L);
        Map<Integer, Long> limitBytes = new TreeMap<>(knownLimits);
        map.activeMembers().forEach(member -> limitBytes.putIfAbsent(member.id(), smallest));
        GroupSizes sizes = new GroupSizes(
                group -> bytesOf.applyAsLong(group.id()), node -> limitBytes.getOrDefault(node, smallest));
        // The change is a choice, so the data must fit with the zones kept apart.
        Draft draft = new Draft(map, new Stage(map.activeMembers(), true), sizes, false);
        while (!draft.advance()) {
            // It works in short steps for the sake of a node's thread, which this is not.
        }
        Map<Integer, Long> held = new TreeMap<>();
        Map<Integer, Long> gained = new TreeMap<>();
        Set<Integer> receivers = new HashSet<>();
        for (int position = 0; position < map.groups().size(); position++) {
            GroupPlacement group = map.groups().get(position);
            for (int node : draft.nodesOf(position)) {
                held.merge(node, bytesOf.applyAsLong(group.id()), Long::sum);
                if (group.moving() || !group.target().contains(node)) {
                    receivers.add(node);
                }
                if (!group.nodes().contains(node)) {
                    gained.merge(node, bytesOf.applyAsLong(group.id()), Long::sum);
                }
            }
        }
        return limitBytes.entrySet().stream()
                .filter(limit ->
                        receivers.contains(limit.getKey()) && held.getOrDefault(limit.getKey(), 0L) > limit.getValue())
                .min(Comparator.comparingLong(limit -> limit.getValue() - held.getOrDefault(limit.getKey(), 0L)))
                .map(limit -> "%s would hold about %d MiB, and %s room for %d MiB. Add nodes or delete data first"
                        .formatted(
                                map.addressOf(limit.getKey()),
                                Math.ceilDiv(held.getOrDefault(limit.getKey(), 0L), 1 << 20),
                                knownLimits.containsKey(limit.getKey()) ? "has" : "until it answers is taken to have",
                                limit.getValue() >> 20))
                .orElseGet(() -> whichDiskOverfills(map, gained, diskRoomBytes));
    }

    private static @Nullable String whichDiskOverfills(
            ClusterMap map, Map<Integer, Long> gained, Map<Integer, Long> roomBytes) {
        return roomBytes.entrySet().stream()
                .filter(room -> gained.getOrDefault(room.getKey(), 0L) > room.getValue())
                .findFirst()
                .map(room ->
                        "%s would get about %d MiB more, and its disk has room for %d MiB. Free some of it or delete data first"
                                .formatted(
                                        map.addressOf(room.getKey()),
                                        Math.ceilDiv(gained.getOrDefault(room.getKey(), 0L), 1 << 20),
                                        room.getValue() >> 20))
                .orElse(null);
    }
}
