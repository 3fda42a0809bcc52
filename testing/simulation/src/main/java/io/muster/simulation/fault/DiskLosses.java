package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which nodes may be running on a wrong folder, until they have recovered. With one such node every promise must
 * hold, and so it must with two where groups have five replicas. Otherwise, with two, or if it is a group's only voter, the cluster may refuse calls for good, but must still give no wrong answer.
 */
final class DiskLosses {
    final SoleVoterFolders soleVoterFolders;
    final ReplicaCounts replicaCounts;

    private final Cluster cluster;
    private final Dice dice;
    private final Map<Integer, List<MemoryDisk.Copy>> backups = new HashMap<>();
    private final Map<RunningNode, Long> writtenAtRecovery = new HashMap<>();

    /** For each node that has been rolled back, where it had last started over by then. */
    private final Map<Integer, Long> firstEpochAtRollBack = new HashMap<>();

    private final boolean foundedWithThree;
    private final boolean foundedAlone;

    /** That mostly ends a run's work, so few runs do it. */
    private final boolean harmsSoleVoters;

    private List<Integer> harmed = List.of();
    private boolean areTwoOfFiveHarmed;
    private boolean isSoleVoterHarmed;
    private boolean isSoleVoterMended;
    private boolean isFounded;
    private boolean keepsRepairable;
    private boolean reserved;
    private boolean watching = true;
    private @Nullable Runnable nextInLine;

    DiskLosses(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        soleVoterFolders = new SoleVoterFolders(cluster);
        replicaCounts = new ReplicaCounts(cluster);
        this.foundedWithThree = cluster.members().size() >= ClusterMap.FEWEST_REPLICAS;
        foundedAlone = cluster.members().size() == 1;
        harmsSoleVoters = foundedAlone && dice.chance(0.3);
        watchForStartOvers();
    }

    void backUp(Machine machine) {
        if (isFounded()) {
            backups.computeIfAbsent(machine.id(), _ -> new ArrayList<>())
                    .add(machine.drive().disk().copy());
        }
    }

    /** Until a sole founder has served, a copy of its folder is as good as one that is prepared again, and makes a new cluster. */
    boolean isFounded() {
        isFounded = isFounded || !foundedAlone || cluster.health().primaryOf(Slots.DIRECTORY) >= 0;
        return isFounded;
    }

    /** Empties, damages or rolls back the disk that has been claimed. Its machine must be down. */
    void loseData(Machine machine, Runnable loss) {
        if (isSoleVoterHarmed) {
            soleVoterFolders.keepThrough(machine, loss);
        } else {
            loss.run();
        }
    }

    /** Returns false if it cannot be done. Otherwise the operator vouches for that folder from now on. */
    boolean startSoleVotersCurrentFolder() {
        isSoleVoterMended = soleVoterFolders.startCurrentOne();
        return isSoleVoterMended;
    }

    /** Null if no disk may be lost now. The node that is still recovering can always lose its disk again. */
    @Nullable
    Machine claim(Machine wanted) {
        if (claimAsSecondOfFive(wanted)) {
            return cluster.machineOf(wanted.id());
        }
        boolean granted = claimAll(List.of(wanted));
        return granted || harmed.size() == 1 ? cluster.machineOf(harmed.getFirst()) : null;
    }

    private boolean claimAsSecondOfFive(Machine wanted) {
        boolean granted = harmed.size() == 1
                && !harmed.contains(wanted.id())
                && wanted.id() >= 0
                && cluster.haveFoundersMet()
                && replicaCounts.hasFiveEverywhere()
                && excusedCopiesBeside(List.of(wanted)).allMatch(copy -> harmed.contains(copy.id()));
        if (granted) {
            harmed = List.of(harmed.getFirst(), wanted.id());
            areTwoOfFiveHarmed = true;
            writtenAtRecovery.clear();
        }
        return granted;
    }

    /** Returns false if some disk is harmed already. */
    boolean claimAll(List<Machine> wanted) {
        noticeStartOver();
        List<Machine> doubtful =
                Stream.concat(wanted.stream(), excusedCopiesBeside(wanted)).toList();
        boolean granted = harmed.isEmpty()
                && !reserved
                && (cluster.haveFoundersMet() || wanted.stream().noneMatch(machine -> machine.id() == 0))
                && wanted.stream().allMatch(machine -> machine.id() >= 0)
                && mayHarm(doubtful);
        if (granted) {
            isSoleVoterHarmed = isSoleVoter(wanted.getFirst().id());
            if (!isEverythingReplicated()) {
                cluster.world().count(wanted, "disk harmed while a group may have under three voters");
            }
            if (copiesBeside(wanted).findAny().isPresent()) {
                cluster.world()
                        .count(
                                wanted,
                                "disk harmed beside an unproven copy"
                                        + (doubtful.equals(wanted) ? " in a healthy cluster" : ""));
            }
            harmed = doubtful.stream().map(Machine::id).toList();
            areTwoOfFiveHarmed = harmed.size() == 2 && replicaCounts.hasFiveEverywhere();
            watchRecovery();
        }
        return granted;
    }

    /** A learner's old folder is in no group's voters yet, and may still be refused. That is no excuse once {@code status} says healthy. */
    private Stream<Machine> excusedCopiesBeside(List<Machine> wanted) {
        return copiesBeside(wanted).filter(_ -> !cluster.health().isHealthy());
    }

    private Stream<Machine> copiesBeside(List<Machine> wanted) {
        return cluster.members().stream()
                .filter(machine ->
                        machine.runsOnUnprovenCopy() && wanted.stream().noneMatch(other -> other.id() == machine.id()));
    }

    /** Two wrong folders give no wrong answer only where a third replica is left. */
    private boolean mayHarm(List<Machine> wanted) {
        return wanted.size() > 1
                ? wanted.size() == 2 && !keepsRepairable && isEverythingReplicated()
                : (!keepsRepairable && harmsSoleVoters)
                        || !isSoleVoter(wanted.getFirst().id());
    }

    /** The founder of a cluster of one, until another node's replica of each group has seen a second voter committed. */
    private boolean isSoleVoter(int node) {
        return foundedAlone
                && node == 0
                && !cluster.newestMap().groups().stream().allMatch(group -> hasSecondVoter(group.id()));
    }

    private boolean hasSecondVoter(int group) {
        return cluster.members().stream()
                .filter(machine -> machine.id() != 0)
                .map(Machine::running)
                .filter(Objects::nonNull)
                .flatMap(running -> running.node().replicas().stream())
                .anyMatch(held -> held.id == group
                        && held.hasState()
                        && held.replica
                                        .log()
                                        .membershipAt(held.commitIndex())
                                        .voters()
                                        .size()
                                > 1);
    }

    void keepRepairable() {
        keepsRepairable = true;
    }

    boolean isSoleVoterHarmed() {
        return isSoleVoterHarmed;
    }

    /** From the moment that the task runs, no disk is harmed until {@link #endReservation}. Null withdraws a task. */
    void onceNoneIsHarmed(@Nullable Runnable task) {
        nextInLine = task;
        if (task != null && harmed.isEmpty() && !reserved) {
            nextInLine = null;
            reserved = true;
            task.run();
        }
    }

    void endReservation() {
        reserved = false;
    }

    void stopWatching() {
        watching = false;
    }

    List<Integer> harmed() {
        return harmed;
    }

    /** Whether that is more than the cluster must recover from. */
    boolean areTwoHarmed() {
        return harmed.size() > 1 && !areTwoOfFiveHarmed;
    }

    boolean areTwoOfFiveHarmed() {
        return areTwoOfFiveHarmed;
    }

    /** The machine must be down. */
    void rollBack(Machine machine) {
        List<MemoryDisk.Copy> copies = backups.get(machine.id());
        if (copies != null) {
            firstEpochAtRollBack.put(machine.id(), firstEpochOf(machine.id()));
            MemoryDisk.Copy copy = dice.chance(0.5) ? copies.getLast() : dice.pick(copies);
            switch (dice.nextInt(4)) {
                case 0 -> machine.drive().disk().restore(copy);
                case 1 -> machine.drive().disk().restoreInPlace(copy, dice.chance(0.5));
                default -> machine.drive().disk().restoreSnapshot(copy);
            }
        }
    }

    /** The operator runs {@code trust-disk} wherever {@code status} names it and it is the truth. */
    void vouchForSoundDisks() {
        cluster.members().stream()
                .filter(machine -> isSoleVoterMended || !harmed.contains(machine.id()))
                .forEach(cluster.operator()::trustDisk);
    }

    /** One that has rebooted waits for that. */
    private void vouchForSoleVoters() {
        cluster.members().stream()
                .filter(machine -> !harmed.contains(machine.id())
                        && machine.replicas().stream()
                                .anyMatch(replica ->
                                        replica.recovering() && replica.voters().size() == 1))
                .forEach(cluster.operator()::trustDisk);
    }

    /** While a small cluster grows, a third voter that is listed may not have been committed. */
    private boolean isEverythingReplicated() {
        ClusterHealth health = cluster.health();
        return cluster.newestMap().groups().stream()
                .allMatch(group -> health.votersOf(group.id()).size() >= ClusterMap.FEWEST_REPLICAS
                        && (!group.moving() || foundedWithThree));
    }

    private void watchForStartOvers() {
        cluster.world().after(SECOND, () -> {
            if (watching) {
                noticeStartOver();
                vouchForSoleVoters();
                watchForStartOvers();
            }
        });
    }

    /** A peer that has met a stray copy, or a rolled-back folder's later self, may refuse the folder long after. */
    private void noticeStartOver() {
        for (Machine machine : cluster.members()) {
            if (harmed.isEmpty()
                    && (cluster.machinesOf(machine.id()).size() > 1 || isUnrefilledSinceRollBack(machine.id()))
                    && machine.replicas().stream()
                            .anyMatch(replica ->
                                    replica.lost() && replica.voters().contains(machine.id()))) {
                cluster.world().count(machine, "folder refused long after it had been let in");
                harmed = List.of(machine.id());
                watchRecovery();
            }
        }
    }

    private boolean isUnrefilledSinceRollBack(int node) {
        return !cluster.newestMap().hasRemoved(node)
                && firstEpochAtRollBack.getOrDefault(node, -1L) == firstEpochOf(node);
    }

    private long firstEpochOf(int node) {
        Member member = cluster.newestMap().member(node);
        return member == null ? 0 : member.firstEpoch();
    }

    private void watchRecovery() {
        cluster.world().after(100 * MILLISECOND, () -> {
            if (!watching) {
                return;
            }
            harmed.forEach(this::requireOneProcess);
            if (harmed.stream().allMatch(this::hasRecovered)) {
                String lost = areTwoOfFiveHarmed
                        ? "two lost disks of five"
                        : areTwoHarmed() ? "two lost disks" : "a lost disk";
                cluster.world().count(harmed, "recovered from " + lost);
                harmed = List.of();
                areTwoOfFiveHarmed = isSoleVoterHarmed = isSoleVoterMended = false;
                soleVoterFolders.forget();
                writtenAtRecovery.clear();
                onceNoneIsHarmed(nextInLine);
            } else {
                if (dice.chance(0.1)) {
                    vouchForSoundDisks(); // A node that has lost its data cannot speak for one that has rebooted.
                }
                watchRecovery();
            }
        });
    }

    private void requireOneProcess(int node) {
        Machine machine = cluster.machineOf(node);
        if (!machine.isMember() && !cluster.hasRemoved(node)) {
            throw new Violation("both processes of node " + node + " gave way");
        }
    }

    /** The recovery must be durable too. A busy node always has later writes under way, and those do not matter. */
    boolean hasRecovered(int id) {
        Machine machine = cluster.machineOf(id);
        RunningNode node = machine.running();
        if (!isLetIn(machine)) {
            writtenAtRecovery.remove(node);
            return false;
        }
        if (node == null) {
            return !machine.isMember();
        }
        return node.store().synced()
                >= writtenAtRecovery.computeIfAbsent(node, _ -> node.store().written());
    }

    private boolean isLetIn(Machine machine) {
        int id = machine.id();
        if (cluster.machinesOf(id).stream().filter(Machine::isMember).count() > 1
                || !cluster.health().stuckGroups().isEmpty()) {
            return false;
        }
        List<Integer> recovered = machine.replicas().stream()
                .filter(replica -> !replica.recovering() && !replica.lost())
                .map(ReplicaReport::group)
                .toList();
        // A folder left behind takes itself for trusted, so it is the primaries that tell whether it has been let in.
        return cluster.members().stream()
                .flatMap(member -> member.replicas().stream())
                .filter(replica -> replica.voters().contains(id))
                .allMatch(replica -> recovered.contains(replica.group())
                        && !replica.lagging().contains(id));
    }
}
