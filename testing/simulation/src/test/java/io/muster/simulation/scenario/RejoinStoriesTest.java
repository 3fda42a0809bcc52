package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.identity.GroupRecord;
import io.muster.replication.HardState;
import io.muster.replication.Membership;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who may start over. A, B and C hold the directory and one group, and B, C and D hold another. */
class RejoinStoriesTest extends Story {
    private final Machine d = cluster.machineOf(3);

    @Override
    Setup setup() {
        return new Setup(4).groups(2, 3);
    }

    @Test
    void onePeerThatMissesTheTrueFolderCannotCondemnIt() {
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        moved.start();
        untilHealthy();
        add(5);

        Cut pair = network.drop(around(b, c));
        b.comeOutOfRetirement();
        world.runFor(4 * SECOND);
        a.cutPower();
        a.start();
        pair.heal();

        assertReturns(send(GET), 5);
        untilHealthy();
        within(10 * SECOND, () -> !b.isMember());
        assertThat(moved.isMember()).isTrue();
        assertThat(firstEpochOf(b)).isZero();
    }

    /** Seed 131000155, in which damage to the log took the replica's record. */
    @Test
    void aFolderStartsOverForAPartnerWhoseGroupItHasForgotten() {
        int shared = d.replicas().getFirst().group();
        b.cutPower();
        Cut unheard = network.drop(around(b));
        b.start();
        world.runFor(SECOND);
        b.running().store().erase(shared);
        HardState lost = new HardState(0, Membership.NOBODY, 0, 0, 0, true);
        b.running()
                .store()
                .saveRecord(shared, GroupRecord.of(GroupRecord.Base.NONE, lost).encode());
        world.runFor(SECOND);
        b.cutPower();
        MemoryDisk.Copy forgetful = b.drive().disk().copy();
        unheard.heal();
        Cut pair = network.drop(around(b, d));
        b.start();
        world.runFor(SECOND);
        b.cutPower();
        b.drive().disk().restore(forgetful);
        pair.heal();
        within(MINUTE, () -> cluster.health().primaryOf(shared) == d.id() || handOver(c, shared, d));
        world.runFor(SECOND);
        b.start();

        untilHealthy();
        assertThat(firstEpochOf(b)).isPositive();
    }

    private static boolean handOver(Machine from, int group, Machine to) {
        return from.running().node().replicas().stream().anyMatch(held -> held.id == group && held.handOver(to.id()));
    }

    /** Seed 1021. A's clock leaves out its pause, so it takes the dead process's last answer for a fresh one. */
    @ParameterizedTest
    @CsvSource({"900", "950", "1000", "1050"})
    void aProcessDoesNotGiveWayToTheOneThatDiedBeforeItStarted(long pauseMillis) {
        Machine stray = cluster.copyToNewMachine(b);
        MemoryDisk.Copy old = b.drive().disk().copy();
        add(5);
        stray.start();
        world.runFor(SECOND);
        stray.abandon();
        b.cutPower();
        b.drive().disk().restore(old);
        b.start();
        world.runFor(20 * MILLISECOND);
        Runnable wake = a.pause();
        world.runFor(pauseMillis * MILLISECOND);
        wake.run();
        world.runFor(2 * SECOND);

        assertThat(b.isMember()).isTrue();
        untilHealthy();
    }

    @Test
    void nobodyStartsOverWhileOneOfItsGroupsLacksAMajoritySoTheTrueFolderStillWorks() {
        add(5);
        d.crash();
        b.crash();
        MemoryDisk.Copy current = b.drive().disk().copy();
        b.drive().disk().wipe();
        b.start();
        world.runFor(10 * SECOND);

        b.crash();
        b.drive().disk().restore(current);
        b.start();

        assertReturns(send(GET), 5);
    }

    @Test
    void theMapRecordsAStartOverAndALinkThatIsDownDelaysIt() {
        wipe(b);
        Cut link = network.drop(between(b, a));
        b.start();
        world.runFor(5 * SECOND);
        assertThat(b.replicas()).isEmpty();

        link.heal();
        untilHealthy();
        within(5 * SECOND, () -> firstEpochOf(b) > 0);
    }

    @Test
    void aPrimaryThatOnePartnerRefusesHandsOverSoThatThePartnerCanCatchUp() {
        a.crash();
        Machine stray = cluster.copyToNewMachine(a);
        Cut sides = network.drop(around(stray, c));
        stray.start();
        a.start();
        world.runFor(4 * SECOND);
        stray.abandon();
        cluster.operator().join();
        within(MINUTE, () -> cluster.newestMap().groups().size() > 3);

        sides.heal();

        untilHealthy();
        assertThat(firstEpochOf(a)).isPositive();
    }

    @Test
    void oldCopiesOfEveryFolderServeNothingAndTheOriginalsStillWork() {
        List<Machine> all = cluster.members();
        add(1);
        all.forEach(Machine::crash);
        List<Machine> copies = all.stream().map(cluster::copyToNewMachine).toList();
        copies.forEach(Machine::abandon);
        all.forEach(Machine::start);
        add(4);
        all.forEach(Machine::cutPower);
        all.forEach(Machine::abandon);

        copies.forEach(Machine::comeOutOfRetirement);
        Answer read = clientOnlyOf(copies.getFirst()).call(GET);
        assertNoAnswerFor(MINUTE, read);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allMatch(stuck -> stuck.advice().contains("muster trust-disk --all"));

        copies.forEach(Machine::abandon);
        all.forEach(Machine::comeOutOfRetirement);
        assertReturns(clientOf(a).call(GET), 5);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void oldCopiesThatArePutBackOverEveryFolderServeNothing(boolean restartedSince, boolean overwrites) {
        List<Machine> all = cluster.members();
        add(1);
        List<MemoryDisk.Copy> copies =
                all.stream().map(machine -> machine.drive().disk().copy()).toList();
        if (restartedSince) {
            all.forEach(this::restart);
        }
        add(4);
        all.forEach(Machine::cutPower);

        all.forEach(machine -> machine.drive().disk().restoreInPlace(copies.get(machine.id()), overwrites));
        all.forEach(Machine::start);

        assertNoAnswerFor(10 * SECOND, send(GET));
    }

    @Test
    void twoOldCopiesServeNothingBesideANodeThatHasBeenDownSinceTheyWereMade() {
        add(1);
        c.cutPower();
        List<MemoryDisk.Copy> old =
                List.of(a.drive().disk().copy(), b.drive().disk().copy());
        add(4);
        a.cutPower();
        b.cutPower();
        a.drive().disk().restore(old.getFirst());
        b.drive().disk().restore(old.getLast());
        cluster.members().forEach(Machine::start);

        assertNoAnswerFor(MINUTE, send(GET));
    }

    @Test
    void theOldMachinesOfAClusterThatHasMovedServeNothingAfterAReboot() {
        List<Machine> old = cluster.members();
        old.forEach(Machine::abandon);
        List<Machine> moved = old.stream().map(cluster::copyToNewMachine).toList();
        moved.forEach(Machine::start);
        world.runFor(5 * SECOND);
        moved.forEach(cluster.operator()::trustDisk);
        add(5);
        untilHealthy();
        world.runFor(MINUTE);

        old.forEach(Machine::cutPower);
        old.forEach(Machine::comeOutOfRetirement);
        Answer read = clientOnlyOf(c).call(GET);

        within(10 * SECOND, () -> old.stream().noneMatch(Machine::isMember));
        assertReturns(read, 5);
        assertThat(moved).allMatch(machine -> machine.isMember() && firstEpochOf(machine) == 0);
    }

    @Test
    void twoNodesThatSwapAddressesFindEachOtherWithNobodyElseRunning() {
        cluster.members().forEach(Machine::crash);
        String first = a.address();
        cluster.readdress(a, b.address());
        cluster.readdress(b, first);
        Stream.of(a, b).forEach(Machine::start);

        assertThat(List.of(a, b)).allMatch(cluster.operator()::trustDisk); // C stays down.
        within(10 * SECOND, () -> cluster.health().primaryOf(GROUP) >= 0);
    }

    private long firstEpochOf(Machine machine) {
        return requireNonNull(cluster.newestMap().member(machine.id())).firstEpoch();
    }
}
