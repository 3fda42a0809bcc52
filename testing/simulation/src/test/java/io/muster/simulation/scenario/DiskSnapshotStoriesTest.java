package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of a group goes back in time in ways that the nodes can hardly see, above all on snapshots of whole disks. */
class DiskSnapshotStoriesTest extends Story {
    /** With segments that these few calls do not fill. */
    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aClientThatHasSeenTheLaterStateIsRefusedByAnyNode(int nextHome) {
        SimulatedClient witness = cluster.connect("witness", null);
        goBackOneCallOf(witness);
        cluster.members().stream()
                .filter(machine -> machine.id() != nextHome)
                .forEach(machine -> machine.hideFromClients(60 * SECOND));

        CompletableFuture<Long> read = witness.muster().counter(TAG + "trees").getAsync();
        within(30 * SECOND, read::isDone);

        assertThat(read.exceptionNow()).hasMessageContaining("gone back in time");
        assertThat(resultOf(witness.follow(witness.muster().counter("other").getAsync()))
                        .status())
                .isEqualTo(Status.NO_NAMESPACE);
    }

    @Test
    void soIsOneThatSawTheNodesSeveralRestartsLater() {
        add(1);
        List<Machine> all = cluster.members();
        List<MemoryDisk.Copy> snapshots =
                all.stream().map(machine -> machine.drive().disk().copy()).toList();
        SimulatedClient witness = cluster.connect("witness", null);
        for (int added = 2; added <= 4; added++) {
            all.forEach(this::restart);
            assertReturns(witness.call(ADD), added);
        }
        all.forEach(Machine::cutPower);
        all.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        cluster.forgetReplicas();
        all.forEach(Machine::start);

        CompletableFuture<Long> read = witness.muster().counter(TAG + "trees").getAsync();
        within(30 * SECOND, read::isDone);

        assertThat(read.exceptionNow()).hasMessageContaining("gone back in time");
    }

    @Test
    void soIsOneWhoseChainWasTurnedBackByTheFirstNodeToBoot() {
        add(1);
        List<Machine> all = cluster.members();
        List<MemoryDisk.Copy> snapshots =
                all.stream().map(machine -> machine.drive().disk().copy()).toList();
        Muster witness = cluster.connectAs("witness", null).muster();
        for (int i = 0; i < 3; i++) {
            within(30 * SECOND, witness.callAsync("counter", "claims", "add", 1)::isDone);
        }
        all.forEach(Machine::cutPower);
        all.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        cluster.forgetReplicas();
        a.start();
        CompletableFuture<Long> claimed = witness.chainAsync(next -> {
            var _ = next.counter("claims").getAsync();
            return next.counter("claims").addAndGetAsync(1);
        });
        world.runFor(6 * SECOND);
        b.start();
        c.start();
        within(30 * SECOND, claimed::isDone);

        assertThat(claimed.exceptionNow()).hasMessageContaining("gone back in time");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void soIsOneThatComesBackAfterOneOfTheTwoHasDied(int nextHome) {
        CompletableFuture<Long> read = readAfterOneOfTheTwoHasDied(nextHome, () -> {});

        assertThat(read).isCompletedExceptionally();
        assertThat(read.exceptionNow()).hasMessageContaining("gone back in time");
    }

    @Test
    void evenIfItsNextHomeHasRestartedSince() {
        CompletableFuture<Long> read = readAfterOneOfTheTwoHasDied(a.id(), () -> restart(a));

        assertThat(read.state()).isNotEqualTo(Future.State.SUCCESS);
        assertThat(read.exceptionNow()).hasMessageContaining("gone back in time");
    }

    private CompletableFuture<Long> readAfterOneOfTheTwoHasDied(int nextHome, Runnable meanwhile) {
        SimulatedClient witness = cluster.connect("witness", null);
        goBackOneCallOf(witness);
        cluster.members().forEach(machine -> machine.hideFromClients((machine.id() == nextHome ? 15 : 60) * SECOND));
        untilHealthy();
        world.runFor(3 * SECOND);
        b.crash();
        meanwhile.run();
        world.runFor(15 * SECOND);

        CompletableFuture<Long> read = witness.muster().counter(TAG + "trees").getAsync();
        world.runFor(20 * SECOND);
        return read;
    }

    /** Nothing tells the snapshots from a power cut. */
    @Test
    void aNewClientIsServedFromTheSnapshots() {
        goBackOneCallOf(cluster.connect("witness", null));

        assertThat(readOfANewClient()).isCompletedWithValue(1L);
    }

    @Test
    void copiesOfRunningNodesThatAreWrittenOverTheirFilesAfterACleanStopServeNothing() {
        writeCopiesOverTheFilesAfter(Machine::stopGracefully);

        assertThat(readOfANewClient()).isNotDone();
    }

    /** Every file keeps its creation time, as in a snapshot of the disk. */
    @Test
    void afterACrashTheyPassForTheFilesThemselves() {
        writeCopiesOverTheFilesAfter(Machine::crash);

        assertThat(readOfANewClient()).isCompletedWithValue(1L);
    }

    @Test
    void twoFoldersLeftBehindServeNothingBesideAnEmptiedThird() {
        add(1);
        List<Machine> moved = new ArrayList<>();
        for (Machine old : List.of(a, b)) {
            old.abandon();
            moved.add(cluster.copyToNewMachine(old));
            moved.getLast().start();
            within(10 * SECOND, () -> !replicaOn(moved.getLast()).recovering());
        }
        add(1);
        startTheOriginalsBesideAnEmptiedThird(moved);

        assertThat(readOfANewClient()).isNotDone();
    }

    @Test
    void twoFoldersThatAreMovedTogetherConfirmNothingWithoutTheOperatorsWord() {
        add(1);
        List<Machine> moved = copyTwoStoppedNodes();
        moved.forEach(Machine::start);
        Answer added = clientOnlyOf(c).call(ADD);
        assertNoAnswerFor(20 * SECOND, added);

        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allMatch(stuck -> stuck.advice().contains("delete the originals and run `muster trust-disk --all`"));
        assertThat(moved).allMatch(cluster.operator()::trustDisk);
        assertReturns(added, 2);
    }

    /** The clones look like two reboots, and their originals like two restarts beside one lost disk. */
    @Test
    void theOriginalsOfTwoDisksThatWereClonedTogetherDoServeBesideAnEmptiedThird() {
        add(1);
        List<Machine> clones = copyTwoStoppedNodes();
        clones.getFirst().drive().disk().restoreSnapshot(a.drive().disk().copy());
        clones.getLast().drive().disk().restoreSnapshot(b.drive().disk().copy());
        clones.forEach(Machine::start);
        add(1);
        startTheOriginalsBesideAnEmptiedThird(clones);

        assertThat(readOfANewClient()).isCompletedWithValue(1L);
    }

    private List<Machine> copyTwoStoppedNodes() {
        Stream.of(a, b).forEach(Machine::abandon);
        return Stream.of(a, b).map(cluster::copyToNewMachine).toList();
    }

    private void startTheOriginalsBesideAnEmptiedThird(List<Machine> moved) {
        moved.forEach(Machine::abandon);
        wipe(c);
        cluster.forgetReplicas();
        Stream.of(a, b).forEach(Machine::comeOutOfRetirement);
        c.start();
    }

    private CompletableFuture<Long> readOfANewClient() {
        CompletableFuture<Long> read =
                clientOf(a).muster().counter(TAG + "trees").getAsync();
        world.runFor(10 * SECOND);
        return read;
    }

    private void writeCopiesOverTheFilesAfter(Consumer<Machine> stop) {
        List<Machine> all = cluster.members();
        add(1);
        List<MemoryDisk.Copy> copies =
                all.stream().map(machine -> machine.drive().disk().copy()).toList();
        add(1);
        all.forEach(stop);
        within(20 * SECOND, () -> all.stream().allMatch(machine -> machine.running() == null));
        all.forEach(Machine::cutPower);
        all.forEach(machine -> machine.drive().disk().restoreInPlace(copies.get(machine.id()), true));
        cluster.forgetReplicas();
        all.forEach(Machine::start);
    }

    @Test
    void oneSnapshotInAPowerCutTroublesNoClient() {
        SimulatedClient client = clientOf(b);
        assertReturns(client.call(ADD), 1);
        MemoryDisk.Copy snapshot = b.drive().disk().copy();
        assertReturns(client.call(ADD), 2);
        cluster.members().forEach(Machine::cutPower);
        b.drive().disk().restoreSnapshot(snapshot);
        cluster.members().forEach(Machine::start);

        assertThat(resultOf(client.call(ADD))).isEqualTo(ModelResult.ok(3));
    }

    private void goBackOneCallOf(SimulatedClient client) {
        c.cutPower();
        assertReturns(client.call(ADD), 1);
        List<Machine> pair = List.of(a, b);
        List<MemoryDisk.Copy> snapshots =
                pair.stream().map(machine -> machine.drive().disk().copy()).toList();
        assertReturns(client.call(ADD), 2);
        pair.forEach(Machine::cutPower);
        pair.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        cluster.forgetReplicas();
        cluster.members().forEach(Machine::start);
    }
}
