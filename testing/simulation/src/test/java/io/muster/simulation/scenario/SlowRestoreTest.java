package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.workload.Restoration;
import io.muster.simulation.workload.SimulatedBackup;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowRestoreTest extends Story {
    @Test
    void aBatchThatTakesLongerToLogThanItsRelayWaitsIsAnsweredAllTheSame() {
        SimulatedBackup backup = new SimulatedBackup(cluster, world.newDice());
        Cluster slow = new Cluster(world, new Setup(3).groups(1, 3).queuedBytes(512));
        slow.members().forEach(machine -> machine.drive().slowBy(50 * MILLISECOND));

        Restoration restoration = new Restoration(slow, backup);
        restoration.finish();

        within(3 * MINUTE, restoration::isFinished);
    }

    /** The smallest budgets, and about the slowest disk and network, that a seed can draw. */
    @Test
    @ExpectedToFail(value = "a commit of 4 KiB takes over an eighth of a second", withExceptions = AssertionError.class)
    void theSlowestClusterLogsBatchesAtThePaceThatARestoreIsAllowed() {
        int batches = 4;
        byte[] batch = new byte[64 << 10];
        Cluster slow = new Cluster(
                world,
                new Setup(3).groups(1, 3).queuedBytes(512).segmentBytes(2 << 10).networkLatency(10 * MILLISECOND));
        slow.members().forEach(machine -> machine.drive().slowBy(24 * MILLISECOND));
        SimulatedClient client = slow.connect("client", null);
        valueOf(client.muster().callAsync("map", "batches", "put", "last", 0));

        long start = world.now();
        for (int i = 0; i < batches; i++) {
            valueOf(client.muster().callAsync("map", "batches", "put", "last", batch));
        }

        assertThat(SECOND * batches * batch.length / (world.now() - start))
                .as("bytes a second")
                .isGreaterThanOrEqualTo(Restoration.SLOWEST_BYTES_PER_SECOND);
    }
}
