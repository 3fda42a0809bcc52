package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaTest {
    private final FakeGroup group = new FakeGroup(3);
    private final Host a = group.host(0);
    private final Host b = group.host(1);
    private final Host c = group.host(2);

    @Test
    void theFirstVoterLeadsANewGroupAndEveryoneCommitsItsEntries() {
        assertThat(group.leaders()).containsExactly(a);
        commit(a, 7);
        assertThat(group.hosts).allSatisfy(host -> assertThat(host.committed()).containsExactly(7));
    }

    @Test
    void anEntryCommitsOnlyOnceAMajorityHasSyncedIt() {
        b.diskHangs = c.diskHangs = true;
        commit(a, 7);
        assertThat(a.committed()).isEmpty();
        c.diskHangs = false;
        group.run(20);
        assertThat(a.committed()).containsExactly(7);
    }

    @Test
    void aCutOffLeaderConfirmsNoReadAndItsEntriesAreReplaced() {
        group.isolate(a.id);
        Leader deposed = a.replica.leader();
        long round = deposed.nextRound();
        a.propose(1);
        group.run(2000);
        assertThat(deposed.confirmedRound()).isLessThan(round);
        assertThat(group.leaders()).containsExactly(b);

        commit(b, 2);
        group.cuts.clear();
        group.run(1000);
        assertThat(a.committed()).containsExactly(2);
    }

    @Test
    void aFollowersWordConfirmsAReadOnlyToTheLeaderOfItsTerm() {
        Leader first = a.replica.leader();
        assertThat(first.isConfirmedBy(c.id, c.replica.endorsedTerm())).isTrue();
        assertThat(first.isConfirmedBy(99, c.replica.endorsedTerm()))
                .as("a stranger's")
                .isFalse();
        assertThat(first.isConfirmedBy(c.id, c.replica.endorsedTerm() + 1)).isFalse();
    }

    @Test
    void oneFollowerIsNoMajorityOfFive() {
        FakeGroup five = new FakeGroup(5);
        assertThat(five.host(0)
                        .replica
                        .leader()
                        .isConfirmedBy(five.host(1).id, five.host(1).replica.endorsedTerm()))
                .isFalse();
    }

    @Test
    void aFollowerOnAnOldDiskEndorsesNoTerm() {
        FakeGroup.Disk old = b.copyDisk();
        commit(a, 7);
        c.stop();
        group.cuts.add(List.of(b.id, a.id));
        b.putBack(old);
        b.start();
        group.run(200);
        assertThat(b.replica.leaderId()).isEqualTo(a.id);
        assertThat(b.replica.endorsedTerm()).isZero();
    }

    @Test
    void aFollowerThatCannotHearTheLeaderDoesNotUnseatIt() {
        long term = a.replica.term();
        group.cuts.add(List.of(a.id, c.id));
        group.run(10_000);
        group.cuts.clear();
        group.run(1000);
        assertThat(group.leaders()).containsExactly(a);
        assertThat(a.replica.term()).isEqualTo(term);
    }

    @Test
    void aLeaderWhoseDiskHangsHandsOver() {
        a.diskHangs = true;
        group.run(100);
        assertThat(group.leaders()).hasSize(1).doesNotContain(a);
    }

    @Test
    void aLeaderThatMustHandOverPassesOverAFollowerWhoseDiskIsSlow() {
        b.diskIsSlow = true;
        group.run(200);
        a.diskHangs = true;
        group.run(100);
        assertThat(group.leaders()).containsExactly(c);
    }

    @Test
    void aLeaderDoesNotStandAgainstItsSuccessorWhoseDiskIsSlow() {
        b.diskLags = true;
        a.replica.leader().handOver(b.id);
        group.run(300);
        b.diskLags = false;
        group.run(50);
        assertThat(group.leaders()).containsExactly(b);
    }

    @Test
    void aClosedLinkStartsAnElectionWithoutWaitingForSilence() {
        a.stop();
        b.replica.onLinkClosed(a.id);
        c.replica.onLinkClosed(a.id);
        group.run(20);
        assertThat(group.leaders()).containsExactly(b);
    }

    @Test
    void aPunctualLeaderIsReplacedAfterLessSilenceThanOneThatHasJustBeenLate() {
        group.run(6000);
        silence(a, 200);
        group.run(1000);
        silence(a, 380);
        group.run(30_000);
        silence(a, 380);
        assertThat(group.leaders()).containsExactly(a);

        group.run(61_000);
        silence(a, 380);
        assertThat(group.leaders()).contains(b);
    }

    @Test
    void anEmptyDiskDoesNotVote() {
        commitOnAAndBAloneThen(b::wipe);
        assertThat(group.leaders())
                .as("nothing shows that the rebooted disks are current")
                .isEmpty();

        a.excused = c.excused = Set.of();
        group.run(2000);
        assertThat(group.hosts).allSatisfy(host -> assertThat(host.committed()).containsExactly(7));
    }

    @Test
    void anOldDiskDoesNotVote() {
        FakeGroup.Disk old = b.copyDisk();
        commitOnAAndBAloneThen(() -> b.putBack(old));
        assertThat(group.hosts).allSatisfy(host -> assertThat(host.committed()).containsExactly(7));
    }

    @Test
    void twoEmptyDisksServeNothing() {
        commit(a, 7);
        for (Host wiped : List.of(b, c)) {
            wiped.wipe();
            wiped.start();
        }
        group.run(5000);
        assertThat(group.leaders()).isEmpty();
        assertThat(b.replica.waitingFor()).containsExactly(c.id);
    }

    @Test
    void aReplicaThatMissedAForceOfVersion010GivesUpItsData() {
        FakeGroup.Disk old = b.copyDisk();
        c.stop();
        commit(a, 7);
        group.run(1000);
        a.stop();
        b.putBack(old);
        b.startAsIfForced();
        c.startAsIfForced();
        b.excused = c.excused = Set.of(a.id);
        group.run(3000);
        assertThat(group.leaders()).hasSize(1);
        a.restartProcess();
        group.run(200);
        assertThat(a.superseded).isTrue();
        assertThat(c.superseded).isFalse();
    }

    @Test
    void anEmptyDiskDoesNotVouchForAnOldOne() {
        FakeGroup.Disk old = b.copyDisk();
        c.stop();
        commit(a, 7);
        a.wipe();
        b.putBack(old);
        List.of(a, b).forEach(Host::start);
        c.restartProcess();
        group.run(5000);
        assertThat(group.leaders()).isEmpty();
        assertThat(group.hosts).filteredOn(host -> host.replica.isRecovering()).containsExactly(a, b, c);
    }

    @Test
    void theOperatorsWordStandsInForADeadWitnessButNotForLostData() {
        c.stop();
        commit(a, 7);
        a.stop();
        FakeGroup.Disk current = b.copyDisk();
        b.excused = Set.of(a.id);
        b.wipe();
        b.start();
        c.restartProcess();
        group.run(3000);
        assertThat(group.leaders()).isEmpty();

        b.putBack(current);
        b.start();
        group.run(3000);
        assertThat(c.committed()).containsExactly(7);
    }

    @Test
    void aWitnessThatDiesBeforeItsLogIsCopiedCanBeExcused() {
        commit(a, 7);
        group.isolate(a.id);
        a.propose(8);
        group.run(20);
        group.hosts.forEach(Host::start);
        group.cuts.clear();
        group.cuts.add(List.of(c.id, a.id));
        group.cuts.add(List.of(c.id, b.id));
        group.run(200);
        a.stop();
        group.cuts.clear();
        group.run(3000);
        assertThat(b.replica.waitingFor()).containsExactly(a.id);

        b.excused = c.excused = Set.of(a.id);
        group.run(3000);
        assertThat(group.leaders()).hasSize(1);
        assertThat(b.committed()).containsExactly(7);
    }

    @Test
    void aRestartedProcessRejoinsWhileAnotherNodeIsDown() {
        c.stop();
        b.restartProcess();
        commit(a, 7);
        assertThat(a.committed()).containsExactly(7);
    }

    @Test
    void aBusyLinkSlowsACatchUpButDoesNotStopIt() {
        c.stop();
        byte[] large = new byte[RaftState.MESSAGE_BYTES];
        large[0] = Entry.FIRST_COMMAND;
        IntStream.range(0, 5).forEach(_ -> a.replica.leader().propose(large));
        a.linksBusy = true;
        group.run(100);
        assertThat(a.committed()).hasSize(5);

        c.diskLags = true;
        c.restartProcess();
        group.run(500);
        assertThat(a.replica.log().lastIndex() - c.replica.log().lastIndex()).isEqualTo(4);
        c.diskLags = false;
        group.run(200);
        assertThat(c.committed()).hasSize(5);
    }

    @Test
    void aDeadVoterIsReplacedOneStepAtATime() {
        c.stop();
        Host d = newcomer();
        List<Integer> sizes = new ArrayList<>();
        for (int step = 0; step < 3; step++) {
            group.run(1000);
            a.replica.leader().moveTo(1, List.of(a.id, b.id, d.id));
            a.replica.leader().moveTo(1, List.of(a.id, b.id, d.id));
            sizes.add(a.replica.log().membership().voters().size());
        }
        assertThat(sizes).containsExactly(3, 4, 3);

        group.run(100);
        b.stop();
        commit(a, 7);
        assertThat(d.committed()).containsExactly(7);

        c.restartProcess();
        group.run(3000);
        assertThat(c.removedBy.voters()).containsExactly(a.id, b.id, d.id);
    }

    @Test
    void aVoterIsRemovedOnlyOnceItsReplacementHasCaughtUp() {
        commit(a, 7);
        Host replacement = newcomer();
        List<Integer> target = List.of(a.id, b.id, replacement.id);
        Runnable move = () -> {
            for (int step = 0; step < 10; step++) {
                a.replica.leader().moveTo(1, target);
                group.run(1000);
            }
        };

        replacement.diskHangs = true;
        move.run();
        assertThat(a.replica.log().membership().voters()).containsExactlyInAnyOrder(a.id, b.id, c.id);

        replacement.diskHangs = false;
        move.run();
        assertThat(a.replica.log().membership().voters()).hasSameElementsAs(target);
        assertThat(replacement.committed()).containsExactly(7);
    }

    @Test
    void aMoveEndsThoughANewPlanWantsNoneOfTheVotersWhileTheLeaderIsBeingReplaced() {
        List<Integer> first = List.of(b.id, c.id, newcomer().id);
        for (int step = 0; step < 2; step++) {
            group.run(1000);
            a.replica.leader().moveTo(1, first);
        }
        assertThat(a.replica.log().membership().swapping()).contains(a.id);

        List<Integer> second = List.of(newcomer().id, newcomer().id, newcomer().id);
        for (int step = 0; step < 20; step++) {
            group.leaders().forEach(host -> host.replica.leader().moveTo(2, second));
            group.run(1000);
        }

        assertThat(group.leaders().getFirst().replica.log().membership().voters())
                .hasSameElementsAs(second);
    }

    @Test
    void aDeposedLeaderCannotVouchForAWipedVoterThatItTakesForALearner() {
        Host d = newcomer();
        moveTo(a, a, b, d);
        Runnable resumeA = a.pause();
        group.run(2000);
        moveTo(b, b, c, d);
        moveTo(b, b, c, d);
        assertThat(b.replica.log().membership().voters()).containsExactly(b.id, c.id, d.id);
        group.isolate(c.id);
        commit(b, 7);
        assertThat(b.committed()).containsExactly(7);

        b.stop();
        d.wipe();
        d.start();
        resumeA.run();
        group.run(200);
        moveTo(a, a, b, d);
        a.stop();
        group.cuts.clear();
        group.run(5000);
        assertThat(group.leaders()).isEmpty();

        b.restartProcess();
        group.run(3000);
        assertThat(List.of(b, c, d))
                .allSatisfy(host -> assertThat(host.committed()).containsExactly(7));
    }

    @Test
    void aWipedVoterStaysLostWhenItGetsASnapshotFromBeforeItsPromotion() {
        Host d = newcomer();
        moveTo(a, a, b, d);
        Runnable installEarlySnapshot = d.snapshotOf(a);
        moveTo(a, a, b, d);
        moveTo(a, a, b, d);
        assertThat(a.replica.log().membership().voters()).containsExactly(a.id, b.id, d.id);
        c.stop();

        for (Host wiped : List.of(b, d)) {
            wiped.wipe();
            wiped.start();
        }
        installEarlySnapshot.run();
        group.run(5000);
        assertThat(group.leaders()).isEmpty();
        assertThat(b.replica.waitingFor()).containsExactly(d.id);
    }

    @Test
    void twoOfFourVotersCannotRefillTheTwoThatMayHaveRemovedOneOfThem() {
        Host d = newcomer();
        moveTo(a, a, b, d);
        moveTo(a, a, b, d);
        assertThat(d.replica.log().membership().voters()).hasSize(4);
        a.replica.leader().moveTo(1, List.of(a.id, b.id, d.id));
        group.isolate(c.id);
        group.isolate(d.id);
        commit(a, 7);
        assertThat(a.committed()).containsExactly(7);

        for (Host wiped : List.of(a, b)) {
            wiped.wipe();
            wiped.start();
        }
        group.cuts.clear();
        group.run(5000);
        assertThat(group.leaders()).isEmpty();
    }

    @Test
    void oneOfTwoVotersNeitherCommitsNorElectsWithANewcomerWhosePromotionTheOtherLacks() {
        FakeGroup growing = new FakeGroup(2);
        Host first = growing.leaders().getFirst();
        Host second = growing.host(1 - first.id);
        Host third = growing.add();
        third.wipe();
        third.start();
        first.replica.leader().moveTo(1, List.of(0, 1, 2));
        first.propose(6);
        growing.run(500);
        growing.isolate(second.id);
        first.replica.leader().moveTo(1, List.of(0, 1, 2));
        first.propose(7);
        growing.run(5000);
        assertThat(third.replica.log().membership().voters()).hasSize(3);
        assertThat(first.committed()).containsExactly(6);
        assertThat(growing.leaders()).isEmpty();
        assertThat(growing.hosts).allMatch(host -> host.replica.log().last().term() == second.replica.term());

        third.stop();
        first.wipe();
        first.start();
        growing.cuts.clear();
        growing.run(5000);
        assertThat(growing.leaders()).isEmpty();

        second.excused = Set.of(first.id);
        growing.run(5000);
        growing.leaders().getFirst().propose(8);
        third.restartProcess();
        growing.run(1000);
        assertThat(growing.hosts)
                .allSatisfy(host -> assertThat(host.committed()).containsExactly(6, 8));
    }

    /** Seed 118845. Beside a dead voter it cannot recover as a learner, so only its admission says that it has lost nothing. */
    @Test
    void aNewcomerIsNotLostWhenItIsPromotedBesideADeadVoter() {
        FakeGroup moving = new FakeGroup(3);
        Host first = moving.host(0);
        moving.host(2).stop();
        Host newcomer = moving.add();
        newcomer.wipe();
        newcomer.start();
        List<Integer> target = List.of(first.id, moving.host(1).id, newcomer.id);
        first.replica.leader().moveTo(1, target);
        moving.run(500);
        newcomer.stop();
        first.replica.leader().moveTo(1, target);
        assertThat(first.replica.log().membership().voters()).contains(newcomer.id);

        newcomer.restartProcess();
        assertThat(newcomer.replica.isRecovering()).isTrue();
        assertThat(newcomer.replica.hardState().lost()).isFalse();
    }

    @Test
    void aNewcomerThatMissesItsPromotionDoesNotCountAsASecondLostDisk() {
        FakeGroup growing = new FakeGroup(2);
        Host first = growing.host(0);
        Host second = growing.host(1);
        Host third = growing.add();
        third.wipe();
        third.start();
        first.replica.leader().moveTo(1, List.of(first.id, second.id, third.id));
        first.propose(7);
        growing.run(500);
        third.stop();
        first.replica.leader().moveTo(1, List.of(first.id, second.id, third.id));
        growing.run(100);
        assertThat(second.replica.log().membership().voters()).contains(third.id);

        second.wipe();
        second.start();
        third.restartProcess();
        growing.run(5000);
        growing.leaders().forEach(leader -> leader.propose(8));
        growing.run(300);
        assertThat(growing.hosts)
                .allSatisfy(host -> assertThat(host.committed()).containsExactly(7, 8));
    }

    @Test
    void aLoneVoterNeverLeadsOneTermTwice() {
        FakeGroup growing = new FakeGroup(1);
        Host voter = growing.host(0);
        Host learner = growing.add();
        learner.wipe();
        learner.start();
        voter.replica.leader().moveTo(1, List.of(voter.id, learner.id));
        growing.run(1500);

        FakeGroup.Disk synced = voter.copyDisk();
        voter.diskLags = true;
        voter.restartProcess();
        growing.run(20);
        growing.leaders().forEach(leader -> leader.propose(7));
        growing.run(20);
        voter.putBack(synced);
        voter.diskLags = false;
        voter.restartProcess();
        growing.run(30);
        voter.propose(8);
        growing.run(300);

        assertThat(growing.hosts)
                .allSatisfy(host -> assertThat(host.committed()).containsExactly(8));
    }

    private void silence(Host host, long millis) {
        Runnable resume = host.pause();
        group.run(millis);
        resume.run();
    }

    private Host newcomer() {
        Host host = group.add();
        host.wipe();
        host.start();
        return host;
    }

    private void moveTo(Host leader, Host... voters) {
        leader.replica.leader().moveTo(1, Stream.of(voters).map(host -> host.id).toList());
        group.run(300);
    }

    private void commitOnAAndBAloneThen(Runnable spoilB) {
        c.stop();
        commit(a, 7);
        a.stop();
        spoilB.run();
        b.start();
        c.start();
        group.run(5000);
        assertThat(group.leaders()).isEmpty();
        assertThat(b.replica.waitingFor()).containsExactly(a.id);

        a.start();
        group.run(2000);
    }

    private void commit(Host leader, int value) {
        leader.propose(value);
        group.run(300);
    }
}
