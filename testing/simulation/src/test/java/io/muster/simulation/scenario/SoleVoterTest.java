package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.World;
import org.junit.jupiter.api.Test;

class SoleVoterTest extends Story {
    @Override
    Setup setup() {
        return new Setup(1);
    }

    @Test
    void aSoleVoterDoesNotLeadATermThatAPowerLossCouldMakeItLeadAgain() {
        World world = new World(1, null);
        Machine only = new Cluster(world, new Setup(1)).machineOf(0);
        world.runFor(SECOND);

        only.crash();
        only.drive().stall(2 * SECOND);
        only.start();
        assertThat(world.runUntil(() -> leads(only), SECOND)).isFalse();
        assertThat(world.runUntil(() -> leads(only), 3 * SECOND)).isTrue();
    }

    private static boolean leads(Machine machine) {
        return machine.replica(0).orElseThrow().primary() == machine.id();
    }

    @Test
    void aCopyThatNeverServedDoesNotTurnAClientAgainstTheOriginal() {
        add(1);
        a.crash();
        Machine copy = cluster.copyToNewMachine(a);
        a.start();
        world.runFor(SECOND);
        copy.start();
        world.runFor(SECOND / 10);

        SimulatedClient client = clientOf(copy);
        assertThat(resultOf(client.follow(client.muster().readAsync(Operation.NODE_TYPE, "self", "map")))
                        .isOk())
                .isTrue();
        copy.abandon();
        assertReturns(client.call(GET), 1);
    }
}
