package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A primary is drained, and some of its groups are to move to three cordoned nodes, none of which wants to lead. */
class MoveAmongCordonsTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).groups(1, 3);
    }

    @Test
    void theHeirKeepsTheGroupUntilItHasDroppedTheVoterThatLeaves() {
        add(1);
        List<Machine> cordoned = List.of(b, c, cluster.machineOf(3));
        cordoned.forEach(machine -> cluster.operator().setCordon(machine, true));
        within(5 * SECOND, () -> cluster.newestMap().describeAside().size() == cordoned.size());
        // So that an heir hears how fit A is before it can change the group's members.
        cluster.members().forEach(machine -> machine.drive().slowBy(15 * MILLISECOND));

        cluster.operator().drain(a);
        assertThat(world.pollUntil(() -> !a.isMember(), 100 * MILLISECOND, 30 * SECOND))
                .as(this::describeReplicas)
                .isTrue();
        assertThat(replicaOn(b).term()).isLessThan(10);
        assertReturns(send(GET), 1);
    }
}
