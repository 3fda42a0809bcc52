package io.muster.simulation.scenario;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class FiveVoterStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5);
    }

    @Test
    void twoEmptiedDisksThatAcceptEachOtherDoNotPassForAClusterThatWentBack() {
        SimulatedClient client = clientOnlyOf(b);
        assertReturns(client.call(ADD), 1);
        List<Machine> pair = List.of(a, b);
        pair.forEach(this::wipe);
        pair.forEach(Machine::start);

        assertReturns(client.call(ADD), 2);
    }
}
