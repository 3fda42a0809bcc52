package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Two of a group's nodes boot from snapshots of their disks, and the client's home is not in that group. */
class LargeClusterGoneBackTest extends Story {
    @Override
    Setup setup() {
        return new Setup(7).groups(1, 3);
    }

    @Test
    void aClientThatHasSeenTheLaterStateGetsNoOldAnswer() {
        SimulatedClient witness = clientOnlyOf(cluster.machineOf(6));
        c.cutPower();
        assertReturns(witness.call(ADD), 1);
        List<Machine> pair = List.of(a, b);
        List<MemoryDisk.Copy> snapshots =
                pair.stream().map(machine -> machine.drive().disk().copy()).toList();
        assertReturns(witness.call(ADD), 2);
        pair.forEach(Machine::cutPower);
        pair.forEach(machine -> machine.drive().disk().restoreSnapshot(snapshots.get(machine.id())));
        cluster.forgetReplicas();
        List.of(a, b, c).forEach(Machine::start);

        CompletableFuture<Long> read = witness.muster().counter(TAG + "trees").getAsync();
        world.runFor(20 * SECOND);

        assertThat(read.state() == Future.State.SUCCESS ? read.resultNow() : 2).isEqualTo(2);
    }
}
