package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.ReplicaReport;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.model.Request;
import io.muster.state.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** The stage for forces that go back past splits. There is a counter in every part, and the old disks hold 1 in each. */
abstract class ForceStory extends Story {
    private static final int PARTS = 32;
    static final List<String> COUNTERS = IntStream.range(0, PARTS)
            .mapToObj(part -> tagIn(part * Slots.COUNT / PARTS, (part + 1) * Slots.COUNT / PARTS))
            .toList();

    private final MemoryDisk.Copy oldDiskOfB;
    private final MemoryDisk.Copy oldDiskOfC;

    ForceStory(long seed) {
        super(seed);
        addToEach();
        oldDiskOfB = b.drive().disk().copy();
        oldDiskOfC = c.drive().disk().copy();
    }

    /** A force may lose calls, so each story checks its own. */
    @AfterEach
    @Override
    void everyPromiseWasKept() {
        cluster.compareReplicas();
    }

    void addToEach() {
        COUNTERS.forEach(this::addTo);
        world.runFor(2 * SECOND);
    }

    void addTo(String counter) {
        assertThat(call(Request.of("counter", counter, "add", 1)).isOk()).isTrue();
    }

    long read(String counter) {
        Answer answer = send(Request.of("counter", counter, "get"));
        assertThat(world.runUntil(answer::isGiven, MINUTE))
                .as("%s is served", counter)
                .isTrue();
        return answer.result().number();
    }

    List<Machine> grow(int nodes) {
        List<Machine> newcomers =
                Stream.generate(cluster.operator()::join).limit(nodes).toList();
        within(MINUTE, cluster.operator()::isIdle);
        world.runFor(SECOND);
        untilHealthy();
        world.runFor(3 * SECOND);
        return newcomers;
    }

    /** A is gone, B is wiped and C has its old disk. */
    void strike() {
        List.of(a, b, c).forEach(Machine::cutPower);
        b.drive().disk().wipe();
        c.drive().disk().restore(oldDiskOfC);
        world.runFor(SECOND);
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
    }

    void startBAndCOnOldDisks() {
        b.drive().disk().restore(oldDiskOfB);
        c.drive().disk().restore(oldDiskOfC);
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
    }

    /** As the command does with --all, but also where it would hold back for an absent majority. */
    void forceAll() {
        for (int survey = 0; survey < 10; survey++) {
            forceStuckGroups();
            runWithOneOwnerOfEachSlot(500 * MILLISECOND);
        }
    }

    void forceStuckGroups() {
        cluster.health().stuckGroups().forEach(stuck -> force(stuck.group()));
    }

    void force(int group) {
        cluster.health().holdersOf(group).stream()
                .filter(cluster.health().votersOf(group)::contains)
                .forEach(node -> resultOf(cluster.operator().forceRecovery(cluster.machineOf(node), group)));
    }

    boolean isKnownToARunningNode(Machine machine) {
        return cluster.members().stream()
                .map(Machine::running)
                .anyMatch(running -> running != null && running.node().map().member(machine.id()) != null);
    }

    void runWithOneOwnerOfEachSlot(long duration) {
        assertThat(world.pollUntil(this::hasTwoOwnersOfASlot, 5 * MILLISECOND, duration))
                .as(() -> "a slot has two owners\n" + describeReplicas())
                .isFalse();
    }

    /** A primary that has applied nothing of its own may still be about to apply a split. */
    private boolean hasTwoOwnersOfASlot() {
        List<ReplicaReport> serving = cluster.members().stream()
                .flatMap(machine -> machine.replicas().stream()
                        .filter(replica -> replica.primary() == machine.id() && replica.calls() > 0))
                .toList();
        return serving.stream()
                .anyMatch(one ->
                        serving.stream().anyMatch(other -> other.group() > one.group() && other.group() < one.end()));
    }
}
