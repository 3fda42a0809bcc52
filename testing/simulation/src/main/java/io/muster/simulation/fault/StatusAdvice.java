package io.muster.simulation.fault;

import io.muster.node.replica.GroupReplica;
import io.muster.node.salvage.Salvage;
import io.muster.node.salvage.SalvageFindings;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterHealth.StuckGroup;
import io.muster.protocol.CallHeader;
import io.muster.simulation.check.History;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.StateReads;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import io.muster.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Holds what {@code status} advises after harmed disks to the facts, and follows it to the end. */
public final class StatusAdvice {
    private final Cluster cluster;
    private final Nemesis nemesis;

    public StatusAdvice(Cluster cluster, Nemesis nemesis) {
        this.cluster = cluster;
        this.nemesis = nemesis;
    }

    /**
     * Starts a harmed sole voter on its current folder. Returns false if a wrong one has counted meanwhile, and
     * {@code status} then leads to a salvage.
     */
    public boolean mendSoleVoter() {
        if (nemesis.diskLosses().startSoleVotersCurrentFolder()) {
            return true;
        }
        List<StuckGroup> stuck = cluster.health().stuckGroups();
        if (stuck.stream().noneMatch(group -> group.advice().contains("muster salvage") || isToRestore(group))) {
            throw new Violation("a sole voter's current folder is refused, and no salvage is advised: " + stuck);
        }
        return false;
    }

    /** Whether some group is stuck, each of those is on both harmed disks, and a truthful operator is left with salvage. */
    public boolean isToSalvage() {
        ClusterHealth health = cluster.health();
        List<StuckGroup> stuck = health.stuckGroups().stream()
                .filter(group -> !group.advice().endsWith("see to that group first."))
                .toList();
        List<Integer> harmed = nemesis.harmedNodes();
        return !stuck.isEmpty()
                && stuck.stream()
                        .allMatch(group -> (group.advice().contains("muster salvage") || isToRestore(group))
                                && group.disksToTrust().stream()
                                        .allMatch(node -> harmed.contains(node) || isOutvoted(node, group, harmed))
                                && harmed.stream()
                                        .allMatch(node -> group.waitingFor().contains(node)
                                                || isPlannedFor(group, node)
                                                || health.votersOf(group.group())
                                                        .contains(node)));
    }

    /** Stops the nodes, and requires a copy of every slot, unless {@code status} knew of none and no unharmed node held one. */
    public void salvage() {
        boolean mayLoseCalls = nemesis.areTwoDisksHarmed();
        BitSet excused = mayLoseCalls ? slotsLostWithTheDisks() : new BitSet();
        NavigableMap<Integer, GroupState> states = new TreeMap<>();
        Map<String, Disk> folders = new LinkedHashMap<>();
        cluster.members().forEach(Machine::crash);
        cluster.members()
                .forEach(machine ->
                        folders.put(machine.toString(), machine.drive().disk()));
        if (nemesis.isSoleVoterHarmed()) {
            folders.putAll(nemesis.diskLosses().soleVoterFolders.others());
        }
        BitSet missing = new BitSet();
        missing.set(0, Slots.DIRECTORY + 1);
        try {
            SalvageFindings findings =
                    new Salvage(folders, cluster.statesForReading()).writeTo(state -> states.put(state.start(), state));
            states.values().forEach(state -> missing.clear(state.start(), state.end()));
            findings.ranges().stream()
                    .filter(range -> range.verdict() == SalvageFindings.Verdict.NO_COPY)
                    .forEach(range -> missing.set(range.start(), range.end()));
            missing.andNot(excused);
            if (!missing.isEmpty()) {
                throw new Violation(
                        "salvage found no copy of slot " + missing.nextSetBit(0) + ": " + findings.ranges());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!mayLoseCalls) {
            requireAcknowledgedCalls(states);
        }
    }

    /** What was salvaged of each counter and map must pass for a last read of it. */
    private void requireAcknowledgedCalls(NavigableMap<Integer, GroupState> states) {
        History history = cluster.history();
        for (ModelRequest look : history.looksAtEveryObject(CallHeader.DEFAULT_NAMESPACE)) {
            if (Set.of("counter", "map").contains(look.type())) {
                StateReads.read(states, look).ifPresent(result -> {
                    cluster.world().count(look, "salvaged object read");
                    history.answered(history.sent("salvage", CallHeader.DEFAULT_NAMESPACE, null, look), result);
                });
            }
        }
        history.check();
    }

    private BitSet slotsLostWithTheDisks() {
        BitSet slots = new BitSet();
        for (StuckGroup stuck : cluster.health().stuckGroups()) {
            if (isToRestore(stuck)) {
                slots.set(
                        stuck.group(),
                        cluster.newestMap().groupOwning(stuck.group()).end());
            }
        }
        for (Machine machine : cluster.members()) {
            RunningNode running = machine.running();
            if (running != null && !nemesis.harmedNodes().contains(machine.id())) {
                running.node().replicas().stream()
                        .filter(GroupReplica::hasState)
                        .forEach(held -> slots.clear(held.id, held.report().end()));
            }
        }
        return slots;
    }

    /** A replica that was cut off during a move still lists the voters from before it. */
    private boolean isPlannedFor(StuckGroup group, int node) {
        return cluster.newestMap().groupOwning(group.group()).target().contains(node);
    }

    /** If a fourth voter's promotion was not committed, the two disks were a majority, and vouching for it cannot help. */
    private boolean isOutvoted(int node, StuckGroup group, List<Integer> harmed) {
        RunningNode running = cluster.machineOf(node).running();
        return running != null
                && running.node().replicas().stream()
                        .filter(held -> held.id == group.group())
                        .map(held -> held.replica
                                .log()
                                .membershipAt(held.commitIndex())
                                .voters())
                        .anyMatch(voters ->
                                2 * voters.stream().filter(harmed::contains).count() > voters.size());
    }

    /** A child's only copies may have been on the two disks, if its third voter missed the split. */
    private static boolean isToRestore(StuckGroup group) {
        return group.advice().endsWith("restore a backup into a new cluster.");
    }
}
