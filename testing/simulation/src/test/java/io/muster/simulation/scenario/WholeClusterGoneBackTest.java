package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Counter;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node of a large cluster boots from a snapshot, and the client's next home is a stranger to its last. */
class WholeClusterGoneBackTest extends Story {
    @Override
    Setup setup() {
        return new Setup(16);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 11, 12})
    void aClientThatHasSeenTheLaterStateIsToldInPlaceOfItsFirstAnswers(int nextHome) {
        List<Machine> all = cluster.members();
        List<MemoryDisk.Copy> snapshots =
                all.stream().map(machine -> machine.drive().disk().copy()).toList();
        all.stream().skip(1).forEach(machine -> machine.hideFromClients(30 * SECOND));
        SimulatedClient witness = cluster.connect("witness", null);
        for (int i = 0; i < 3; i++) {
            within(30 * SECOND, witness.muster().counter("claims").addAndGetAsync(1)::isDone);
        }
        all.forEach(Machine::cutPower);
        world.runFor(30 * SECOND);
        all.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        cluster.forgetReplicas();
        all.forEach(Machine::start);
        all.stream()
                .filter(machine -> machine.id() != nextHome)
                .forEach(machine -> machine.hideFromClients(5 * MINUTE));

        Counter claims = witness.muster().counter("claims");
        List<CompletableFuture<?>> firstCalls = List.of(
                claims.getAsync(), claims.addAndGetAsync(1), claims.compareAndSetAsync(1, 7), claims.getAsync());
        within(4 * MINUTE, () -> firstCalls.stream().allMatch(CompletableFuture::isDone));

        assertThat(firstCalls).allSatisfy(call -> {
            assertThat(call).isCompletedExceptionally();
            assertThat(call.exceptionNow()).hasMessageContaining("gone back in time");
        });
    }
}
