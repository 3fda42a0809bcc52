package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import org.junit.jupiter.api.Test;

/** A fourth node, which shares no group with the others, has accepted a folder that was left behind. */
class BystanderStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3);
    }

    @Test
    void theTrueFolderKeepsServingBesideADeadNodeAndStartsOverOnlyOnceThatIsBack() {
        Machine bystander = cluster.machineOf(3);
        b.abandon();
        Machine moved = cluster.copyToNewMachine(b);
        Cut strangers = network.drop(between(bystander, moved));
        moved.start();
        untilHealthy();
        Cut alone = network.drop(around(b, bystander));
        b.comeOutOfRetirement();
        world.runFor(4 * SECOND);
        b.abandon();
        alone.heal();

        c.crash();
        strangers.heal();
        assertThat(world.runUntil(() -> replicaOn(moved).lost(), 10 * SECOND)).isFalse();
        assertReturns(send(ADD), 1);

        c.start();
        assertThat(world.runUntil(() -> replicaOn(moved).lost(), 10 * SECOND)).isTrue();
        untilHealthy();
        assertReturns(send(GET), 1);
    }
}
