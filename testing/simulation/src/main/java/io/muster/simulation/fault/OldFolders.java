package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ClusterMap;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets most of a group run on folders from before a confirmed call, in the ways that the nodes can notice. They may refuse
 * calls for good, but none may give an old answer. It leaves the cluster stuck, so it comes after every other check.
 */
public final class OldFolders {
    private static final String COUNTER = "before-the-slip";
    private static final long WATCHED_FOR = 4 * SECOND;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final List<Machine> voters = new ArrayList<>();

    public OldFolders(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
    }

    public void play() {
        int group = cluster.newestMap().groupOwning(Slots.ofName(COUNTER)).id();
        cluster.health().votersOf(group).forEach(node -> voters.add(cluster.machineOf(node)));
        if (voters.size() < ClusterMap.FEWEST_REPLICAS || !cluster.health().isHealthy()) {
            return;
        }
        cluster.liveClients().forEach(SimulatedClient::kill);
        if (cluster.newestMap().replicas() == ClusterMap.MOST_REPLICAS && dice.chance(0.4)) {
            StaleWords words = new StaleWords(cluster);
            boolean cameToIt = dice.chance(0.5) ? words.playAcknowledgement() : words.playVote();
            world.count("cluster", cameToIt ? "stale word tried" : "stale word not reached");
            return;
        }
        Collections.shuffle(voters, dice);
        switch (dice.nextInt(voters.size() == ClusterMap.FEWEST_REPLICAS ? 4 : 3)) {
            case 0 -> putCopiesBackInPlace();
            case 1 -> startFoldersLeftBehind();
            case 2 -> startOriginalsBesideEmptiedDisks();
            default -> wakeAnOriginal(voters.get(0), voters.get(1), voters.get(2));
        }
    }

    private void putCopiesBackInPlace() {
        Map<Machine, MemoryDisk.Copy> copies = new HashMap<>();
        cluster.members()
                .forEach(machine -> copies.put(machine, machine.drive().disk().copy()));
        boolean restarts = dice.chance(0.5);
        if (restarts) {
            cluster.members().forEach(Machine::crash);
            cluster.members().forEach(Machine::start);
        }
        if (!confirmsACall()) {
            return;
        }
        for (Machine machine : cluster.members()) {
            machine.cutPower();
            if (copies.containsKey(machine) && dice.chance(0.9)) {
                machine.drive().disk().restoreInPlace(copies.get(machine), restarts && dice.chance(0.5));
            }
        }
        cluster.members().forEach(Machine::start);
        requireNoOldAnswer("copies put back over most folders");
    }

    private void startFoldersLeftBehind() {
        List<Machine> old = voters.subList(0, voters.size() / 2 + 1);
        old.forEach(Machine::abandon);
        List<Machine> moved = old.stream().map(cluster::copyToNewMachine).toList();
        moved.forEach(Machine::start);
        if (confirmsACallWithin(WATCHED_FOR)) {
            throw new Violation(
                    "most of a group's folders were moved at once, and counted without the operator's word");
        }
        moved.forEach(cluster.operator()::trustDisk);
        if (!confirmsACall()) {
            return;
        }
        moved.forEach(Machine::abandon);
        cluster.members().stream()
                .filter(machine -> dice.chance(voters.contains(machine) ? 0.8 : 0.5))
                .forEach(Machine::crash);
        old.forEach(Machine::comeOutOfRetirement);
        requireNoOldAnswer("most of a group's folders left behind and started");
    }

    private void startOriginalsBesideEmptiedDisks() {
        List<Machine> old = voters.subList(0, voters.size() / 2 + 1);
        List<Machine> moved = new ArrayList<>();
        for (Machine original : old) {
            original.abandon();
            moved.add(cluster.copyToNewMachine(original));
            moved.getLast().start();
            world.runFor(dice.nextLong(WATCHED_FOR));
        }
        if (!confirmsACall()) {
            return;
        }
        moved.forEach(Machine::abandon);
        cluster.members().forEach(Machine::crash);
        for (Machine other : voters.subList(old.size(), voters.size())) {
            other.drive().disk().wipe();
            other.start();
        }
        old.forEach(Machine::comeOutOfRetirement);
        requireNoOldAnswer("folders left behind started beside emptied disks");
    }

    /** A copy of the sleeper serves beside the witness, which later refuses the sleeper and dies. */
    private void wakeAnOriginal(Machine sleeper, Machine witness, Machine absent) {
        absent.crash();
        if (dice.chance(0.5)) {
            sleeper.stopGracefully();
            world.pollUntil(() -> sleeper.running() == null, 10 * MILLISECOND, 20 * SECOND);
            sleeper.start();
            world.runFor(SECOND);
        }
        Runnable wake = sleeper.pause();
        Machine copy = cluster.copyToNewMachine(sleeper);
        copy.start();
        RunningNode vouchedFor = copy.running();
        if (vouchedFor == null) {
            return;
        }
        vouchedFor.execute(() -> vouchedFor.node().trustDisk(Set.of(absent.id())));
        if (!confirmsACall()) {
            return;
        }
        copy.abandon();
        world.runFor(2 * SECOND);
        wake.run();
        world.runUntil(() -> isRefusedByPartner(sleeper), 10 * SECOND);
        witness.crash();
        absent.start();
        requireNoOldAnswer("refused folder met a node that had been down");
    }

    private static boolean isRefusedByPartner(Machine machine) {
        RunningNode running = machine.running();
        return running != null && running.node().replicas().stream().anyMatch(GroupReplica::isRefusedByPartner);
    }

    private boolean confirmsACall() {
        return confirmsACallWithin(20 * SECOND);
    }

    private boolean confirmsACallWithin(long limit) {
        SimulatedClient client = cluster.connect("client", null);
        Answer answer = client.follow(client.muster().counter(COUNTER).incrementAndGetAsync());
        return world.runUntil(answer::isGiven, limit) && answer.result().isOk();
    }

    private void requireNoOldAnswer(String slip) {
        world.count("cluster", slip);
        List<Answer> reads = new ArrayList<>();
        for (Machine machine : cluster.members()) {
            SimulatedClient client = cluster.connect(
                    "client", cluster.builder().addresses(machine.address()).pinned(), null);
            reads.add(client.follow(client.muster().counter(COUNTER).getAsync()));
        }
        world.runFor(WATCHED_FOR);
        if (reads.stream()
                .anyMatch(read ->
                        read.isGiven() && read.result().isOk() && read.result().number() == 0)) {
            throw new Violation("an old answer was given after this: " + slip);
        }
    }
}
