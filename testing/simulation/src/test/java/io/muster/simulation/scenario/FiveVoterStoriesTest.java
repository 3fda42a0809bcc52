package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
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
        Machine last = cluster.machineOf(4);
        Cut withheldVote = network.drop(between(a, last).or(between(b, last)));
        pair.forEach(Machine::start);
        world.runFor(SECOND);
        Answer add = client.call(ADD);
        world.runFor(5 * SECOND);

        withheldVote.heal();

        assertReturns(add, 2);
    }
}
