package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.kernel.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskLossesTest {
    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(world, new Setup(3).groups(1, 3));
    private final DiskLosses losses = new DiskLosses(cluster, world.newDice());

    /** Seed 400062075. */
    @Test
    void aDrainedNodeMayLeaveJustBeforeTheClusterIsFoundedAgain() {
        Machine fourth = join();
        cluster.operator().drain(fourth);
        await(() -> !fourth.isMember());
        assertThat(losses.claimAll(List.of(fourth))).isTrue();

        cluster.foundAgain();

        await(() -> losses.harmed().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasNeverRemovedMustKeepAProcess(boolean foundedAgain) {
        Machine fourth = join();
        assertThat(losses.claimAll(List.of(fourth))).isTrue();
        cluster.copyToNewMachine(fourth).abandon();
        fourth.abandon();
        if (foundedAgain) {
            cluster.foundAgain();
        }

        assertThatThrownBy(() -> world.runFor(SECOND)).hasMessage("both processes of node 3 gave way");
    }

    private Machine join() {
        await(() -> cluster.health().isHealthy());
        cluster.operator().join();
        await(() -> cluster.operator().isIdle() && cluster.health().isHealthy());
        return cluster.machineOf(3);
    }

    private void await(BooleanSupplier goal) {
        assertThat(world.pollUntil(goal, 10 * MILLISECOND, MINUTE)).isTrue();
    }
}
