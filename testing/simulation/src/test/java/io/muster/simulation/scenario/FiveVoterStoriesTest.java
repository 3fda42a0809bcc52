package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FiveVoterStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5);
    }

    @Test
    void aNodeThatHasMissedTwoRestartsDoesNotTakeItsOldNewsForAClusterThatWentBack() {
        Machine behind = cluster.machineOf(4);
        world.runFor(5 * SECOND);
        SimulatedClient client = cluster.connect(
                "client",
                cluster.builder()
                        .addresses(List.of(a.address(), behind.address()))
                        .pinned(),
                null);
        behind.hideFromClients(10 * SECOND);
        network.drop(between(a, behind).or(between(b, behind)));
        Stream.of(a, b).forEach(this::restart);
        Cut onlyB = network.drop(between(a, cluster.machineOf(3)));
        for (int added = 1; added <= 5; added++) {
            assertReturns(client.call(ADD), added);
        }
        onlyB.heal();

        a.crash();

        assertReturns(client.call(ADD), 6);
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
