package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.workload.Restoration;
import io.muster.simulation.workload.SimulatedBackup;
import org.junit.jupiter.api.Test;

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
}
