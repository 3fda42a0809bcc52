package io.muster.placement.map;

import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is doing, judged from its map and from the replicas of the nodes that answered. Use the directory's own
 * map ({@code $cluster map}) when it answers: a node's copy may not show a join yet.
 */
public final class ClusterHealth {
    public static final String UNFINISHED_RESTORE =
            "A restore is under way or was interrupted, and no call is served until"
                    + " it ends. If it was interrupted, run `muster restore FILE` again with the same file.";

    /** A member and what it holds. The directory is not counted. */
    public record NodeSummary(Member member, boolean answered, int replicas, int primaries) {}

    /**
     * A group that cannot serve, the nodes whose return would help, and what the operator can do.
     *
     * @param disksToTrust the nodes for which {@code trust-disk} would let it serve
     */
    public record StuckGroup(int group, List<Integer> waitingFor, List<Integer> disksToTrust, String advice) {}

    private final ClusterMap map;
    private final Diagnosis diagnosis;
    private final List<String> upgradeProblems;
    private final Map<Integer, List<ReplicaReport>> answers;
    private final Map<Integer, NavigableMap<Integer, ReplicaReport>> replicasByGroup = new TreeMap<>();

    private ClusterHealth(ClusterMap map, Map<Integer, List<ReplicaReport>> answers, List<String> upgradeProblems) {
        this.upgradeProblems = upgradeProblems;
        this.map = map;
        this.answers = answers;
        diagnosis = new Diagnosis(map, answers);
        map.groups().forEach(group -> replicasByGroup.put(group.id(), new TreeMap<>()));
        answers.forEach((node, replicas) -> replicas.forEach(replica -> replicasByGroup
                .computeIfAbsent(replica.group(), _ -> new TreeMap<>())
                .put(node, replica)));
        // Where one group ends another begins, even if the map missed that split and no replica of the child is left.
        answers.values().stream()
                .flatMap(List::stream)
                .map(ReplicaReport::end)
                .filter(end -> end > 0 && end < Slots.COUNT)
                .forEach(next -> replicasByGroup.computeIfAbsent(next, _ -> new TreeMap<>()));
    }

    /** {@code answers} holds the replicas of each node that answered, by the node's id. */
    public static ClusterHealth of(ClusterMap map, Map<Integer, List<ReplicaReport>> answers) {
        return new ClusterHealth(map, answers, List.of());
    }

    /** Adds what the nodes say of an upgrade that is under way or refused. */
    public ClusterHealth withUpgrade(List<String> problems) {
        return problems.isEmpty() ? this : new ClusterHealth(map, answers, problems);
    }

    public boolean isClosedByUpgrade() {
        return !upgradeProblems.isEmpty();
    }

    /** Whether every group has a primary and all its replicas caught up, and no move is left to make. */
    public boolean isHealthy() {
        return problems().isEmpty();
    }

    /** What keeps the cluster from being healthy, one line for each kind of trouble. */
    public List<String> problems() {
        Map<String, Integer> counts = new TreeMap<>();
        for (GroupPlacement group : map.groups()) {
            String trouble = troubleOf(group);
            if (trouble != null) {
                counts.merge(trouble, 1, Integer::sum);
            }
        }
        List<String> problems = new ArrayList<>(upgradeProblems);
        counts.forEach((trouble, count) -> problems.add(count + (count == 1 ? " group " : " groups ") + trouble));
        replicasByGroup.forEach((group, replicas) -> {
            if (replicas.values().stream().anyMatch(ReplicaReport::differs)) {
                problems.add("the replicas of " + nameOf(group) + " differ, which is a bug");
            }
        });
        if (map.replicasThatFit() < map.replicas()) {
            problems.add("there are " + map.activeMembers().size() + " active nodes for " + map.replicas()
                    + " replicas, so groups get " + map.replicasThatFit() + "; add nodes, or run `muster replicas 3`");
        }
        if (problems.isEmpty() && !map.isSettled()) {
            problems.add("placement is being planned");
        }
        return problems;
    }

    /** What placement and the replicas give cause to know, though every group may serve. */
    public List<String> warnings() {
        return Stream.of(
                        map.describeAside(),
                        Zones.warnings(map),
                        diagnosis.describeWaits(group -> primaryOf(group) >= 0))
                .flatMap(List::stream)
                .toList();
    }

    public List<NodeSummary> nodes() {
        return map.members().stream().map(this::summarize).toList();
    }

    /** The group's primary, or -1 if it has none that can reach a majority. */
    public int primaryOf(int group) {
        ReplicaReport primary = primaryReport(group);
        return primary == null ? -1 : primary.primary();
    }

    /** The group's voters by the newest word of its replicas, or else by the map, which may know only its parent. */
    public List<Integer> votersOf(int group) {
        return replicasOf(group).values().stream()
                .filter(replica -> !replica.voters().isEmpty())
                .max(Comparator.comparingLong(ReplicaReport::membershipVersion))
                .map(ReplicaReport::voters)
                .orElseGet(() -> map.groupOwning(group).nodes());
    }

    /** The replicas know of a split before the map does, and for good while the directory is stuck too. */
    public List<StuckGroup> stuckGroups() {
        return replicasByGroup.keySet().stream()
                .filter(group -> isRestoring(group)
                        || (primaryOf(group) < 0 && !votersOf(group).isEmpty()))
                .map(group -> isRestoring(group)
                        ? new StuckGroup(group, List.of(), List.of(), UNFINISHED_RESTORE)
                        : diagnosis.explain(group, votersOf(group), replicasOf(group)))
                .toList();
    }

    /** Why stopping the node now would stall a group, or null if it is safe. */
    public @Nullable String whyUnsafeToStop(int node) {
        for (int group : replicasByGroup.keySet()) {
            List<Integer> voters = votersOf(group);
            if (!voters.contains(node)) {
                continue;
            }
            List<Integer> unready = voters.stream()
                    .filter(voter -> voter != node && !isCaughtUp(group, voter))
                    .toList();
            // One that runs is waited for even beside a majority, so that a rolling restart takes one node at a time.
            boolean leavesMajority = 2 * (voters.size() - 1 - unready.size()) > voters.size();
            if (!unready.isEmpty() && (!leavesMajority || unready.stream().anyMatch(answers::containsKey))) {
                return "it shares " + nameOf(group) + " with " + diagnosis.addresses(unready)
                        + ", which is down or catching up";
            }
            if (voters.size() < ClusterMap.FEWEST_REPLICAS) {
                return nameOf(group) + " has too few replicas to serve without it";
            }
            // Its clients return at the same time. Without them, one node could be left with nearly all.
            GroupPlacement planned = map.group(group);
            int preferred = planned == null ? node : planned.preferredPrimary();
            if (preferred != node
                    && voters.contains(preferred)
                    && !unready.contains(preferred)
                    && preferred != primaryOf(group)
                    && !map.isAside(preferred)) {
                return diagnosis.addresses(List.of(preferred)) + " has not yet taken " + nameOf(group) + " back";
            }
        }
        return null;
    }

    /**
     * Why the voters that the node would leave could not elect a primary, or null if they could.
     *
     * @param unreached by node, the partners that do not answer it
     */
    public @Nullable String whyCutOffWithout(int node, Map<Integer, List<Integer>> unreached) {
        for (int group : replicasByGroup.keySet()) {
            List<Integer> voters = votersOf(group);
            for (int voter : voters.contains(node) ? voters : List.<Integer>of()) {
                List<Integer> cutOff = unreached.getOrDefault(voter, List.of()).stream()
                        .filter(other -> voter != node && other != node && voters.contains(other))
                        .filter(answers::containsKey)
                        .toList();
                if (!cutOff.isEmpty()) {
                    return "it shares " + nameOf(group) + " with " + diagnosis.addresses(List.of(voter))
                            + ", which cannot reach " + diagnosis.addresses(cutOff);
                }
            }
        }
        return null;
    }

    public boolean hasLostItsData(int node) {
        List<ReplicaReport> replicas = answers.get(node);
        return replicas != null && holdsNothing(replicas);
    }

    /** Why the operator's word for the node's disk cannot be taken, or null if it can. */
    public @Nullable String whyNotTrustDisk(int node) {
        if (!answers.containsKey(node)) {
            return "that node does not answer";
        } else if (hasLostItsData(node)) {
            return "its folder is blank or damaged, or lacks writes that it is known to have made";
        }
        boolean wouldHelp =
                stuckGroups().stream().anyMatch(stuck -> stuck.disksToTrust().contains(node));
        return wouldHelp ? null : "no stuck group would get a majority by it";
    }

    /** The nodes that cannot speak for another's disk: they are down, or have lost a replica whose word is awaited. */
    public List<Integer> absentWitnesses() {
        Stream<Integer> empty = map.members().stream()
                .map(Member::id)
                .filter(node -> holdsNothing(answers.getOrDefault(node, List.of())));
        Stream<Integer> awaitedInVain = answers.values().stream()
                .flatMap(List::stream)
                .flatMap(replica -> replica.waitingFor().stream().filter(node -> lacks(node, replica.group())));
        return Stream.concat(empty, awaitedInVain).distinct().toList();
    }

    /** Why the node's replicas cannot be moved away now, or null if they can. */
    public @Nullable String whyUnsafeToDrain(int node) {
        long others = map.activeMembers().stream()
                .filter(member -> member.id() != node && answers.containsKey(member.id()))
                .count();
        if (others < map.replicas()) {
            return "only " + others + " other active nodes answer, and " + map.replicas() + " replicas need one each"
                    + (map.replicas() == ClusterMap.MOST_REPLICAS
                            ? adviceToReplaceOr(". To shrink further, run `muster replicas 3` first")
                            : "");
        }
        return stuckGroups().stream()
                .filter(stuck -> votersOf(stuck.group()).contains(node))
                .map(stuck -> "it holds " + nameOf(stuck.group()) + ", which cannot serve")
                .findFirst()
                .orElse(null);
    }

    /** Why groups cannot be given so many replicas now, or null if they can. Moves that are left do not matter. */
    public @Nullable String whyUnsafeToHave(int replicas) {
        long answering = countAnswering();
        if (answering < replicas) {
            return "only " + answering + " active nodes answer, and " + replicas + " replicas need one each";
        }
        for (int group : replicasByGroup.keySet()) {
            List<Integer> unready = votersOf(group).stream()
                    .filter(voter -> !isCaughtUp(group, voter))
                    .toList();
            if (primaryOf(group) < 0 || isRestoring(group)) {
                return nameOf(group) + " cannot serve";
            } else if (replicas < map.replicas() && !unready.isEmpty()) {
                return nameOf(group) + " is on " + diagnosis.addresses(unready) + ", which is down or catching up"
                        + adviceToReplaceOr("");
            }
        }
        return null;
    }

    /** With fewer nodes than replicas, waiting may not help. */
    private String adviceToReplaceOr(String otherwise) {
        return countAnswering() < map.replicas()
                ? ". Start the nodes that are down, or add new ones in their place"
                : otherwise;
    }

    private long countAnswering() {
        return map.activeMembers().stream()
                .filter(member -> answers.containsKey(member.id()))
                .count();
    }

    /** The size of one copy of a group of the map, with any that have just been split off it. */
    public long bytesOf(int group) {
        return replicasByGroup.entrySet().stream()
                .filter(replicas -> map.groupOwning(replicas.getKey()).id() == group)
                .mapToLong(replicas -> replicas.getValue().values().stream()
                        .mapToLong(ReplicaReport::bytes)
                        .max()
                        .orElse(0))
                .sum();
    }

    private @Nullable String troubleOf(GroupPlacement group) {
        ReplicaReport primary = primaryReport(group.id());
        if (primary == null) {
            return "without a primary";
        } else if (primary.restoring()) {
            return "closed by an unfinished restore";
        } else if (!primary.voters().stream().allMatch(voter -> isCaughtUp(group.id(), voter))) {
            return "with a replica that is down or catching up";
        } else if (!group.isSettled() || !group.isReachedBy(primary) || primary.end() != group.end()) {
            return "to move or split";
        } else if (primary.primary() != group.preferredPrimary() && !map.isAside(group.preferredPrimary())) {
            return "to hand over to the preferred primary";
        }
        return null;
    }

    private NodeSummary summarize(Member member) {
        List<ReplicaReport> replicas = answers.get(member.id());
        int[] held = replicas == null
                ? map.dataGroups().stream()
                        .filter(group -> group.target().contains(member.id()))
                        .mapToInt(GroupPlacement::id)
                        .toArray()
                : replicas.stream()
                        .mapToInt(ReplicaReport::group)
                        .filter(group ->
                                group != Slots.DIRECTORY && votersOf(group).contains(member.id()))
                        .toArray();
        int primaries = (int) Arrays.stream(held)
                .filter(group -> primaryOf(group) == member.id())
                .count();
        return new NodeSummary(member, replicas != null, held.length, primaries);
    }

    private @Nullable ReplicaReport primaryReport(int group) {
        return replicasOf(group).entrySet().stream()
                .filter(replica -> replica.getValue().primary() == replica.getKey())
                .map(Map.Entry::getValue)
                .max(Comparator.comparingLong(ReplicaReport::term))
                .filter(primary -> 2
                                * primary.voters().stream()
                                        .filter(primary.lagging()::contains)
                                        .count()
                        < primary.voters().size())
                .orElse(null);
    }

    private boolean isRestoring(int group) {
        ReplicaReport primary = primaryReport(group);
        return primary != null && primary.restoring();
    }

    private boolean isCaughtUp(int group, int node) {
        ReplicaReport replica = replicasOf(group).get(node);
        ReplicaReport primary = primaryReport(group);
        return replica != null
                && !replica.recovering()
                && !replica.lost()
                && primary != null
                && !primary.lagging().contains(node);
    }

    private NavigableMap<Integer, ReplicaReport> replicasOf(int group) {
        return replicasByGroup.getOrDefault(group, Collections.emptyNavigableMap());
    }

    private boolean lacks(int node, int group) {
        ReplicaReport replica = replicasOf(group).get(node);
        return replica == null || replica.lost();
    }

    private static boolean holdsNothing(List<ReplicaReport> replicas) {
        return replicas.stream().allMatch(ReplicaReport::lost);
    }

    private static String nameOf(int group) {
        return group == Slots.DIRECTORY ? "the directory" : "group " + group;
    }
}
