package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.ByteReader;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.fault.Recreation;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Folders that are moved, copied, put back or prepared again. Each copy is on a machine of its own, with its own marks. */
class IdentityStoriesTest extends Story {
    @Override
    Setup setup() {
        return super.setup().foundersMeet();
    }

    @Test
    void aFolderLeftBehindIsRefusedDespiteItsMarkAndTheTrueOneStillWorks() {
        Machine moved = move(b);
        c.crash();
        add(5);
        a.crash();
        moved.crash();
        b.comeOutOfRetirement();
        c.start();
        Answer read = send(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(replicaOn(b).lost()).isTrue();
        assertThat(cluster.operator().trustDisk(b)).isFalse();

        b.abandon();
        moved.start();
        world.runFor(2 * SECOND);
        assertThat(List.of(moved, c)).allMatch(cluster.operator()::trustDisk); // All three have been stopped.
        assertReturns(read, 5);
    }

    @Test
    void twoFoldersLeftBehindTogetherServeNothingWhileTheThirdNodeCanBeReached() {
        List<Machine> moved = moveTwoTogether();
        add(3);

        Stream.of(a, b).forEach(Machine::comeOutOfRetirement);
        Answer read = clientOnlyOf(a).call(GET);
        within(10 * SECOND, () -> !a.isMember() && !b.isMember());
        assertReturns(read, 3);
        assertThat(moved).allMatch(Machine::isMember);
    }

    @Test
    void twoFoldersLeftBehindTogetherServeNothingWhileTheThirdNodeIsDown() {
        List<Machine> moved = moveTwoTogether();
        add(3);
        moved.forEach(Machine::abandon);
        c.crash();

        Stream.of(a, b).forEach(Machine::comeOutOfRetirement);
        assertNoAnswerFor(20 * SECOND, clientOnlyOf(a).call(GET));

        Stream.of(a, b).forEach(Machine::abandon);
        moved.forEach(Machine::comeOutOfRetirement);
        c.start();
        assertReturns(clientOf(c).call(GET), 3);
    }

    @Test
    void twoOldCopiesServeNothingBesideANodeWhoseProcessHasBeenDownSinceTheyWereMade() {
        c.crash();
        add(1);
        MemoryDisk.Copy oldA = a.drive().disk().copy();
        MemoryDisk.Copy oldB = b.drive().disk().copy();
        add(4);
        Stream.of(a, b).forEach(Machine::cutPower);
        a.drive().disk().restore(oldA);
        b.drive().disk().restore(oldB);

        cluster.members().forEach(Machine::start);

        assertNoAnswerFor(20 * SECOND, send(GET));
    }

    @Test
    void restartsBesideADeadNodeNeedNoOperatorWhileOneProcessRuns() {
        a.cutPower();
        for (int added = 1; added <= 4; added++) {
            restart(added % 2 == 0 ? b : c);
            assertReturns(send(ADD), added);
        }
    }

    /** They see what two folders that were left behind see. */
    @Test
    void afterAllThreeHaveStoppedTheFirstTwoBackAreToldToRunTrustDisk() {
        add(5);
        Answer read = stopInTurnAndStartTheFirstTwo();

        assertNoAnswerFor(5 * SECOND, read);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allSatisfy(stuck -> assertThat(stuck.advice())
                        .contains("muster trust-disk " + a.address(), "muster trust-disk " + b.address()));
        Stream.of(a, b).forEach(cluster.operator()::trustDisk);
        assertReturns(read, 5);
    }

    @Test
    void afterAllThreeHaveStoppedTheFirstTwoBackWaitForTheThird() {
        add(5);
        Answer read = stopInTurnAndStartTheFirstTwo();
        assertNoAnswerFor(10 * SECOND, read);

        c.start();
        assertReturns(read, 5);
    }

    @Test
    void aFolderThatAPartnerHasRefusedDoesNotCountOnADeadPartnersWord() {
        c.crash();
        aIsRefusedAfterASleepAndMeetsC();
    }

    @Test
    void aTrustedPartnersRefusalEndsAllTrustThoughItSawNoSuccessorServe() {
        c.crash();
        Runnable wake = a.pause();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        assertNoAnswerFor(5 * SECOND, clientOnlyOf(b).call(GET));
        copy.abandon();
        world.runFor(2 * SECOND);

        wake.run();

        within(10 * SECOND, () -> replicaOn(a).recovering() && replicaOn(a).lost());
    }

    @Test
    void aFolderThatAPartnerHasRefusedDoesNotCountByItsOldTicket() {
        c.crash();
        stopCleanly(a);
        a.start();
        aIsRefusedAfterASleepAndMeetsC();
    }

    @Test
    void aFolderThatAPartnerHasRefusedDoesNotCountBesideOneThatSlept() {
        Runnable wakeC = c.pause();
        Cut asleep = network.drop(around(c));
        aIsRefusedAfterASleep();

        asleep.heal();
        wakeC.run();

        assertNoAnswerFor(20 * SECOND, clientOnlyOf(c).call(GET));
    }

    @Test
    void aVoterThatJoinedWhileANodeWasDownStillRefusesThatNodesOldFolder() {
        Machine moved = move(b);
        cluster.operator().join();
        Machine newcomer = cluster.machines().getLast();
        network.drop(between(newcomer, moved));
        within(MINUTE, cluster.operator()::isIdle);
        cluster.operator().drain(c);
        within(
                MINUTE,
                () -> newcomer.replica(GROUP)
                        .filter(replica -> replica.voters().contains(newcomer.id()))
                        .isPresent());
        world.runFor(SECOND);

        network.drop(around(b, newcomer));
        b.comeOutOfRetirement();
        world.runFor(5 * SECOND);
        assertThat(replicaOn(b).lost()).isTrue();
    }

    @Test
    void aMovedFolderDoesNotCountUntilEveryWitnessHasItsEpochOnDisk() {
        c.drive().stall(MINUTE);
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        moved.start();
        world.runFor(5 * SECOND);
        assertThat(replicaOn(moved).waitingFor()).containsExactly(c.id());
        c.drive().endStall();
        untilHealthy();
    }

    @Test
    void writesThatAPowerLossTookBeforeTheirSyncDoNotMakeAFolderOld() {
        b.drive().stall(MINUTE);
        add(50);
        world.runFor(SECOND);
        b.cutPower();
        b.drive().endStall();
        b.start();
        assertThat(world.runUntil(() -> replicaOn(b).lost(), 3 * SECOND)).isFalse();
        assertThat(replicaOn(b).recovering()).isFalse();
    }

    @Test
    void aCopyOfARunningNodeStopsAndDisturbsNobody() {
        keepAdding(10 * MILLISECOND);
        world.runFor(SECOND);
        long term = replicaOn(a).term();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        within(5 * SECOND, () -> !copy.isMember());
        assertThat(replicaOn(a).primary()).isEqualTo(a.id());
        assertThat(replicaOn(a).term()).isEqualTo(term);
        assertThat(cluster.newestMap().addressOf(a.id())).isEqualTo(a.address());
    }

    @Test
    void aProcessThatSleptWhileACopyTookItsPlaceAnswersNothingAndStops() {
        SimulatedClient itsClient = clientOnlyOf(a);
        assertReturns(itsClient.call(ADD), 1);
        Runnable resume = a.pause();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        within(
                MINUTE,
                () -> copy.replica(GROUP)
                        .filter(replica -> !replica.recovering())
                        .isPresent());
        Cut sides = network.drop(around(a, c));
        assertReturns(clientOf(b).call(ADD), 2);

        resume.run();
        Answer add = itsClient.call(ADD);
        assertNoAnswerFor(SECOND, add);
        itsClient.kill();
        sides.heal();
        within(10 * SECOND, () -> !a.isMember());
        untilHealthy();
    }

    @Test
    void ofTwoCopiesThatEachReachOnePeerFirstOneRemains() {
        add(1);
        c.crash();
        Machine copy = cluster.copyToNewMachine(c);
        Cut sides = network.drop(between(a, copy).or(between(b, c)));
        Stream.of(c, copy).forEach(Machine::start);
        world.runFor(3 * SECOND);
        sides.heal();
        world.runFor(15 * SECOND);
        assertThat(List.of(c, copy)).filteredOn(Machine::isMember).hasSize(1);
        untilHealthy();
    }

    @Test
    void aRebootedPeerThatKnowsOnlyTheOtherCopyCatchesUp() {
        rebootThePeerOfACopyThatHasGone(0).heal();
        untilHealthy();
    }

    @Test
    void aRebootedPeerThatKnowsALaterRunOfTheOtherCopyCatchesUp() {
        rebootThePeerOfACopyThatHasGone(1).heal();
        untilHealthy();
    }

    @Test
    void aRebootedPeerThatKnowsOnlyTheOtherCopyCanBeVouchedFor() {
        Cut sides = rebootThePeerOfACopyThatHasGone(1);
        assertReturns(send(GET), 1);
        c.crash();
        sides.heal();
        world.runFor(2 * SECOND);
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        c.start();
        untilHealthy();
        assertReturns(send(GET), 1);
    }

    /** The sleeper is still trusted in its own eyes, and C's mark would let the two of them serve. */
    @Test
    void aRestartedPeerRefusesASleeperWhoseCopyItNeverSawServe() {
        SimulatedClient itsClient = clientOnlyOf(a);
        assertReturns(itsClient.call(ADD), 1);
        Cut apart = network.drop(between(b, c));
        Runnable resume = a.pause();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        world.runUntil(() -> copy.replicas().stream().anyMatch(replica -> !replica.recovering()), MINUTE);
        Stream.of(b, c).forEach(voter -> voter.drive().stall(MINUTE)); // So that no group elects a primary yet.
        assertThat(world.runUntil(
                        () -> copy.replica(GROUP)
                                .filter(replica -> !replica.recovering())
                                .isPresent(),
                        MINUTE))
                .isTrue();
        c.crash();
        Stream.of(b, c).forEach(voter -> voter.drive().endStall());
        assertReturns(clientOnlyOf(b).call(ADD), 2);

        Stream.of(b, copy).forEach(Machine::crash);
        apart.heal();
        resume.run();
        c.start();
        assertNoAnswerFor(20 * SECOND, itsClient.call(GET));
    }

    private Cut rebootThePeerOfACopyThatHasGone(int restartsOfCopy) {
        add(1);
        c.crash();
        Machine copy = cluster.copyToNewMachine(c);
        Cut sides = network.drop(between(a, copy).or(between(b, c)));
        Stream.of(c, copy).forEach(Machine::start);
        world.runFor(3 * SECOND);
        for (int i = 0; i < restartsOfCopy; i++) {
            restart(copy);
            world.runFor(3 * SECOND);
        }
        copy.abandon();
        b.cutPower();
        b.start();
        return sides;
    }

    @Test
    void aWipedDiskAndACopyThatNothingGivesAwayServeNothing() {
        c.crash();
        MemoryDisk.Copy old = b.drive().disk().copy();
        add(5);
        wipe(a);
        b.cutPower();
        b.drive().disk().restore(old);
        cluster.members().forEach(Machine::start);
        assertNoAnswerFor(20 * SECOND, send(GET));
    }

    @Test
    void twoOldCopiesServeNothingIfTheThirdNodeSawEitherGetFurther() {
        Cut unseen = network.drop(between(b, c));
        world.runFor(SECOND);
        MemoryDisk.Copy oldA = a.drive().disk().copy();
        MemoryDisk.Copy oldB = b.drive().disk().copy();
        add(1);
        world.runFor(2 * SECOND);
        c.crash();
        unseen.heal();
        add(5);
        Stream.of(a, b).forEach(Machine::cutPower);
        a.drive().disk().restore(oldA);
        b.drive().disk().restore(oldB);
        Stream.of(a, b).forEach(Machine::start);
        world.runFor(2 * SECOND); // They testify to each other before C can object.
        c.start();
        assertNoAnswerFor(20 * SECOND, send(GET));
        assertThat(replicaOn(a).lost()).isTrue();
    }

    @Test
    void retiredFoundersDoNotServeBesideTheCluster() {
        add(1);
        List<MemoryDisk.Copy> copies =
                Stream.of(a, b).map(machine -> machine.drive().disk().copy()).toList();
        var firstMap = cluster.newestMap();
        List<Machine> newcomers = replaceEveryNode();
        untilFoundersHaveLeft();
        add(1);

        network.drop(around(a, b, c));
        Stream.of(a, b, c).forEach(Machine::cutPower);
        a.drive().disk().restore(copies.getFirst());
        b.drive().disk().restore(copies.getLast());
        c.wipeAndJoinBy(firstMap);
        Stream.of(a, b, c).forEach(Machine::comeOutOfRetirement);
        assertNoAnswerFor(20 * SECOND, clientOnlyOf(a).call(GET));
        assertThat(List.of(a, b, c)).allMatch(machine -> machine.running() != null);
        assertReturns(clientOnlyOf(newcomers.getFirst()).call(GET), 2);
    }

    @Test
    void trustDiskLetsARebootedNodeServeBesideADeadOne() {
        add(3);
        a.cutPower();
        b.cutPower();
        b.start();
        Answer read = send(GET);
        assertNoAnswerFor(5 * SECOND, read);
        assertThat(cluster.health().stuckGroups().getFirst().advice()).contains("muster trust-disk " + b.address());
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        assertReturns(read, 3);
    }

    @Test
    void trustDiskDoesNotHelpACopyThatARunningPeerCanGiveAway() {
        MemoryDisk.Copy old = b.drive().disk().copy();
        add(3);
        c.cutPower();
        b.cutPower();
        b.drive().disk().restore(old);
        b.start();
        RunningNode node = b.running();
        node.execute(() -> node.node().trustDisk(Set.of(c.id()))); // The command cannot tell until the two have met.
        assertNoAnswerFor(10 * SECOND, send(GET));
        assertThat(cluster.health().whyNotTrustDisk(b.id())).contains("lacks writes");
    }

    @Test
    void aVoterThatWasDownStillRefusesAnOldCopyThatHasBeenTrustedSince() {
        MemoryDisk.Copy old = b.drive().disk().copy();
        Cut unseen = network.drop(around(c));
        add(3);
        world.runFor(2 * SECOND);
        Stream.of(a, b).forEach(Machine::crash);
        b.drive().disk().restoreSnapshot(old);
        b.drive().disk().clearMark();
        unseen.heal();
        cluster.forgetReplicas();
        b.start();
        world.runFor(5 * SECOND);
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        within(10 * SECOND, () -> b.replicas().stream().noneMatch(ReplicaReport::recovering));
        c.crash();

        a.start();

        within(10 * SECOND, () -> a.running() != null);
        assertNoAnswerFor(10 * SECOND, clientOnlyOf(a).call(GET));
    }

    @Test
    void aTicketLetsACleanlyStoppedNodeComeBackWithoutItsMarkBesideADeadOne() {
        a.cutPower();
        for (int added = 1; added <= 4; added++) {
            Machine pod = added % 2 == 0 ? b : c;
            stopCleanly(pod);
            pod.drive().disk().clearMark();
            pod.start();
            assertReturns(send(ADD), added);
        }
    }

    @Test
    void aTicketOutlastsARunThatNeverReachedItsHolder() {
        a.cutPower();
        add(1);
        stopCleanly(b);
        Cut cut = network.drop(around(b));
        b.start();
        world.runFor(4 * SECOND);
        b.crash();
        cut.heal();
        b.start();
        assertReturns(send(ADD), 2);
    }

    @Test
    void aTicketIsAlsoLeftWithAPeerThatIsSlowToAnswer() {
        a.cutPower();
        add(1);
        Runnable thaw = c.pause();
        b.stopGracefully();
        world.runFor(3 * SECOND / 2);
        thaw.run();
        stopCleanly(b);
        b.drive().disk().clearMark();
        b.start();
        assertReturns(send(ADD), 2);
    }

    @Test
    void aTicketServesOneCopyAndTheMarkNoOther() {
        a.crash();
        stopCleanly(b);
        Machine copy = cluster.copyToNewMachine(b);
        network.drop(around(copy, c));
        copy.start();
        assertReturns(clientOnlyOf(c).call(ADD), 1);

        a.start();
        b.start();
        assertNoAnswerFor(10 * SECOND, clientOnlyOf(a).call(GET));
    }

    @Test
    void foundersThatArePreparedAgainJoinAsBlankNodesAndNeverAsEmptyVoters() {
        c.crash();
        add(3);
        for (Machine founder : List.of(a, b)) {
            founder.crash();
            founder.wipeAndInit();
        }
        cluster.members().forEach(Machine::start);
        assertNoAnswerFor(10 * SECOND, send(GET));
    }

    @Test
    void oneFounderThatIsPreparedAgainIsRefilled() {
        add(3);
        a.crash();
        a.wipeAndInit();
        a.start();
        untilHealthy();
        assertThat(replicaOn(a).objects()).isEqualTo(1);
    }

    /** Its peers would refuse the empty replicas at once, so it is kept from them. */
    @Test
    void aFounderThatComesTooLateMakesNoEmptyReplicas() {
        add(3);
        a.crash();
        network.drop(SimulatedNetwork.around(a));
        a.wipeAndInit();
        a.start();
        within(10 * SECOND, () -> a.running() != null);
        world.runFor(SECOND);

        assertThat(a.clusterId()).isEqualTo(b.clusterId());
        assertThat(a.running().node().replicas()).noneMatch(GroupReplica::hasState);
    }

    /** As if another process had B's address, and the primary had accepted that one. */
    @Test
    void entriesThatWereMeantForAnotherProcessOfTheNodeAreNotTaken() {
        add(1);
        world.runFor(SECOND);
        long applied = replicaOn(b).appliedIndex();
        List<byte[]> packets = new ArrayList<>();
        network.drop(packet -> packet.from().equals(a) && packet.to().equals(b) && packets.add(packet.bytes()));
        add(2);

        for (byte[] packet : packets) {
            ByteReader header = new ByteReader(packet);
            header.varint(); // The sender's time.
            header.u8(); // It is in no upgrade.
            header.i64(); // Its epoch, which the receiver's follows.
            byte[] misdirected = packet.clone();
            misdirected[header.position()] ^= 1;
            deliverToB(misdirected);
        }
        world.runFor(SECOND / 10);
        assertThat(replicaOn(b).appliedIndex()).isEqualTo(applied);

        packets.forEach(this::deliverToB);
        world.runFor(SECOND / 10);
        assertThat(replicaOn(b).appliedIndex()).isGreaterThan(applied);
    }

    private void deliverToB(byte[] packet) {
        b.running().execute(() -> b.running().node().receive(a.id(), a.address(), packet));
    }

    @Test
    void aClusterThatIsCreatedAgainRefusesTheOldOnesClientsAndTokens() {
        String before = a.clusterId();
        new Recreation(cluster).play();
        assertThat(a.clusterId())
                .startsWith("simulated:")
                .isEqualTo(c.clusterId())
                .isNotEqualTo(before);
    }

    @Test
    void nodesThatAllComeBackAtOtherAddressesFindEachOther() {
        add(3);
        for (List<String> addresses : List.of(List.of("x:1", "y:1", "z:1"), List.of("y:1", "z:1", "x:1"))) {
            for (Machine machine : cluster.members()) {
                machine.cutPower();
                cluster.readdress(machine, addresses.get(machine.id()));
            }
            cluster.members().forEach(Machine::start);
            assertReturns(send(GET), 3);
            within(MINUTE, () -> cluster.newestMap().servingAddresses().equals(addresses));
        }
    }

    private Answer stopInTurnAndStartTheFirstTwo() {
        Stream.of(a, b, c).forEach(this::stopCleanly);
        Stream.of(a, b).forEach(Machine::start);
        return send(GET);
    }

    private void aIsRefusedAfterASleepAndMeetsC() {
        aIsRefusedAfterASleep();
        c.start();
        assertNoAnswerFor(20 * SECOND, clientOnlyOf(c).call(GET));
    }

    /** With C away, a copy of the sleeping A serves beside B and dies. A wakes, B refuses it, and B dies too. */
    private void aIsRefusedAfterASleep() {
        assertReturns(clientOnlyOf(b).call(ADD), 1);
        Runnable wake = a.pause();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        RunningNode vouchedFor = copy.running();
        vouchedFor.execute(() -> vouchedFor.node().trustDisk(Set.of(c.id())));
        assertReturns(clientOnlyOf(b).call(ADD), 2);
        copy.abandon();
        world.runFor(2 * SECOND);
        wake.run();
        within(10 * SECOND, () -> replicaOn(a).lost());
        b.crash();
    }

    private Machine move(Machine old) {
        old.abandon();
        Machine moved = cluster.copyToNewMachine(old);
        moved.start();
        untilHealthy();
        return moved;
    }

    private List<Machine> moveTwoTogether() {
        Stream.of(a, b).forEach(Machine::abandon);
        List<Machine> moved = Stream.of(a, b).map(cluster::copyToNewMachine).toList();
        moved.forEach(Machine::start);
        world.runFor(3 * SECOND);
        assertThat(moved).allMatch(cluster.operator()::trustDisk);
        return moved;
    }

    private void stopCleanly(Machine machine) {
        machine.stopGracefully();
        within(10 * SECOND, () -> machine.running() == null);
    }
}
