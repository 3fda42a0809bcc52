package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail("Nothing tells the snapshots from a power cut, so a new client is served from them")
    void aNewClientGetsNoOldAnswer() {
        goBackOneCallOf(cluster.connect("witness", null));

        assertANewClientReadsTwoOrNothing();
    }

    @Test
    void copiesOfRunningNodesThatAreWrittenOverTheirFilesAfterACleanStopServeNothing() {
        writeCopiesOverTheFilesAfter(Machine::stopGracefully);

        assertANewClientReadsTwoOrNothing();
    }

    @Test
    @ExpectedToFail("Every file keeps its creation time, as in a snapshot of the disk")
    void norAfterACrash() {
        writeCopiesOverTheFilesAfter(Machine::crash);

        assertANewClientReadsTwoOrNothing();
    }

    @Test
    @ExpectedToFail("They see three restarts and one lost disk, which must need no operator")
    void twoFoldersLeftBehindServeNothingBesideAnEmptiedThird() {
        add(1);
        List<Machine> old = List.of(a, b);
        old.forEach(Machine::abandon);
        List<Machine> moved = old.stream().map(cluster::copyToNewMachine).toList();
        moved.forEach(Machine::start);
        add(1);
        moved.forEach(Machine::abandon);
        wipe(c);
        cluster.forgetReplicas();
        old.forEach(Machine::comeOutOfRetirement);
        c.start();

        assertANewClientReadsTwoOrNothing();
    }

    private void assertANewClientReadsTwoOrNothing() {
        CompletableFuture<Long> read =
                clientOf(a).muster().counter(TAG + "trees").getAsync();
        world.runFor(10 * SECOND);
        assertThat(read.state() == Future.State.SUCCESS ? read.resultNow() : 2).isEqualTo(2);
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
