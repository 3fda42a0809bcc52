package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A founds the cluster alone, so an early copy of its folder knows nobody whom it could ask. */
class SoleFounderStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(1).groups(1, 3);
    }

    @Test
    void aClusterOfOneThatStaysAloneComesBackFromAPowerLossByItself() {
        add(3);
        a.cutPower();
        a.start();
        a.running().node().stayAlone();

        assertReturns(send(GET), 3);
    }

    @Test
    void anyOtherWaitsForTheOperatorAfterAPowerLossButNotAfterACrash() {
        add(3);
        restart(a);
        assertReturns(send(GET), 3);

        a.cutPower();
        a.start();
        Answer read = send(GET);
        assertNoAnswerFor(MINUTE, read);
        assertThat(cluster.health().stuckGroups().getFirst().advice()).contains("muster trust-disk");

        assertThat(cluster.operator().trustDisk(a)).isTrue();
        assertReturns(read, 3);
    }

    /** Seed 210005159. It knows no peer, and no peer knows its address, so the operator gives it {@code --join}. */
    @Test
    void anEarlyCopyAtANewAddressIsRefilled() {
        MemoryDisk.Copy early = copyAndGrow();
        a.cutPower();
        a.drive().disk().restore(early);
        cluster.readdress(a, "moved:7400");
        a.start();

        within(20 * SECOND, () -> a.running().node().map().members().size() > 1);
        untilHealthy();
        assertReturns(clientOnlyOf(a).call(ADD), 11);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlyCopyServesNothingEvenIfNoPeerEverReachesIt(boolean ofTheWholeDisk) {
        MemoryDisk.Copy early = copyAndGrow();
        Cut alone = network.drop(around(a));
        a.cutPower();
        if (ofTheWholeDisk) {
            a.drive().disk().restoreSnapshot(early);
        } else {
            a.drive().disk().restore(early);
        }
        a.start();

        Answer add = clientOnlyOf(a).call(ADD);
        assertNoAnswerFor(MINUTE, add);

        alone.heal();
        assertReturns(add, 11);
        untilHealthy();
    }

    @Test
    void aSnapshotOfItsDiskIsFoundOutByThePeersThatDialIt() {
        MemoryDisk.Copy early = copyAndGrow();
        a.cutPower();
        world.runFor(3 * SECOND);
        a.drive().disk().restoreSnapshot(early);
        a.start();

        assertReturns(clientOnlyOf(a).call(ADD), 11);
        untilHealthy();
    }

    @Test
    void soIsACopyFromBeforeFoldersHadEpochs() {
        MemoryDisk.Copy early = copyAndGrow();
        a.cutPower();
        a.drive().disk().restore(early);
        a.upgrade();
        a.start();

        assertReturns(clientOnlyOf(a).call(ADD), 11);
    }

    @Test
    void suchASnapshotIsFoundOutLongAfterTheFounderHasLeft() {
        MemoryDisk.Copy early = copyAndGrow();
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        cluster.operator().drain(a);
        within(2 * MINUTE, () -> !a.isMember());
        a.cutPower();
        world.runFor(MINUTE);
        a.drive().disk().restoreSnapshot(early);
        a.comeOutOfRetirement();

        assertReturns(clientOf(a).call(ADD), 11);
        within(MINUTE, () -> !a.isMember());
    }

    @Test
    void aClusterThatStaysAloneAndIsMovedServesOnTheOperatorsWordAndThenNeedsItNoMore() {
        add(3);
        a.abandon();
        Machine moved = cluster.copyToNewMachine(a);
        moved.start();
        moved.running().node().stayAlone();
        Answer read = send(GET);
        assertNoAnswerFor(5 * SECOND, read);
        assertThat(cluster.health().stuckGroups().getFirst().advice()).contains("muster trust-disk");

        assertThat(cluster.operator().trustDisk(moved)).isTrue();
        assertReturns(read, 3);

        world.runFor(SECOND);
        moved.cutPower();
        moved.start();
        moved.running().node().stayAlone();
        assertReturns(send(GET), 3);
    }

    @Test
    void aClientThatConnectedWhileTheFounderWasAloneFollowsTheClusterWhenThatIsDrained() {
        SimulatedClient early = keepAdding(100 * MILLISECOND);
        world.runFor(SECOND);
        IntStream.range(0, 3).forEach(_ -> cluster.operator().join());
        within(MINUTE, cluster.operator()::isIdle);
        cluster.operator().drain(a);
        within(2 * MINUTE, () -> !a.isMember());

        assertThat(resultOf(early.call(GET)).isOk()).isTrue();
    }

    private MemoryDisk.Copy copyAndGrow() {
        add(1);
        MemoryDisk.Copy early = a.drive().disk().copy();
        List<Machine> joiners =
                Stream.generate(cluster.operator()::join).limit(2).toList();
        within(MINUTE, () -> joiners.stream().allMatch(Machine::isMember));
        untilHealthy();
        add(9);
        return early;
    }
}
