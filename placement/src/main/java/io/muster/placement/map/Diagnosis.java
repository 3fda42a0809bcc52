package io.muster.placement.map;

import io.muster.placement.map.ClusterHealth.StuckGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says why a group has no primary, and what the operator can do about it. */
record Diagnosis(ClusterMap map, Map<Integer, List<ReplicaReport>> answers) {
    private static final String OLD_FOLDER = "put back from a copy or a snapshot, or left behind in a move";
    private static final String SALVAGE =
            "stop the nodes, run `muster salvage` on their folders and restore its file into a new cluster";

    StuckGroup explain(int group, List<Integer> voters, Map<Integer, ReplicaReport> replicas) {
        List<Integer> waitingFor = awaitedBy(group, voters, replicas);
        List<Integer> lost = lostAmong(voters, replicas);
        List<Integer> absent = absentAmong(voters);
        List<Integer> toBringBack = waitingFor.stream()
                .filter(node -> absent.isEmpty() || !lost.contains(node))
                .toList();
        // Recovery also waits for a voter whose removal has not been committed.
        List<Integer> witnesses =
                Stream.concat(voters.stream(), waitingFor.stream()).distinct().toList();
        List<Integer> unproven = unprovenAmong(voters, replicas);
        List<Integer> copied = replicas.entrySet().stream()
                .filter(replica -> unproven.contains(replica.getKey())
                        && replica.getValue().copied())
                .map(Map.Entry::getKey)
                .toList();
        List<Integer> survivors = lost.size() == 1 ? solePartnersOf(lost.getFirst(), voters, replicas) : List.of();
        int tooMany = voters.size() == 2 ? 2 : Math.ceilDiv(voters.size(), 2);
        int missing = absent.size() + lost.size();
        List<Integer> disksToTrust = List.of();
        String advice;
        if (2 * absent.size() >= voters.size() || !absentMajority(group, voters).isEmpty()) {
            advice = "Too few of its replicas are running. Start " + addresses(toBringBack)
                    + ". If they are gone for good, " + SALVAGE + ".";
        } else if (replicas.values().stream().allMatch(replica -> replica.end() < 0)) {
            advice = "No running node has a copy of it. " + whereToFindACopy(group);
        } else if (lost.size() >= tooMany) {
            advice = addresses(lost)
                    + " lost their data, or run on old copies of it. Start them on their current folders"
                    + " if you have those; otherwise " + SALVAGE + ".";
            List<Integer> added = lostAmong(learnersOutside(voters, replicas), replicas);
            if (!added.isEmpty()) { // The copy that is left may have missed its promotion.
                advice +=
                        " " + addresses(added) + " was being added and may have become a voter. If it has lost a folder"
                                + " too, start it on that before you salvage.";
                toBringBack = Stream.concat(toBringBack.stream(), added.stream())
                        .distinct()
                        .toList();
            }
        } else if (2 * missing > voters.size()) {
            advice = addresses(lost) + " lost data, which only a majority can restore. Start " + addresses(absent)
                    + ", or start " + addresses(lost)
                    + " on its current folder if you have that. If " + (missing == 2 ? "both" : "they")
                    + " are gone for good, " + SALVAGE + ".";
        } else if (!survivors.isEmpty() && survivors.containsAll(unproven)) {
            disksToTrust = survivors;
            advice = addresses(lost) + " has lost its data, and no other node can tell whether "
                    + addresses(disksToTrust)
                    + " runs on its latest folder. If that was not " + OLD_FOLDER + ", run `muster trust-disk "
                    + addresses(disksToTrust) + "`, which loses nothing.";
        } else if (!unproven.isEmpty()
                && (!absentAmong(witnesses).isEmpty()
                        || !lostAmong(witnesses, replicas).isEmpty())) {
            disksToTrust = unproven;
            advice = adviceOnUnprovenDisks(unproven, absentAmong(witnesses), lostAmong(witnesses, replicas));
        } else if (voters.size() == 1 && !unproven.isEmpty()) {
            disksToTrust = unproven;
            advice = addresses(unproven)
                    + " has the only replica, and after a reboot or a move cannot tell its disk from an old copy."
                    + " If it was not " + OLD_FOLDER + ", run `muster trust-disk "
                    + addresses(unproven)
                    + "`. If it was, start its current folder, or the nodes that have joined since. If no folder is current, "
                    + SALVAGE + ".";
        } else if (copied.size() >= tooMany) {
            disksToTrust = copied;
            advice =
                    "Most of its replicas run on copied folders, which cannot vouch for each other. If you moved the nodes"
                            + " and copied their folders after they had stopped, delete the originals and run `muster trust-disk"
                            + " --all`. If the copies may be old, start the originals instead, or " + SALVAGE + ".";
        } else if (2 * missing == voters.size()) {
            advice = addresses(lost)
                    + " lost data, and can be refilled only while all the nodes in this group run and the"
                    + " other stuck groups have been seen to. If that cannot be done, " + SALVAGE + ".";
        } else if (!absent.isEmpty()) {
            advice = "It is electing a primary. If this lasts, start " + addresses(absent)
                    + ", and check the disks of the" + " others and the network between them.";
        } else {
            advice = "It is electing a primary. If this lasts, check the disks of " + addresses(voters)
                    + " and the network between them.";
        }
        return new StuckGroup(group, toBringBack, disksToTrust, advice);
    }

    /** Five replicas serve without a voter that waits for one that is down, so no stuck group tells of that. */
    List<String> describeWaits(IntPredicate isServing) {
        List<String> waits = new ArrayList<>();
        new TreeMap<>(answers).forEach((node, replicas) -> {
            List<Integer> absent = absentAmong(replicas.stream()
                    .filter(replica ->
                            isServing.test(replica.group()) && replica.voters().contains(node))
                    .flatMap(replica -> replica.waitingFor().stream())
                    .distinct()
                    .sorted()
                    .toList());
            if (!absent.isEmpty()) {
                waits.add(
                        describe(node) + " cannot prove its disk without " + addresses(absent)
                                + ". Its groups serve meanwhile, and it counts again once what is down is back or has been replaced");
            }
        });
        return waits;
    }

    private List<Integer> awaitedBy(int group, List<Integer> voters, Map<Integer, ReplicaReport> replicas) {
        Set<Integer> awaited = new TreeSet<>();
        voters.stream().filter(voter -> !answers.containsKey(voter)).forEach(awaited::add);
        awaited.addAll(absentMajority(group, voters));
        replicas.values().forEach(replica -> awaited.addAll(replica.waitingFor()));
        return List.copyOf(awaited);
    }

    private static List<Integer> unprovenAmong(List<Integer> voters, Map<Integer, ReplicaReport> replicas) {
        return voters.stream()
                .filter(voter -> {
                    ReplicaReport replica = replicas.get(voter);
                    return replica != null && replica.recovering() && !replica.lost();
                })
                .toList();
    }

    /** One that has not heard of a third voter still counts as the survivor of two. */
    private static List<Integer> solePartnersOf(int lost, List<Integer> voters, Map<Integer, ReplicaReport> replicas) {
        return voters.stream()
                .filter(voter -> {
                    ReplicaReport replica = replicas.get(voter);
                    return replica != null
                            && !replica.lost()
                            && Set.copyOf(replica.voters()).equals(Set.of(voter, lost));
                })
                .toList();
    }

    private static List<Integer> learnersOutside(List<Integer> voters, Map<Integer, ReplicaReport> replicas) {
        return replicas.values().stream()
                .flatMap(replica -> replica.learners().stream())
                .filter(node -> !voters.contains(node))
                .distinct()
                .toList();
    }

    private List<Integer> absentAmong(List<Integer> nodes) {
        return nodes.stream().filter(node -> !answers.containsKey(node)).toList();
    }

    private List<Integer> lostAmong(List<Integer> nodes, Map<Integer, ReplicaReport> replicas) {
        return nodes.stream()
                .filter(node -> answers.containsKey(node)
                        && (!replicas.containsKey(node) || replicas.get(node).lost()))
                .toList();
    }

    private String adviceOnUnprovenDisks(List<Integer> unproven, List<Integer> absent, List<Integer> lost) {
        String commands = unproven.stream()
                .map(node -> "`muster trust-disk " + (sharesAddress(node) ? node : addressOf(node)) + "`")
                .collect(Collectors.joining(" and "));
        return "After a reboot, a move, a stop while another node was down, or a stop of them all, "
                + addresses(unproven)
                + " cannot tell a current disk from an old copy without "
                + (absent.isEmpty()
                        ? addresses(lost) + ", which has lost its data. If"
                        : addresses(absent) + ". Start that node if you can. Otherwise, if")
                + " no folder was " + OLD_FOLDER + ", and no disk has lost writes that it reported as synced, run "
                + commands
                + ", which loses nothing. If you are not sure, or that does not help, "
                + SALVAGE + ".";
    }

    private String whereToFindACopy(int group) {
        List<ReplicaReport> unsplit = answers.values().stream()
                .flatMap(List::stream)
                .filter(replica -> replica.group() < group && group < replica.end())
                .toList();
        String lastResort = unsplit.isEmpty()
                ? ", or restore a backup into a new cluster."
                : ". Otherwise only an old copy from before it split off is left: " + SALVAGE + ".";
        // A lost copy never applies the split, and a group that serves needs no seeing to.
        return unsplit.stream()
                .filter(replica -> !replica.lost() || !hasPrimary(replica.group()))
                .map(ReplicaReport::group)
                .max(Comparator.naturalOrder())
                .map(parent -> "A copy of group " + parent + " is from before they split, so see to that group first.")
                .orElse("Bring back a node or a disk that held it" + lastResort);
    }

    private boolean hasPrimary(int group) {
        return answers.entrySet().stream()
                .anyMatch(node -> node.getValue().stream()
                        .anyMatch(replica -> replica.group() == group && replica.primary() == node.getKey()));
    }

    /** Five voters that are to become three can still do without any two. */
    private List<Integer> absentMajority(int group, List<Integer> voters) {
        GroupPlacement planned = map.groupOwning(group);
        List<Integer> absent = absentAmong(planned.nodes());
        int count = voters.size() >= ClusterMap.MOST_REPLICAS
                ? ClusterMap.MOST_REPLICAS
                : planned.target().size();
        return 2 * absent.size() > count ? absent : List.of();
    }

    String addresses(List<Integer> nodes) {
        return nodes.stream().map(this::describe).collect(Collectors.joining(", "));
    }

    private String describe(int node) {
        if (!sharesAddress(node)) {
            return addressOf(node);
        }
        return "node " + node + (answers.containsKey(node) ? " (now at " : " (last at ") + addressOf(node) + ")";
    }

    private String addressOf(int node) {
        return Objects.requireNonNullElse(map.addressOf(node), "node " + node);
    }

    /** As when a folder has been moved to the address of a node that is down. */
    private boolean sharesAddress(int node) {
        String address = addressOf(node);
        return map.members().stream()
                .anyMatch(other -> other.id() != node
                        && other.state() != Member.State.REMOVED
                        && other.address().equals(address));
    }
}
