package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;

/** C shares one group with A and B, and another with B and D. Only A meets a copy of C's folder. */
class PartlyRefusedFolderTest extends Story {
    @Override
    Setup setup() {
        return new Setup(4).groups(2, 3).foundersMeet();
    }

    @Test
    void theStatusNamesTheDisksToTrustThoughTheFolderCountsInAnotherGroup() {
        add(1);
        c.crash();
        b.cutPower();
        Machine copy = cluster.copyToNewMachine(c);
        Machine d = cluster.machineOf(3);
        Cut unseen = network.drop(between(d, copy).or(between(d, a)));
        copy.start();
        world.runFor(3 * SECOND);
        copy.abandon();
        a.cutPower();
        unseen.heal();
        c.start();
        within(5 * SECOND, () -> c.replicas().stream().anyMatch(replica -> !replica.recovering()));

        Cut apart = network.drop(between(d, b));
        List.of(a, b).forEach(Machine::start);
        world.runFor(5 * SECOND);
        assertThat(cluster.health().stuckGroups())
                .filteredOn(stuck -> stuck.group() == GROUP)
                .singleElement()
                .satisfies(stuck -> assertThat(stuck.disksToTrust()).containsExactly(a.id(), b.id()));
        assertThat(List.of(a, b)).allMatch(cluster.operator()::trustDisk);
        apart.heal();
        untilHealthy();
        assertReturns(send(GET), 1);
    }
}
