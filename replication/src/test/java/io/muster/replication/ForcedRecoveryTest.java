package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Host;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A force keeps all that the running replicas hold, and an absent one gives way where it contradicts them (D5). */
class ForcedRecoveryTest {
    private final FakeGroup group = new FakeGroup(3);
    private final Host a = group.host(0);
    private final Host b = group.host(1);
    private final Host c = group.host(2);

    @Test
    void aLostInquiryDoesNotCostTheNewerCopy() {
        leaveSevenOnlyOnC();
        b.start();
        c.start();
        group.run(1050);

        group.cuts.add(List.of(b.id, c.id));
        b.forceRecovery();
        group.run(10);
        group.cuts.clear();
        group.run(200);
        c.forceRecovery();
        group.run(3000);
        assertAllHold(List.of(b, c), 7);
    }

    @Test
    void aForcedReplicaWaitsForARunningOneThatItCannotReach() {
        leaveSevenOnlyOnC();
        group.isolate(c.id);
        b.start();
        b.forceRecovery();
        group.run(5000);

        group.cuts.clear();
        group.run(3000);
        assertAllHold(List.of(b, c), 7);
    }

    @Test
    void aWitnessThatStandsForElectionDoesNotCostTheNewerCopy() {
        FakeGroup five = new FakeGroup(5);
        Host holder = five.host(2);
        Host witness = five.host(3);
        Host forced = five.host(4);
        List.of(witness, forced).forEach(Host::stop);
        five.host(0).propose(7);
        five.run(300);
        List.of(five.host(0), five.host(1)).forEach(Host::stop);
        witness.restartProcess();
        forced.start();

        five.cuts.add(List.of(forced.id, holder.id));
        forced.forceRecovery();
        five.run(800);
        five.cuts.clear();
        five.run(3000);
        assertAllHold(List.of(holder, witness, forced), 7);
    }

    @Test
    void aWitnessThatDiedAfterItSpokeIsNotWaitedFor() {
        commit(a, 6);
        FakeGroup.Disk old = b.copyDisk();
        c.stop();
        commit(a, 7);
        b.stop();
        group.run(2000);
        b.putBack(old);
        b.start();
        group.run(1000);
        a.stop();
        c.restartProcess();

        b.forceRecovery();
        group.run(3000);
        commit(group.leaders().getFirst(), 8);
        assertAllHold(List.of(b, c), 6, 8);
    }

    @Test
    void whatOnlyALearnerHoldsIsKept() {
        Host learner = group.add();
        learner.wipe();
        learner.start();
        a.replica.leader().moveTo(1, List.of(a.id, b.id, learner.id));
        group.run(300);
        c.stop();
        commit(a, 7);
        a.stop();
        b.wipe();
        b.start();
        c.start();
        group.run(1000);

        List.of(b, c).forEach(Host::forceRecovery);
        group.run(3000);
        assertAllHold(List.of(b, c), 7);
    }

    @Test
    void anAbsentReplicaThatContradictsNothingKeepsItsData() {
        commit(a, 7);
        a.stop();
        b.start();
        b.forceRecovery();
        group.run(3000);
        commit(group.leaders().getFirst(), 8);

        a.restartProcess();
        group.run(1000);
        assertAllHold(group.hosts, 7, 8);
        assertThat(a.superseded).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 20})
    void anAbsentReplicaGivesUpWhatTheOthersWentOnWithout(int callsSince) {
        int[] kept = goOnWithoutFiveCallsOfA(callsSince);
        a.restartProcess();
        group.run(3000);
        assertAllHold(group.hosts, kept);
        assertThat(group.hosts).filteredOn(host -> host.superseded).containsExactly(a);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 20})
    void itDoesSoEvenIfItReturnsToASecondForce(int callsSince) {
        int[] kept = goOnWithoutFiveCallsOfA(callsSince);
        b.stop();
        c.start();
        a.start();
        c.forceRecovery();
        group.run(1000);
        a.forceRecovery();
        group.run(3000);
        assertAllHold(List.of(a, c), kept);
    }

    @Test
    void aChangeOfMembersThatTheForceUndidMisleadsNobody() {
        c.stop();
        Host d = group.add();
        d.wipe();
        d.start();
        for (int step = 0; step < 3; step++) {
            a.replica.leader().moveTo(1, List.of(a.id, b.id, d.id));
            group.run(1000);
        }
        assertThat(a.replica.log().membership().has(c.id)).isFalse();
        List.of(a, d).forEach(Host::stop);
        wipeBAndForce();
        commit(group.leaders().getFirst(), 8);

        b.stop();
        a.start();
        group.run(5000);
        assertThat(c.removedBy).isNull();

        b.start();
        group.run(3000);
        assertAllHold(List.of(a, b, c), 8);
        assertThat(b.replica.isRecovering()).isFalse();

        d.restartProcess();
        group.run(3000);
        assertThat(d.removedBy.voters()).containsExactly(a.id, b.id, c.id);
    }

    @Test
    void aLateSnapshotFromBeforeTheForceDoesNotUndoWhatCameAfter() {
        goOnWithoutFiveCallsOfA(1);
        a.restartProcess();
        Position undone = a.replica.log().last();
        assertThat(undone.index()).isGreaterThan(b.replica.commit());
        assertThat(List.of(b, c)).noneMatch(host -> host.replica.wantsSnapshot(undone));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUncommittedEntryOfANewEraDoesNotBlockTheSnapshotThatIsNeeded(boolean rebooted) {
        b.stop();
        IntStream.of(7, 8, 9).forEach(value -> commit(a, value));
        group.run(1100);
        a.stop();
        long forced = Eras.open(c.replica.term(), 0, new SplittableRandom(1));
        logFirstEntryAlone(b, forced);
        logFirstEntryAlone(c, forced + 1);
        c.replica.log().trimThrough(c.replica.commit());
        if (rebooted) {
            b.start();
            b.forceRecovery();
        }
        group.run(3000);
        assertThat(group.leaders()).hasSize(1);
        commit(group.leaders().getFirst(), 10);
        assertAllHold(List.of(b, c), 7, 8, 9, 10);
    }

    /** As if it had won the term, and its first entry had reached nobody. */
    private static void logFirstEntryAlone(Host host, long term) {
        host.restartProcess();
        host.replica.observeTerm(term);
        host.append(host.replica.log().lastIndex() + 1, new Entry(term, new byte[] {Entry.NEW_TERM}));
        host.restartProcess();
    }

    private void leaveSevenOnlyOnC() {
        b.stop();
        commit(a, 7);
        a.stop();
    }

    private int[] goOnWithoutFiveCallsOfA(int callsSince) {
        c.stop();
        IntStream.range(100, 105).forEach(value -> commit(a, value));
        group.run(1000);
        a.stop();
        wipeBAndForce();
        IntStream.range(0, callsSince).forEach(value -> commit(group.leaders().getFirst(), value));
        return IntStream.range(0, callsSince).toArray();
    }

    private void wipeBAndForce() {
        b.wipe();
        b.start();
        c.restartProcess();
        b.forceRecovery();
        group.run(3000);
    }

    private void commit(Host leader, int value) {
        leader.propose(value);
        group.run(300);
    }

    private static void assertAllHold(List<Host> hosts, int... values) {
        assertThat(hosts)
                .allSatisfy(host -> assertThat(host.committed())
                        .isEqualTo(IntStream.of(values).boxed().toList()));
    }
}
