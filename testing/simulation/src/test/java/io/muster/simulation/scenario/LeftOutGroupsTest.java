package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.node.replica.FailedStarts;
import io.muster.node.replica.GroupReplica;
import io.muster.node.status.Absence;
import io.muster.node.status.NodeStatus;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** C's folder holds what its heap cannot take. */
class LeftOutGroupsTest extends Story {
    private static final int MIB = 1 << 20;
    private static final int GROUPS = 4;
    private static final ModelRequest ADD_LOW = ModelRequest.of("counter", tagOf(0) + "low", "add", 1);

    private final SimulatedClient writer = clientOnlyOf(a);
    private Setup setup;
    private boolean exhaustsHeap;
    private boolean isKilled;
    private int roomForObjects = Integer.MAX_VALUE;

    @Override
    Setup setup() {
        ObjectType[] type = new ObjectType[1];
        type[0] = new DeclaredType("greedy", () -> new Greedy(type[0]), Map.of("add", ObjectType.Effect.UPDATES));
        setup = new Setup(3).groups(GROUPS, 3).withType(type[0]);
        return setup;
    }

    @Test
    void anEntryThatEndsEveryStartCostsOnlyItsGroupUntilItIsTriedAgain() {
        int group = groupOfObjects();
        logFatalEntry();
        add(3);
        assertThat(deathsUntilStart()).isEqualTo(2);
        assertThat(NodeStatus.warningsOf(
                        List.of(NodeStatus.decode(c.running().status().encode()))))
                .singleElement()
                .asString()
                .contains("runs without group " + group, "SIGTERM");
        assertThat(c.replica(group)).isEmpty();
        b.crash();
        assertReturns(clientOnlyOf(c).call(ADD_LOW), 1L);
        assertThat(deathsUntilStart()).isZero();
        b.start();

        FailedStarts.noteStop(c.running().store().startNote());
        restart(c);
        untilHealthy();
        assertThat(c.drive().disk().list()).noneMatch(name -> name.startsWith("damaged-"));
        assertReturns(clientOnlyOf(c).call(GET), 3L);
    }

    @Test
    void soDoesOneWhoseDeathsHaveNoKnownCause() {
        int group = groupOfObjects();
        logFatalEntry();
        assertThat(deathsUntilStart(c::crash)).isEqualTo(2);
        assertThat(c.running().status().absences()).containsExactly(new Absence(group, Absence.Cause.FATAL_STEP));
    }

    /** The error only stands for the instant at which the process is killed. */
    @Test
    void twoKillsAtOneEntryLeaveNothingOutForGood() {
        logFatalEntry();
        c.crash();
        isKilled = true;
        for (int kill = 0; kill < 2; kill++) {
            try {
                c.start();
                world.runFor(5 * SECOND);
            } catch (Killed _) {
                c.killRecognisably();
            }
        }
        isKilled = false;
        c.start();
        world.runFor(60 * SECOND);

        assertThat(c.running().status().absences()).isEmpty();
    }

    @Test
    void aNodeThatNeverRunsOutOfMemoryTwiceAtOneEntryStartsWithLessData() {
        for (int i = 0; i < GROUPS * 3; i++) {
            assertReturns(writer.follow(writer.muster().callAsync("greedy", tagOf(i % GROUPS) + i, "add")), 1L);
        }
        world.runFor(SECOND);
        c.crash();
        int deaths = 0;
        for (; deaths < 6; deaths++) {
            roomForObjects = 10 + deaths % 2;
            try {
                c.start();
                world.runFor(15 * SECOND);
                break;
            } catch (OutOfMemoryError _) {
                c.dieOfMemory();
            }
        }
        roomForObjects = Integer.MAX_VALUE;

        assertThat(deaths).isBetween(2, 3);
        assertThat(c.running().status().absences())
                .extracting(Absence::cause)
                .containsOnly(Absence.Cause.TOO_MUCH_DATA)
                .hasSizeLessThan(GROUPS);
        FailedStarts.noteStop(c.running().store().startNote());
        restart(c);
        untilHealthy();
    }

    /** Seed 110005910. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryThatOnlyWaitedForTheOtherThreadIsNotBlamedForTwoKills(boolean losesPower) {
        world.runFor(SECOND);
        long before = c.replica(groupOfObjects()).orElseThrow().appliedIndex();
        writer.call(ModelRequest.of("value", TAG, "set", new byte[140_000]));
        until(c, Moment.ENTRY_LOGGED);
        Cut noNewsOfTheCommit = network.drop(around(c));
        world.runFor(100 * MILLISECOND);
        c.crash();
        noNewsOfTheCommit.heal();

        for (int kills = 0; kills < 2; kills++) {
            c.start();
            GroupReplica replica = c.running().node().replicas().stream()
                    .filter(held -> held.id == groupOfObjects())
                    .findFirst()
                    .orElseThrow();
            assertThat(replica.appliedIndex()).isLessThanOrEqualTo(before);
            assertThat(world.runUntil(() -> replica.appliedIndex() > before, 5 * SECOND))
                    .isTrue();
            if (losesPower) {
                c.cutPower();
            } else {
                c.crash();
            }
        }
        c.start();

        assertThat(c.running().status().absences()).isEmpty();
        untilHealthy();
    }

    /** Seed 200000370. The error only stands for the instant at which the power fails. */
    @Test
    void powerCutsAtOneEntryLeaveNothingOut() {
        logFatalEntry();
        c.crash();
        exhaustsHeap = true;
        for (int cut = 0; cut < 2; cut++) {
            assertThatThrownBy(() -> {
                        c.start();
                        world.runFor(5 * SECOND);
                    })
                    .isInstanceOf(OutOfMemoryError.class);
            c.cutPower();
        }
        exhaustsHeap = false;
        c.start();

        assertThat(c.running().status().absences()).isEmpty();
        untilHealthy();
    }

    @Test
    void aChildThatHasNoSnapshotOfItsOwnWaitsForItsParent() {
        int parent = groupOfObjects();
        int child = Slots.ofName(TAG);
        logFatalEntry();
        c.drive().slowBy(200 * MILLISECOND);
        primary().running().node().replicas().stream()
                .filter(replica -> replica.id == parent)
                .forEach(replica -> replica.split(child));
        within(5 * SECOND, () -> c.replica(child).isPresent());
        long written = c.running().store().written();
        within(5 * SECOND, () -> c.running().store().synced() >= written);
        c.crash();
        c.drive().slowBy(0);

        assertThat(deathsUntilStart()).isEqualTo(2);
        assertThat(c.running().status().absences())
                .containsExactly(
                        new Absence(parent, Absence.Cause.FATAL_STEP),
                        new Absence(child, Absence.Cause.PARENT_LEFT_OUT));
        c.crash();
        setup.stateBytes(100 * MIB);
        c.start();
        assertThat(c.replica(child).orElseThrow().objects()).isEqualTo(1);
        untilHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatDiesWithTooMuchDataStartsWithoutItsLargestGroups(boolean fromSnapshots) {
        for (int i = 0; i < GROUPS * 5; i++) {
            assertReturns(writer.follow(writer.muster().callAsync("greedy", tagOf(i % GROUPS) + i, "add")), 1L);
        }
        for (int i = 0; fromSnapshots && i < 10; i++) {
            assertReturns(writer.call(ModelRequest.of("value", tagOf(0), "set", new byte[900_000])), null);
        }
        resultOf(writer.call(ModelRequest.of("value", tagOf(0), "delete")));
        world.runFor(10 * SECOND);
        assertThat(c.running().store().snapshotBytes(groupOfObjects()) > 0).isEqualTo(fromSnapshots);
        setup.stateBytes(100 * MIB);
        for (int start = 0; start < 3; start++) {
            assertThat(c.running().status().absences()).isEmpty();
            restart(c);
            world.runFor(2 * SECOND);
        }
        assertThat(bytesOn(c)).isBetween(50L * MIB, 140L * MIB);
        assertThat(c.running().status().absences()).hasSize(2);

        for (int i = 0; i < GROUPS * 5; i++) {
            if (c.replica(i % GROUPS * Slots.COUNT / GROUPS).isPresent()) {
                assertReturns(
                        writer.follow(writer.muster().callAsync("greedy", tagOf(i % GROUPS) + i, "delete")), true);
            }
        }
        world.runFor(20 * SECOND);
        restart(c);
        untilHealthy();
    }

    @ParameterizedTest
    @CsvSource({"20, 100, 15", "2, 1, 2"})
    void aNodeThatBoreItsDataOrHadHeapToSpareLeavesNothingOut(int objects, long limitMib, long secondsRun) {
        for (int i = 0; i < objects; i++) {
            assertReturns(writer.follow(writer.muster().callAsync("greedy", "g" + i, "add")), 1L);
        }
        setup.stateBytes(limitMib * MIB);
        for (int start = 0; start < 4; start++) {
            restart(c);
            world.runFor(secondsRun * SECOND);
            assertThat(c.running().status().absences()).noneMatch(Absence::isLeftOut);
        }
    }

    @Test
    void theLogIsFreedAndTheGroupsEntriesAreKept() {
        logFatalEntry();
        add(3);
        limitLog();
        assertThat(deathsUntilStart()).isEqualTo(2);

        writeManyTimesTheLogsLimit();

        assertThat(c.running().store().logBytes()).isLessThan(3 * MIB);
        startWithEveryGroup();
        assertThat(c.replica(groupOfObjects()).orElseThrow().objects()).isEqualTo(2);
        untilHealthy();
        assertReturns(clientOnlyOf(c).call(GET), 3L);
    }

    @Test
    void soItIsWhenAParentMustKeepItsLogForAChild() {
        int parent = groupOfObjects();
        int child = Slots.ofName(TAG);
        limitLog();
        add(3);
        world.runFor(SECOND);
        c.drive().slowBy(1500 * MILLISECOND);
        primary().running().node().replicas().stream()
                .filter(replica -> replica.id == parent)
                .forEach(replica -> replica.split(child));
        assertReturns(writer.follow(writer.muster().callAsync("greedy", TAG, "add")), 1L);
        within(
                10 * SECOND,
                () -> c.replica(child).filter(replica -> replica.objects() == 2).isPresent());
        c.running().node().replicas().forEach(replica -> replica.replica.saveCommit());
        long written = c.running().store().written();
        within(10 * SECOND, () -> c.running().store().synced() >= written);
        c.crash();
        c.drive().slowBy(0);
        assertThat(deathsUntilStart()).isEqualTo(2);

        writeManyTimesTheLogsLimit();

        assertThat(c.running().store().logBytes()).isLessThan(3 * MIB);
        assertThat(c.running().status().absences())
                .containsExactly(
                        new Absence(parent, Absence.Cause.CHILD_LEFT_OUT),
                        new Absence(child, Absence.Cause.FATAL_STEP));
        startWithEveryGroup();
        assertThat(c.replica(child).orElseThrow().objects()).isEqualTo(2);
        untilHealthy();
    }

    /** From each node's next start. */
    private void limitLog() {
        setup.logBytes(MIB).segmentBytes(MIB / 8);
    }

    private void writeManyTimesTheLogsLimit() {
        for (int i = 0; i < 100; i++) {
            assertReturns(writer.call(ModelRequest.of("value", tagOf(0), "set", new byte[100_000])), null);
            world.runFor(100 * MILLISECOND);
        }
    }

    /** No time passes, so what it then holds has come from its own disk. */
    private void startWithEveryGroup() {
        c.crash();
        c.drive().disk().deleteStartNote();
        c.start();
    }

    private static String tagOf(int place) {
        return tagIn(place * Slots.COUNT / GROUPS, (place + 1) * Slots.COUNT / GROUPS);
    }

    private void logFatalEntry() {
        assertReturns(writer.follow(writer.muster().callAsync("greedy", TAG, "add")), 1L);
        world.runFor(SECOND);
    }

    private int deathsUntilStart() {
        return deathsUntilStart(c::dieOfMemory);
    }

    private int deathsUntilStart(Runnable death) {
        world.runFor(c.running() == null ? 0 : SECOND);
        for (int deaths = 0; deaths < 5; deaths++) {
            c.crash();
            exhaustsHeap = true;
            try {
                c.start();
                world.runFor(3 * SECOND);
                return deaths;
            } catch (OutOfMemoryError _) {
                death.run();
            } finally {
                exhaustsHeap = false;
            }
        }
        return Integer.MAX_VALUE;
    }

    private static final class Killed extends Error {
        private static final long serialVersionUID = 1;
    }

    private final class Greedy implements LiveObject {
        private final ObjectType type;

        Greedy(ObjectType type) {
            this.type = type;
        }

        @Override
        public ObjectType type() {
            return type;
        }

        @Override
        public void apply(Invocation call) {
            if (exhaustsHeap || roomForObjects-- == 0) {
                throw new OutOfMemoryError();
            } else if (isKilled) {
                throw new Killed();
            }
            call.complete(1);
        }

        @Override
        public Saved save() {
            return _ -> false;
        }

        @Override
        public void restore(ByteReader part) {}

        @Override
        public long bytes() {
            return 10 * MIB;
        }
    }
}
