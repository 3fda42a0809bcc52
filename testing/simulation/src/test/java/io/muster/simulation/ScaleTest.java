package io.muster.simulation;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whole nodes in three zones, with a grace period of 3 s. Run it with -Dnodes=1000 to measure a large cluster. */
class ScaleTest {
    private static final int NODES = Integer.getInteger("nodes", 18);
    private static final int ZONES = 3;
    private static final int IDLE_SECONDS = 5;

    private final long heapBefore = usedHeap();
    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(
            world,
            new Setup(NODES)
                    .zones(machine -> "zone-" + machine % ZONES)
                    .logBytes(64 << 10)
                    .node(node -> node.withHousekeeping(node.housekeeping().withGraceMillis(3_000))));

    @Test
    void anIdleNodeSendsNoMoreInALargeClusterAndTheDirectoryLogsNothing() {
        until(() -> cluster.health().isHealthy());
        world.runFor(2 * SECOND);
        long directoryIndex = directory().appliedIndex();

        LongSummaryStatistics packets = perNodeAndSecond(Machine::packetsSent);
        LongSummaryStatistics bytes = perNodeAndSecond(Machine::bytesSent);

        long disks = cluster.machines().stream()
                .mapToLong(machine -> machine.drive().disk().usedBytes())
                .sum();
        System.out.printf(
                "%d nodes idle: packets/s %.0f (most %d), bytes/s %.0f (most %d), heap %d KB with a disk of %d KB%n",
                NODES,
                packets.getAverage(),
                packets.getMax(),
                bytes.getAverage(),
                bytes.getMax(),
                (usedHeap() - heapBefore) / NODES / 1000,
                disks / NODES / 1000);
        // Ten beats and ten answers a second for each of at most six peers, and gossip.
        assertThat(packets.getMax()).isBetween(20L, 130L);
        assertThat(directory().appliedIndex()).isEqualTo(directoryIndex);
    }

    @Test
    void theDirectoryDoesLittleForAJoinADeathAndALostZone() {
        until(() -> cluster.health().isHealthy());
        int spared = directory().primary() % ZONES;

        cluster.operator().join();
        long join = measure("join", () -> cluster.newestMap().members().size() > NODES);

        Machine victim = cluster.machineOf(NODES / 2 / ZONES * ZONES + (spared + 1) % ZONES);
        victim.cutPower();
        long death = measure("death", () -> isGivenUp(victim));

        List<Machine> zone = cluster.machines().stream()
                .filter(machine -> machine.id() % ZONES == victim.id() % ZONES)
                .toList();
        zone.forEach(Machine::cutPower);
        long lostZone = measure("lost zone", () -> zone.stream().allMatch(this::isGivenUp));

        assertThat(death).isBetween(1L, 100L);
        assertThat(List.of(join, lostZone))
                .allMatch(
                        entries -> entries <= 2L * cluster.newestMap().groups().size());
    }

    @Test
    void callsAndFailoversGoOnWhileTheDirectoryIsDown() {
        until(() -> cluster.health().isHealthy());
        ClusterMap map = cluster.newestMap();
        List<Integer> directory = map.nodesOf(Slots.DIRECTORY);
        String name = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "c" + i)
                .filter(each -> Collections.disjoint(
                        directory, map.groupOwning(Slots.ofName(each)).nodes()))
                .findFirst()
                .orElseThrow();
        ModelRequest add = ModelRequest.of("counter", name, "add", 1);

        directory.forEach(node -> cluster.machineOf(node).cutPower());
        assertThat(call(add)).isEqualTo(ModelResult.ok(1));
        int primary =
                cluster.health().primaryOf(map.groupOwning(Slots.ofName(name)).id());
        cluster.machineOf(primary).cutPower();

        assertThat(call(add)).isEqualTo(ModelResult.ok(2));
        assertThat(cluster.health().primaryOf(Slots.DIRECTORY)).isNegative();
        assertThat(cluster.newestMap()).isEqualTo(map);
    }

    @Test
    void everyNodesCallsAreRightWhileNodesDie() {
        until(() -> cluster.health().isHealthy());
        Map<Machine, Set<Machine>> peers = new HashMap<>();
        cluster.network().drop(packet -> {
            peers.computeIfAbsent(packet.from(), _ -> new HashSet<>()).add(packet.to());
            return false;
        });
        LongSummaryStatistics waits = new LongSummaryStatistics();
        Random random = new Random(1);
        List<SimulatedClient> clients = cluster.machines().stream()
                .map(home -> cluster.connect(
                        "client", cluster.builder().addresses(home.address()).preferGivenAddresses(), null))
                .toList();
        List<Answer> answers = new ArrayList<>();

        for (int step = 0; step < 30; step++) {
            if (step == 10) {
                IntStream.range(0, NODES)
                        .filter(node -> node % 99 == 4)
                        .forEach(node -> cluster.machineOf(node).cutPower());
            }
            for (SimulatedClient client : clients) {
                long sentAt = world.now();
                answers.add(client.call(ModelRequest.of("counter", "c" + random.nextInt(100 * NODES), "add", 1)));
                answers.getLast().then(_ -> waits.accept(world.now() - sentAt));
            }
            world.runFor(100 * MILLISECOND);
        }
        until(() -> waits.getCount() == answers.size());

        IntSummaryStatistics links = peers.values().stream().mapToInt(Set::size).summaryStatistics();
        System.out.printf(
                "%d nodes under load: peers %.0f (most %d), worst wait %d ms, heap %d KB%n",
                NODES,
                links.getAverage(),
                links.getMax(),
                waits.getMax() / MILLISECOND,
                (usedHeap() - heapBefore) / NODES / 1000);
        assertThat(answers).allMatch(answer -> answer.result().isOk());
        cluster.history().check();
    }

    /** By a client that has never connected before. */
    private ModelResult call(ModelRequest request) {
        Answer answer = cluster.connect("client", null).call(request);
        world.runUntil(answer::isGiven, 5 * SECOND);
        return answer.result();
    }

    /** Runs until the event is known and every group is where it should be. Returns the directory's log entries. */
    private long measure(String event, BooleanSupplier known) {
        long start = world.now();
        long version = cluster.newestMap().version();
        ReplicaReport before = directory();
        long sentBefore =
                cluster.machines().stream().mapToLong(Machine::bytesSent).sum();

        until(() -> known.getAsBoolean() && isRepaired(cluster.newestMap()));

        long entries = directory().appliedIndex() - before.appliedIndex();
        long sent = cluster.machines().stream().mapToLong(Machine::bytesSent).sum() - sentBefore;
        System.out.printf(
                "%d nodes, %s: %d s, %d directory entries, %d map versions, %d KB sent a node, map of %d KB%n",
                NODES,
                event,
                (world.now() - start) / SECOND,
                entries,
                cluster.newestMap().version() - version,
                sent / NODES / 1000,
                cluster.newestMap().encode().length / 1000);
        return entries;
    }

    private static boolean isRepaired(ClusterMap map) {
        return map.isSettled()
                && map.groups().stream()
                        .map(GroupPlacement::target)
                        .flatMap(List::stream)
                        .allMatch(node -> map.member(node).isLive());
    }

    private boolean isGivenUp(Machine machine) {
        return cluster.newestMap().member(machine.id()).state() == Member.State.DEAD;
    }

    private LongSummaryStatistics perNodeAndSecond(ToLongFunction<Machine> total) {
        List<Machine> machines = cluster.machines();
        long[] before = machines.stream().mapToLong(total).toArray();
        world.runFor(IDLE_SECONDS * SECOND);
        return IntStream.range(0, NODES)
                .mapToLong(i -> (total.applyAsLong(machines.get(i)) - before[i]) / IDLE_SECONDS)
                .summaryStatistics();
    }

    /** The most advanced replica. */
    private ReplicaReport directory() {
        return cluster.machines().stream()
                .flatMap(machine -> machine.replica(Slots.DIRECTORY).stream())
                .max(Comparator.comparingLong(ReplicaReport::appliedIndex))
                .orElseThrow();
    }

    private void until(BooleanSupplier goal) {
        assertThat(world.pollUntil(goal, 500 * MILLISECOND, 10 * MINUTE)).isTrue();
    }

    private static long usedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
