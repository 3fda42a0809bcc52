package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fourth node, which shares no group with the others, has accepted a folder that was left behind. */
class BystanderStoriesTest extends Story {
    private final Machine bystander = cluster.machineOf(3);
    private Cut strangers;

    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3);
    }

    @Test
    void theTrueFolderKeepsServingBesideADeadNodeAndIsAcceptedOnceThatIsBack() {
        Machine moved = letTheBystanderMeetOnlyTheOldFolder();

        c.crash();
        strangers.heal();
        assertThat(world.runUntil(() -> replicaOn(moved).lost(), 10 * SECOND)).isFalse();
        assertReturns(send(ADD), 1);

        c.start();
        assertThat(world.runUntil(() -> replicaOn(moved).lost(), 10 * SECOND)).isFalse();
        a.crash();
        assertReturns(clientOnlyOf(bystander).call(GET), 1);
    }

    /** Seed 50061496. */
    @Test
    void aLateRefusalForAStraysSakeDoesNotMakeOneOldDiskTwo() {
        Machine moved = letTheBystanderMeetOnlyTheOldFolder();

        rebootBesideAnOldDiskAndMeetTheBystander(moved);
    }

    /** Seeds 110000171 and 110006978. With C dead, the true folder is never upheld by all its partners. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBystanderThatMetAStrayCanTakeADeadNodesPlace(boolean bystanderRestarts) {
        add(3);
        Machine moved = moveOutOfTheBystandersReach();
        c.crash();
        letTheBystanderMeetTheOldFolder();
        if (bystanderRestarts) {
            restart(bystander);
        }
        strangers.heal();
        cluster.operator().drain(c);

        within(MINUTE, () -> replicaOn(moved).lost() || !replicaOn(a).voters().contains(c.id()));
        world.runFor(5 * SECOND);

        assertThat(replicaOn(moved).lost()).isFalse();
        assertReturns(clientOnlyOf(bystander).call(GET), 3);
    }

    /** Seed 113004816. A bystander that knows nothing of B, as a newcomer does, meets it on an empty folder. */
    @Test
    void soCanOneThatMetAStrayWhichHeldNothing() {
        add(3);
        world.runFor(3 * SECOND); // A folder that no peer has met can be replaced without starting over.
        strangers = network.drop(between(bystander, b));
        wipe(bystander);
        bystander.start();
        within(MINUTE, () -> cluster.newestMap().member(bystander.id()).firstEpoch() > 0);
        c.crash();
        b.crash();
        MemoryDisk.Copy current = b.drive().disk().copy();
        wipe(b);
        strangers.heal();
        b.start();
        assertNoAnswerFor(5 * SECOND, clientOnlyOf(bystander).call(GET));
        b.crash();
        b.drive().disk().restore(current);
        b.start();
        cluster.operator().drain(c);

        world.runFor(5 * SECOND);
        within(MINUTE, () -> replicaOn(b).lost() || !replicaOn(a).voters().contains(c.id()));

        assertThat(replicaOn(b).lost()).isFalse();
        assertReturns(clientOnlyOf(bystander).call(GET), 3);
    }

    /** Seed 61058693. */
    @Test
    void norDoesOneForTheSakeOfALaterSelfThatOnlyTheBystanderMet() {
        b.cutPower();
        MemoryDisk.Copy earlier = b.drive().disk().copy();
        Cut alone = network.drop(around(b, bystander));
        b.start();
        world.runFor(3 * SECOND);
        b.cutPower();
        b.drive().disk().restore(earlier);
        alone.heal();
        strangers = network.drop(between(bystander, b));
        b.start();
        untilHealthy();

        rebootBesideAnOldDiskAndMeetTheBystander(b);
    }

    /** Seed 401022098. */
    @Test
    void norIfAnotherDiskIsLostAsSoonAsTheClusterIsHealthy() {
        goBackOverWritesThatOnlyTheBystanderSaw();

        rebootBesideAnEmptyDisk();
    }

    @Test
    void norIfItIsLostFiveSecondsLater() {
        goBackOverWritesThatOnlyTheBystanderSaw();
        world.runFor(5 * SECOND);

        rebootBesideAnEmptyDisk();
    }

    private void rebootBesideAnEmptyDisk() {
        wipe(c);
        b.cutPower();
        Stream.of(b, c).forEach(Machine::start);
        world.runFor(5 * SECOND);
        cluster.operator().trustDisk(b);

        untilHealthy();
        assertReturns(send(GET), 3);
    }

    /** Seed 401019285. */
    @Test
    void norIfANodeDiesJustThenAndTheBystanderTakesItsPlace() {
        goBackOverWritesThatOnlyTheBystanderSaw();

        replaceADeadNodeByTheBystander();
    }

    @Test
    void norIfItDiesFiveSecondsLater() {
        goBackOverWritesThatOnlyTheBystanderSaw();
        world.runFor(5 * SECOND);

        replaceADeadNodeByTheBystander();
    }

    @Test
    void norIfTheBystanderBecomesAVoterBeforeItHasMetTheFolderAgain() {
        goBackOverWritesThatOnlyTheBystanderSaw(() -> strangers = network.drop(between(bystander, b)));
        cluster.operator().drain(c);
        within(MINUTE, () -> !c.isMember());

        a.crash();
        strangers.heal();

        assertReturns(clientOnlyOf(bystander).call(ADD), 4);
    }

    private void replaceADeadNodeByTheBystander() {
        c.abandon();
        cluster.operator().drain(c);
        within(MINUTE, () -> replicaOn(b).lost() || !replicaOn(a).voters().contains(c.id()));
        world.runFor(5 * SECOND);

        assertReturns(send(ADD), 4);
    }

    @Test
    void aBystanderStillRefusesAFolderWhosePartnersHaveNotAcceptedItSince() {
        world.runFor(10 * SECOND);
        List<Machine> group = List.of(a, b, c);
        List<MemoryDisk.Copy> snapshots =
                group.stream().map(machine -> machine.drive().disk().copy()).toList();
        group.forEach(this::restart);
        assertReturns(clientOnlyOf(bystander).call(ADD), 1);

        group.forEach(Machine::cutPower);
        group.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        group.forEach(Machine::start);

        assertNoAnswerFor(20 * SECOND, clientOnlyOf(a).call(GET));
    }

    @Test
    void anOriginalThatWakesAndIsRefusedOnlyByTheBystanderServesNothing() {
        c.crash();
        add(1);
        Runnable wake = a.pause();
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        RunningNode vouchedFor = copy.running();
        vouchedFor.execute(() -> vouchedFor.node().trustDisk(Set.of(c.id())));
        assertReturns(clientOnlyOf(bystander).call(ADD), 2);
        assertReturns(clientOnlyOf(bystander).call(ADD), 3);
        world.runFor(3 * SECOND);
        copy.abandon();
        b.crash();
        cluster.forgetReplicas();
        wake.run();
        world.runFor(3 * SECOND);
        c.start();

        CompletableFuture<Long> read =
                clientOnlyOf(c).muster().counter(TAG + "trees").getAsync();
        world.runFor(10 * SECOND);

        assertThat(read.state() == Future.State.SUCCESS ? read.resultNow() : 3).isEqualTo(3);
    }

    private void goBackOverWritesThatOnlyTheBystanderSaw() {
        goBackOverWritesThatOnlyTheBystanderSaw(() -> {});
    }

    private void goBackOverWritesThatOnlyTheBystanderSaw(Runnable beforeTheStart) {
        add(3);
        MemoryDisk.Copy snapshot = b.drive().disk().copy();
        Cut unheard = network.drop(oneWay(b, a).or(oneWay(b, c)));
        call(ModelRequest.of("counter", TAG + "other", "add", 1));
        world.runFor(SECOND / 10);
        restart(bystander); // It then greets every node.
        world.runFor(SECOND / 2);
        b.cutPower();
        b.drive().disk().restoreSnapshot(snapshot);
        unheard.heal();
        beforeTheStart.run();
        b.start();
        untilHealthy();
        assertThat(cluster.newestMap().member(b.id()).firstEpoch()).isZero();
    }

    private Machine letTheBystanderMeetOnlyTheOldFolder() {
        Machine moved = moveOutOfTheBystandersReach();
        letTheBystanderMeetTheOldFolder();
        return moved;
    }

    private Machine moveOutOfTheBystandersReach() {
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        strangers = network.drop(between(bystander, moved));
        moved.start();
        untilHealthy();
        return moved;
    }

    private void letTheBystanderMeetTheOldFolder() {
        Cut alone = network.drop(around(b, bystander));
        b.comeOutOfRetirement();
        world.runFor(4 * SECOND);
        b.abandon();
        alone.heal();
    }

    /** One disk is old and one node has rebooted, which a truthful operator can mend. */
    private void rebootBesideAnOldDiskAndMeetTheBystander(Machine sound) {
        MemoryDisk.Copy old = c.drive().disk().copy();
        world.runFor(10 * SECOND);
        add(3);
        c.cutPower();
        c.drive().disk().restore(old);
        sound.cutPower();
        strangers.heal();
        Stream.of(sound, c).forEach(Machine::start);
        world.runFor(5 * SECOND);

        assertThat(cluster.operator().trustDisk(sound)).isTrue();
        untilHealthy();
        assertReturns(clientOnlyOf(bystander).call(GET), 3);
    }
}
