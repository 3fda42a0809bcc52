package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.ClusterHealth.StuckGroup;
import io.muster.placement.ReplicaReport;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.PeerNetwork.Weather;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.Request;
import io.muster.state.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Forces groups whose only running copy is older than a split: A is gone, B is wiped and C has an old disk. Run more
 * seeds with -Dseeds.
 */
class ForcedSplitTest {
    private static final int PARTS = 8;
    private static final List<String> COUNTERS = IntStream.range(0, PARTS)
            .mapToObj(part -> Story.tagIn(part * Slots.COUNT / PARTS, (part + 1) * Slots.COUNT / PARTS))
            .toList();

    private final Map<String, Long> expected = new HashMap<>();
    private World world;
    private Dice dice;
    private Cluster cluster;
    private Machine a;
    private Machine b;
    private Machine c;
    private MemoryDisk.Copy oldDisk;

    @ParameterizedTest
    @MethodSource("seeds")
    void d5_aForceLeavesTheRangeOfARunningChildAlone(long seed) {
        foundAndCopyADisk(seed);
        IntStream.range(0, dice.between(1, 3)).forEach(_ -> cluster.operator().join());
        assertThat(world.runUntil(() -> a.replicas().size() > 2, MINUTE)).isTrue();
        world.runFor(dice.spread(10 * MILLISECOND, 20 * SECOND));
        COUNTERS.forEach(this::add);
        List<String> safe =
                COUNTERS.stream().filter(this::hasSettledOnANewcomer).toList();

        strike();
        IntStream.range(0, dice.between(0, 3)).forEach(_ -> forceAmongFaults());
        forceAll();
        safe.forEach(counter -> assertEveryNodeReads(counter, 2));
        addWhereServed();
        bringEveryoneBack();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void d5_aChildThatNoRunningNodeKnewOfGivesWay(long seed) {
        foundAndCopyADisk(seed);
        MemoryDisk.Copy otherOldDisk = b.drive().disk().copy();
        cluster.operator().join();
        assertThat(world.runUntil(() -> a.replicas().size() > 2, MINUTE)).isTrue();
        world.runFor(dice.spread(MILLISECOND, 200 * MILLISECOND));

        cluster.members().forEach(Machine::cutPower);
        world.runFor(SECOND);
        b.drive().disk().restore(otherOldDisk);
        c.drive().disk().restore(oldDisk);
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        List.of(b, c).forEach(machine -> List.of(0, Slots.DIRECTORY).forEach(group -> force(machine, group)));
        addWhereServed();
        assertThat(expected).hasSize(PARTS);
        bringEveryoneBack();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void d5_aGroupLostAsItSplitsServesItsWholeRangeOnceForced(long seed) {
        foundAndCopyADisk(seed);
        cluster.operator().join();
        assertThat(world.runUntil(() -> cluster.newestMap().group(0).splitAt() > 0, MINUTE))
                .isTrue();
        world.runFor(dice.spread(5 * MILLISECOND, 150 * MILLISECOND));

        strike();
        forceAll();
        addWhereServed();
        assertThat(expected).hasSize(PARTS);
        bringEveryoneBack();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 20));
    }

    private void foundAndCopyADisk(long seed) {
        world = new World(seed, System.getProperty("trace") == null ? null : System.out::println);
        dice = world.newDice();
        cluster = new Cluster(world, new Setup(3).groups(1, 3).logBytes(dice.oneOf(1 << 10, 1 << 20)));
        a = cluster.machineOf(0);
        b = cluster.machineOf(1);
        c = cluster.machineOf(2);
        untilHealthy();
        COUNTERS.forEach(this::add);
        world.runFor(2 * SECOND);
        oldDisk = c.drive().disk().copy();
    }

    private boolean hasSettledOnANewcomer(String counter) {
        int slot = Slots.ofName(counter);
        return cluster.health().isHealthy()
                && cluster.newestMap().groupOwning(slot).target().stream().anyMatch(node -> node > c.id());
    }

    private void strike() {
        world.runFor(dice.oneOf(0, 1) * SECOND);
        List.of(a, b, c).forEach(Machine::cutPower);
        b.drive().disk().wipe();
        c.drive().disk().restore(oldDisk);
        world.runFor(SECOND);
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
    }

    private void forceAmongFaults() {
        cluster.network().setWeather(new Weather(dice.nextDouble(0.3), 0, dice.nextDouble(0.1), dice.nextDouble(0.4)));
        forceStuckGroups();
        runWithOneOwnerOfEachSlot(dice.spread(MILLISECOND, SECOND));
        Machine victim = dice.pick(List.of(b, c));
        dice.pick(List.<Runnable>of(victim::crash, victim::cutPower)).run();
        victim.start();
        cluster.network().setWeather(Weather.FAIR);
        runWithOneOwnerOfEachSlot(3 * SECOND);
    }

    /** As the command does, since a group may turn out to be stuck only once another serves. */
    private void forceAll() {
        for (int survey = 0; survey < 10; survey++) {
            forceStuckGroups();
            runWithOneOwnerOfEachSlot(500 * MILLISECOND);
        }
    }

    private void forceStuckGroups() {
        for (StuckGroup stuck : cluster.health().stuckGroups()) {
            cluster.health().holdersOf(stuck.group()).stream()
                    .filter(cluster.health().votersOf(stuck.group())::contains)
                    .forEach(node -> force(cluster.machineOf(node), stuck.group()));
        }
    }

    private void force(Machine machine, int group) {
        assertThat(world.runUntil(cluster.operator().forceRecovery(machine, group)::isGiven, MINUTE))
                .isTrue();
    }

    /** A group whose every copy is on A has to wait for it. */
    private void addWhereServed() {
        for (String counter : COUNTERS) {
            Answer read = cluster.connect("client", null).call(Request.of("counter", counter, "get"));
            if (world.runUntil(read::isGiven, 5 * SECOND)) {
                assertThat(read.result().number()).isBetween(1L, 2L);
                IntStream.range(0, 3).forEach(_ -> add(counter));
                expected.put(counter, read.result().number() + 3);
            }
        }
    }

    private void bringEveryoneBack() {
        cluster.members().forEach(Machine::start);
        runWithOneOwnerOfEachSlot(10 * SECOND);
        forceAll();
        untilHealthy();
        expected.forEach(this::assertEveryNodeReads);
        cluster.compareReplicas();
    }

    private void assertEveryNodeReads(String counter, long value) {
        for (Machine machine : cluster.members()) {
            if (machine.running() != null && cluster.newestMap().member(machine.id()) != null) {
                Answer read = cluster.connect(
                                "client",
                                cluster.builder().addresses(machine.address()).pinned(),
                                null)
                        .call(Request.of("counter", counter, "get"));
                assertThat(numberIn(read)).as("%s through %s", counter, machine).isEqualTo(value);
            }
        }
    }

    private void runWithOneOwnerOfEachSlot(long duration) {
        assertThat(world.pollUntil(this::hasTwoOwnersOfASlot, 5 * MILLISECOND, duration))
                .as("a slot has two owners")
                .isFalse();
    }

    /** A primary that has applied nothing of its own may still be about to apply a split. */
    private boolean hasTwoOwnersOfASlot() {
        List<ReplicaReport> serving = new ArrayList<>();
        for (Machine machine : cluster.members()) {
            machine.replicas().stream()
                    .filter(replica -> replica.primary() == machine.id() && replica.calls() > 0)
                    .forEach(serving::add);
        }
        return serving.stream()
                .anyMatch(one ->
                        serving.stream().anyMatch(other -> other.group() > one.group() && other.group() < one.end()));
    }

    private void add(String counter) {
        numberIn(cluster.connect("client", null).call(Request.of("counter", counter, "add", 1)));
    }

    private long numberIn(Answer answer) {
        assertThat(world.runUntil(answer::isGiven, MINUTE)).as("answered").isTrue();
        return answer.result().number();
    }

    private void untilHealthy() {
        world.pollUntil(() -> cluster.health().isHealthy(), 50 * MILLISECOND, 2 * MINUTE);
        assertThat(cluster.health().problems()).as(this::describeReplicas).isEmpty();
    }

    private String describeReplicas() {
        return Stream.concat(
                        cluster.newestMap().groups().stream(),
                        cluster.members().stream()
                                .flatMap(machine -> machine.replicas().stream().map(one -> machine + " " + one)))
                .map(String::valueOf)
                .collect(Collectors.joining("\n"));
    }
}
