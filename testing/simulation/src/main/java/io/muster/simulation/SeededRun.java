package io.muster.simulation;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.fault.Fault;
import io.muster.simulation.fault.Nemesis;
import io.muster.simulation.fault.OldFolders;
import io.muster.simulation.fault.Recreation;
import io.muster.simulation.fault.StatusAdvice;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Tally;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.workload.AbandonedBackups;
import io.muster.simulation.workload.BulkRounds;
import io.muster.simulation.workload.Crowds;
import io.muster.simulation.workload.LeaseContests;
import io.muster.simulation.workload.ManyItems;
import io.muster.simulation.workload.Probes;
import io.muster.simulation.workload.RandomCalls;
import io.muster.simulation.workload.Reruns;
import io.muster.simulation.workload.Restoration;
import io.muster.simulation.workload.ShortNamespace;
import io.muster.simulation.workload.SimulatedBackup;
import io.muster.simulation.workload.Stampedes;
import io.muster.simulation.workload.TaskRun;
import io.muster.simulation.workload.TrainingRun;
import io.muster.simulation.workload.UserTypeCalls;
import io.muster.simulation.workload.Workload;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed's story: a cluster, work and faults are drawn; the faults stop; the work must finish; all is checked. */
public final class SeededRun {
    private static final long PROGRESS_LIMIT = 3 * MINUTE;
    private static final long REFUSAL_WATCHED_FOR = 8 * SECOND;
    private static final long STALL = 15 * SECOND;
    private static final long AUDIT_INTERVAL = 500 * MILLISECOND;

    /** Several times the most that a sound run has been seen to take. A run that does not end would fill the heap. */
    private static final long MOST_EVENTS = 20_000_000;

    /** The contests for leases have dice of their own, so that a seed can be run both with them and without. */
    private static final long LEASES_SALT = 712L << 32;

    /** So has the draw of a cluster that the previous release founded. */
    private static final long UPGRADE_SALT = 607L << 32;

    /** And the calls on many items. */
    private static final long MANY_ITEMS_SALT = 931L << 32;

    /** And a restore of one namespace, which ends only runs that have no other ending. */
    private static final long NAMESPACE_RESTORE_SALT = 0x4E52_5354L;

    /** And the changes of the count of replicas. */
    private static final long REPLICAS_SALT = 535L << 32;

    /** And a machine that loses packets. */
    private static final long LOSSES_SALT = 114L << 32;

    /** A younger node does not judge whether it is slow. */
    private static final long NODES_ARE_WARM = 10 * SECOND;

    private final World world;
    private final Dice dice;
    private final Dice leasesDice;
    private final Dice upgradeDice;
    private final Dice manyItemsDice;
    private final Dice replicasDice;
    private final Dice lossesDice;
    private final boolean changesReplicas;
    private final boolean finishesUpgrade;
    private final boolean hasLeases;
    private final boolean endsWithRestore;
    private final boolean mayEndWithNamespaceRestore;

    /** If there is one, restoring it is all the work. */
    private final @Nullable SimulatedBackup backup;

    private final Setup setup;
    private final boolean shortOfMemory;
    private final Cluster cluster;
    private final List<Workload> workloads = new ArrayList<>();
    private long stateBytes = Setup.USUAL_STATE_BYTES;
    private boolean mayGiveMoreRoom;
    private boolean restoresNamespace;

    /** The violation is null if the run kept every promise. */
    public record Outcome(
            long seed,
            long traceHash,
            long simulatedNanos,
            Tally tally,
            @Nullable Throwable violation) {}

    private SeededRun(World world, long seed, boolean otherWay, @Nullable SimulatedBackup backup) {
        this.world = world;
        this.backup = backup;
        this.dice = world.newDice();
        leasesDice = new Dice(seed + LEASES_SALT);
        hasLeases = leasesDice.chance(0.25) != otherWay;
        manyItemsDice = new Dice(seed + MANY_ITEMS_SALT);
        lossesDice = new Dice(seed + LOSSES_SALT);
        setup = Setup.draw(dice);
        upgradeDice = new Dice(seed + UPGRADE_SALT);
        boolean beginsAtPreviousVersion = upgradeDice.chance(0.4) && backup == null;
        finishesUpgrade = beginsAtPreviousVersion && upgradeDice.chance(0.8);
        if (beginsAtPreviousVersion) {
            setup.beginAtPreviousVersion();
        }
        replicasDice = new Dice(seed + REPLICAS_SALT);
        changesReplicas = replicasDice.chance(0.7)
                && setup.nodes() >= ClusterMap.MOST_REPLICAS
                && beginsAtPreviousVersion == finishesUpgrade;
        if (changesReplicas) {
            world.count("setup", "count of replicas drawn");
            setup.keepFiveReplicas();
            int zones = replicasDice.oneOf(0, 3, 3, 3, 4);
            setup.zones(machine -> zones == 0 ? "" : "zone-" + machine % zones);
        }
        Dice memoryDice = new Dice(~seed);
        shortOfMemory = memoryDice.chance(0.15) && backup == null;
        if (shortOfMemory) {
            stateBytes = memoryDice.spread(8 << 10, 512 << 10);
            setup.stateLimit(() -> stateBytes);
        }
        if (memoryDice.chance(0.25) || backup != null) {
            setup.keepTwins();
        }
        mayEndWithNamespaceRestore =
                new Dice(seed + NAMESPACE_RESTORE_SALT).chance(0.1) && !shortOfMemory && backup == null;
        endsWithRestore = memoryDice.chance(0.06) && !shortOfMemory && backup == null;
        if (memoryDice.chance(0.3)) {
            int[] factors = IntStream.generate(() -> memoryDice.oneOf(1, 1, 2, 3, 8))
                    .limit(8)
                    .toArray();
            setup.unequalHeaps(machine -> factors[machine % factors.length]);
            world.count(Arrays.toString(factors), "unequal heaps");
        }
        world.note("setup", setup);
        this.cluster = new Cluster(world, setup);
        if (memoryDice.chance(0.3)) {
            cluster.network().uplinks().limit(memoryDice.spread(2 << 20, 128 << 20));
            world.count("network", "limited links");
        }
    }

    public static Outcome run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, List.of(), trace);
    }

    /** The favoured faults strike as often as all the others together. */
    public static Outcome run(long seed, List<Fault> favoured, @Nullable Consumer<String> trace) {
        return run(seed, favoured, false, trace);
    }

    /** With contests for leases if the seed draws none, and without if it does. */
    public static Outcome runTheOtherWay(long seed, @Nullable Consumer<String> trace) {
        return run(seed, List.of(), true, trace);
    }

    private static Outcome run(long seed, List<Fault> favoured, boolean otherWay, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        world.limitEvents(MOST_EVENTS);
        Throwable violation = null;
        try {
            new SeededRun(world, seed, otherWay, null).play(favoured);
        } catch (RuntimeException | AssertionError | VirtualMachineError e) {
            violation = e;
        }
        return new Outcome(seed, world.traceHash(), world.now(), world.tally(), violation);
    }

    private void play(List<Fault> favoured) {
        long turmoil = dice.nextLong(3 * SECOND, 10 * SECOND);
        if (lossesDice.chance(0.1) && backup == null) {
            world.runFor(NODES_ARE_WARM);
            loseSegmentsAtOneMachine();
        }
        if (backup == null || restoresNamespace) {
            startWork(turmoil);
        }
        if (backup != null) {
            workloads.add(new Restoration(cluster, backup, restoresNamespace));
        }
        if (finishesUpgrade) {
            world.after(upgradeDice.nextLong(turmoil), cluster.operator()::finishUpgrade);
        }
        auditRegularly();
        world.runFor(dice.nextLong(500 * MILLISECOND));
        Nemesis nemesis = new Nemesis(cluster, favoured);
        if (backup != null) {
            nemesis.keepRepairable();
        }
        if (changesReplicas) {
            nemesis.alsoChangeReplicas(replicasDice);
        }
        world.runFor(turmoil);
        world.note("nemesis", "stops");
        nemesis.stop();
        cluster.network().resend(_ -> false);
        StatusAdvice advice = new StatusAdvice(cluster, nemesis);
        if (!world.pollUntil(() -> !nemesis.isSoleVoterHarmed(), 100 * MILLISECOND, REFUSAL_WATCHED_FOR)) {
            world.count("cluster", "refused calls after its only voter's disk was harmed");
            if (!advice.mendSoleVoter()) {
                salvage(advice, "salvaged after a sole voter's wrong folder had counted");
                return;
            }
        }
        if (shortOfMemory) {
            await(
                    "a primary for every group that has room",
                    () -> nemesis.areTwoDisksHarmed()
                            || cluster.health().stuckGroups().stream()
                                    .allMatch(stuck -> onlyLacksACopy(stuck.group())));
            mayGiveMoreRoom = true;
        }
        if (!world.pollUntil(() -> !nemesis.areTwoDisksHarmed(), 100 * MILLISECOND, REFUSAL_WATCHED_FOR)) {
            await(
                    "a recovery from lost disks, or sound advice to salvage",
                    () -> !nemesis.areTwoDisksHarmed() || advice.isToSalvage());
        }
        if (nemesis.areTwoDisksHarmed()) {
            salvage(advice, "salvaged after two lost disks");
            return;
        }
        finishWork();
        await(
                "one process for each node",
                () -> cluster.members().stream().map(Machine::id).distinct().count()
                        == cluster.members().size());
        await(
                "the exit of drained nodes",
                () -> cluster.members().stream()
                        .noneMatch(machine -> cluster.newestMap().hasRemoved(machine.id())));
        await(
                "the proof of every copied folder",
                () -> cluster.members().stream().noneMatch(Machine::runsOnUnprovenCopy));
        if (finishesUpgrade) {
            await("the end of the upgrade", cluster.operator()::isUpgradeFinished);
        }
        cluster.compareReplicas();
        if (endsWithRestore) {
            nemesis.dismissOperator();
            restoreIntoNewCluster(favoured, false);
        } else if (dice.chance(0.1)) {
            if (mayGiveMoreRoom) {
                giveMoreRoom();
                world.runFor(SECOND); // The replicas have yet to offer it.
            }
            new Recreation(cluster).play();
        } else if (!shortOfMemory && dice.chance(0.2)) {
            nemesis.dismissOperator();
            new OldFolders(cluster, dice.split()).play();
        } else if (mayEndWithNamespaceRestore) {
            nemesis.dismissOperator();
            restoreIntoNewCluster(favoured, true);
        }
    }

    private void salvage(StatusAdvice advice, String outcome) {
        world.count("cluster", outcome);
        cluster.history().check();
        cluster.compareReplicas();
        advice.salvage();
    }

    /** The new cluster is drawn afresh, and has faults of its own. */
    private void restoreIntoNewCluster(List<Fault> favoured, boolean asNamespace) {
        SimulatedBackup taken = new SimulatedBackup(cluster, dice.split());
        cluster.liveClients().forEach(SimulatedClient::kill);
        cluster.machines().forEach(Machine::crash);
        SeededRun next = new SeededRun(world, dice.nextLong(), false, taken);
        next.restoresNamespace = asNamespace && !taken.hasDeployedTypes();
        next.play(favoured);
    }

    private void finishWork() {
        await("the operator's calls", cluster.operator()::isIdle);
        workloads.forEach(Workload::finish);
        await("the clients' calls", () -> workloads.stream().allMatch(Workload::isFinished));
        cluster.liveClients().forEach(SimulatedClient::checkThatItLosesNoItem);
        cluster.history().check();
        await("a healthy cluster", () -> cluster.health().isHealthy(), true);
        if (changesReplicas) {
            requireAllReplicas();
        }
    }

    /** Groups that were founded with five beside a map of three keep them until the next plan. */
    private void requireAllReplicas() {
        ClusterMap map = cluster.newestMap();
        ClusterHealth health = cluster.health();
        for (GroupPlacement group : map.groups()) {
            if (health.votersOf(group.id()).size() < map.replicas()) {
                throw new Violation("a healthy cluster lacks some of the " + map.replicas() + " replicas of " + group);
            }
        }
    }

    /** Whether all that is left to do is for a replica to fetch the group's state, which takes room. */
    private boolean onlyLacksACopy(int group) {
        return cluster.members().stream()
                .flatMap(machine -> machine.replica(group).stream())
                .anyMatch(replica -> replica.primary() >= 0
                        || (replica.recovering() && replica.waitingFor().isEmpty()));
    }

    /** The work may hold more than a tiny limit allows, and could then never finish. No node restarts, which would clear a hang. */
    private void giveMoreRoom() {
        mayGiveMoreRoom = false;
        world.count("cluster", "given more room");
        stateBytes = Setup.USUAL_STATE_BYTES;
    }

    /** A node holds several copies of a call, and keeps a quarter of its free room for other groups. */
    private long roomForLargestCall() {
        return (long) cluster.network().largestClientFrameBytes() * Room.PER_BYTE_OF_LONG_CALL * 4 / 3;
    }

    private long shortages() {
        return world.tally().of("answer FULL") + world.tally().of("answer NO_ROOM (unknown)");
    }

    /** Whether some node is full, or would lack these bytes once it had caught up with these groups of its own. */
    private boolean isAnyNodeShortOf(long wantedBytes, Function<GroupPlacement, List<Integer>> nodesOf) {
        ClusterHealth health = cluster.health();
        return cluster.members().stream().anyMatch(machine -> {
            RunningNode node = machine.running();
            long due = cluster.newestMap().groups().stream()
                    .filter(group -> nodesOf.apply(group).contains(machine.id()))
                    .mapToLong(group -> health.bytesOf(group.id()))
                    .sum();
            return node != null
                    && (node.status().full()
                            || Math.max(due, node.status().pressure().stateBytes()) + wantedBytes
                                    > stateBytes * setup.heapFactorOf(machine));
        });
    }

    /** It takes seconds to notice, so it begins before the other faults, and lasts as long as they do. */
    private void loseSegmentsAtOneMachine() {
        var links = SimulatedNetwork.around(lossesDice.pick(cluster.members()));
        double share = lossesDice.nextDouble(0.02, 0.1);
        cluster.network().resend(packet -> links.test(packet) && lossesDice.chance(share));
        world.count("network", "one machine loses segments");
    }

    private void startWork(long turmoil) {
        boolean training = dice.chance(0.6);
        if (training) {
            cluster.operator()
                    .createNamespace(
                            "training", namespace -> workloads.add(new TrainingRun(cluster, namespace, turmoil)));
        }
        if (!training || dice.chance(0.7)) {
            workloads.add(new RandomCalls(cluster, null));
        }
        if (dice.chance(0.5)) {
            workloads.add(new Probes(cluster));
        }
        if (dice.chance(0.3)) {
            long lifetime = dice.nextLong(turmoil);
            cluster.operator()
                    .createNamespace(
                            "short", namespace -> workloads.add(new ShortNamespace(cluster, namespace, lifetime)));
        }
        if (dice.chance(0.3)) {
            workloads.add(new UserTypeCalls(cluster));
        }
        if (dice.chance(0.4)) {
            cluster.operator()
                    .createNamespace("tasks", namespace -> workloads.add(new TaskRun(cluster, namespace, turmoil)));
        }
        if (dice.chance(0.15)) {
            workloads.add(new AbandonedBackups(cluster));
        }
        if (dice.chance(0.4)) {
            workloads.add(new Stampedes(cluster));
        }
        if (dice.chance(0.3)) {
            workloads.add(new Crowds(cluster));
        }
        workloads.add(new Reruns(cluster, leasesDice.split()));
        if (hasLeases) {
            workloads.add(new LeaseContests(cluster, leasesDice));
        } else if (leasesDice.chance(0.15)) {
            workloads.add(new BulkRounds(cluster, setup, leasesDice));
        }
        if (manyItemsDice.chance(0.25)) {
            workloads.add(new ManyItems(cluster, manyItemsDice));
        }
    }

    private void auditRegularly() {
        world.after(AUDIT_INTERVAL, () -> {
            cluster.compareReplicas();
            cluster.tallyEvents();
            auditRegularly();
        });
    }

    private long deadline(long usual) {
        return workloads.stream()
                .filter(work -> !work.isFinished())
                .mapToLong(work -> work.deadline(usual))
                .reduce(usual, Math::max);
    }

    private void await(String what, BooleanSupplier goal) {
        await(what, goal, false);
    }

    /** @param needsMoves whether it also waits for the planned moves, which do not begin while their nodes lack the room */
    private void await(String what, BooleanSupplier goal, boolean needsMoves) {
        long end = world.now() + PROGRESS_LIMIT + (mayGiveMoreRoom ? STALL : 0);
        while (mayGiveMoreRoom && world.now() < end) {
            long before = shortages();
            if (world.pollUntil(goal, 100 * MILLISECOND, STALL)) {
                return;
            } else if (isAnyNodeShortOf(shortages() > before ? roomForLargestCall() : 0, GroupPlacement::nodes)
                    || (needsMoves && isAnyNodeShortOf(0, GroupPlacement::intended))) {
                giveMoreRoom();
            }
        }
        while (!world.pollUntil(goal, 100 * MILLISECOND, deadline(end) - world.now())) {
            if (deadline(end) > world.now()) {
                continue;
            }
            cluster.history().check(); // A wrong answer matters more, and may be the cause.
            for (Machine machine : cluster.members()) {
                machine.replicas().forEach(replica -> world.note(machine, replica));
            }
            workloads.stream().filter(work -> !work.isFinished()).forEach(work -> world.note("unfinished", work));
            cluster.health().stuckGroups().forEach(stuck -> world.note("status", stuck));
            cluster.newestMap().groups().forEach(group -> world.note("map", group));
            cluster.newestMap().members().forEach(member -> world.note("map", member));
            throw new Violation("no progress after the faults stopped: still waiting for " + what + "; "
                    + cluster.health().problems());
        }
    }
}
