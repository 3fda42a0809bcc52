package io.muster.node.status;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Versions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What is next in finishing a rolling upgrade. It follows from one look at the cluster, so any step can be repeated or cut short. */
public sealed interface UpgradeStep {
    /** The methods of a node that take the steps. Each is given the version, and the second the roster before that. */
    String PIN = "pin";

    String RAISE = "raise";

    record Blocked(String reason) implements UpgradeStep {}

    record Pin(List<Member> members) implements UpgradeStep {}

    record Raise(Member through, long roster) implements UpgradeStep {}

    /** The version is raised, and these members are not known to be rid of all that is older. */
    record Rewrite(List<Member> members) implements UpgradeStep {}

    record Done() implements UpgradeStep {}

    /** The statuses are by node id, of the members that have answered. */
    static UpgradeStep next(ClusterMap map, Map<Integer, NodeStatus> statuses) {
        if (map.clusterVersion() == Versions.CURRENT) {
            List<Member> behind = failing(map, statuses, UpgradeStep::holdsNothingOld);
            return behind.isEmpty() ? new Done() : new Rewrite(behind);
        }
        List<Member> old = failing(map, statuses, status -> status.versions().highest() >= Versions.CURRENT).stream()
                .filter(member -> statuses.containsKey(member.id()))
                .toList();
        if (!old.isEmpty()) {
            return new Blocked("release " + Versions.releaseOf(Versions.PREVIOUS) + " still runs at " + addressesOf(old)
                    + ". Restart every node with release " + Versions.releaseOf(Versions.CURRENT) + ", one at a time");
        }
        List<Member> silent = failing(map, statuses, _ -> true);
        if (!silent.isEmpty()) {
            return new Blocked("there is no answer from " + addressesOf(silent)
                    + ". Start every member, or drain those that are gone for good");
        }
        List<String> trials = NodeStatus.upgradeProblemsOf(statuses.values());
        if (!trials.isEmpty()) {
            return new Blocked(trials.getFirst());
        }
        List<Member> unpinned =
                failing(map, statuses, status -> status.versions().pinned());
        if (unpinned.isEmpty()) {
            return new Raise(map.members().getFirst(), map.header().rosterVersion());
        }
        List<Member> doubtful =
                failing(map, statuses, status -> !status.hasSeenReplicasDiffer() && !status.leavesAnyOut());
        if (!doubtful.isEmpty() && unpinned.size() == map.members().size()) {
            return new Blocked(
                    "replicas at " + addressesOf(doubtful) + " have differed from their peers or have been left out,"
                            + " and you may want to go back. See `muster status`");
        }
        return new Pin(unpinned);
    }

    static String addressesOf(List<Member> members) {
        return members.stream().map(Member::address).collect(Collectors.joining(", "));
    }

    /** Nothing is known of the files of a group that is left out. */
    private static boolean holdsNothingOld(NodeStatus status) {
        return status.versions().cluster() == Versions.CURRENT
                && status.versions().oldReplicas() == 0
                && !status.leavesAnyOut();
    }

    /** A member that has not answered fails every test. */
    private static List<Member> failing(ClusterMap map, Map<Integer, NodeStatus> statuses, Predicate<NodeStatus> test) {
        return map.members().stream()
                .filter(member -> !statuses.containsKey(member.id())
                        || !test.test(Objects.requireNonNull(statuses.get(member.id()))))
                .toList();
    }
}
