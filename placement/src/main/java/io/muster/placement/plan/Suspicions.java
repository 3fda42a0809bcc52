package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** What the directory's replicas have been told of silent nodes, and which of those to give up. */
public final class Suspicions {
    private static final int MASS_PERCENT = 10;

    private record Report(Map<Integer, Long> millisByNode, long heardAt) {}

    private final HousekeepingSettings settings;
    private final Map<Integer, Report> byWatcher = new TreeMap<>();
    private final IntPredicate isInReach;
    private long patientUntil;

    /** {@code isInReach} may say no until the node has had time to answer. */
    public Suspicions(HousekeepingSettings settings, IntPredicate isInReach) {
        this.isInReach = isInReach;
        this.settings = settings;
    }

    public void record(int watcher, Map<Integer, Long> millisByNode, long now) {
        byWatcher.put(watcher, new Report(millisByNode, now));
    }

    /**
     * The live members that look dead, with the silence that enough of their watchers agree on: two if there are two,
     * and most of those that are not under suspicion themselves.
     */
    NavigableMap<Integer, Long> suspects(IntFunction<List<Integer>> watchersOf, ClusterMap map, long now) {
        byWatcher.values().removeIf(report -> now - report.heardAt() > settings.suspectMillis());
        Set<Integer> accused = new TreeSet<>();
        byWatcher
                .values()
                .forEach(report -> accused.addAll(report.millisByNode().keySet()));
        NavigableMap<Integer, Long> suspects = new TreeMap<>();
        for (int node : accused) {
            List<Integer> watchers = watchersOf.apply(node);
            List<Long> silences = watchers.stream()
                    .map(byWatcher::get)
                    .filter(Objects::nonNull)
                    .map(report -> report.millisByNode().get(node))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.reverseOrder())
                    .toList();
            long able = watchers.stream()
                    .filter(watcher -> byWatcher.containsKey(watcher) || !accused.contains(watcher))
                    .count();
            int needed = Math.max(Math.min(2, watchers.size()), (int) able / 2 + 1);
            Member member = map.member(node);
            if (member != null && member.isLive() && silences.size() >= needed) {
                suspects.put(node, silences.get(needed - 1));
            }
        }
        return suspects;
    }

    /** The active members whose time is up, if the others are a majority and can take their replicas. */
    List<Integer> overdue(NavigableMap<Integer, Long> suspects, ClusterMap map, long now) {
        if (suspects.isEmpty()) {
            return List.of();
        }
        int active = map.activeMembers().size();
        List<Integer> silent = suspects.keySet().stream()
                .filter(node -> map.isIn(node, Member.State.ACTIVE))
                .toList();
        if (silent.size() > Math.max(1, active * MASS_PERCENT / 100) && !isOutageOfOneZone(silent, map)) {
            // The last nodes to come back from a mass restart get a whole grace period of their own.
            patientUntil = now + settings.graceMillis();
        }
        // Groups that can bear another failure would gain nothing from going back to three replicas.
        int needed = canAllBearAnotherFailure(silent, map) ? map.replicas() : ClusterMap.FEWEST_REPLICAS;
        if (!areEnough(active - silent.size(), needed, map)) {
            return List.of();
        }
        long grace = now < patientUntil ? settings.massGraceMillis() : settings.graceMillis();
        // Nodes that fell silent together go together: giving one up changes who watches the others.
        boolean due =
                silent.stream().anyMatch(node -> suspects.getOrDefault(node, 0L) >= grace + settings.pulseMillis());
        return due && areEnough(countInReach(map, silent), needed, map)
                ? silent.stream()
                        .filter(node -> suspects.getOrDefault(node, 0L) >= grace - settings.pulseMillis())
                        .toList()
                : List.of();
    }

    /** Until a dead zone is repaired, every group is one failure from stopping. A zone with most of the nodes says nothing. */
    private static boolean isOutageOfOneZone(List<Integer> silent, ClusterMap map) {
        String zone = Objects.requireNonNull(map.member(silent.getFirst())).zone();
        List<Member> active = map.activeMembers();
        List<Integer> inZone = active.stream()
                .filter(member -> member.zone().equals(zone))
                .map(Member::id)
                .toList();
        return !zone.isEmpty() && inZone.containsAll(silent) && 2 * inZone.size() < active.size();
    }

    /** A node whose watchers are all cut off from here is accused by nobody, so the survivors must be heard. */
    private long countInReach(ClusterMap map, List<Integer> silent) {
        return map.activeMembers().stream()
                .filter(member -> !silent.contains(member.id()) && isInReach.test(member.id()))
                .count();
    }

    private static boolean canAllBearAnotherFailure(List<Integer> silent, ClusterMap map) {
        return map.groups().stream()
                .allMatch(group -> !group.moving()
                        && group.target().stream()
                                        .filter(node -> !silent.contains(node) && !map.isIn(node, Member.State.DEAD))
                                        .count()
                                > ClusterMap.FEWEST_REPLICAS);
    }

    private static boolean areEnough(long survivors, int needed, ClusterMap map) {
        return survivors >= needed && 2 * survivors > map.activeMembers().size();
    }
}
