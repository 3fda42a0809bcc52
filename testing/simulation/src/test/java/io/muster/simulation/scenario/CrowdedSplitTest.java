package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** Workers have come and gone, and their entries take much of the nodes' room. Both halves of a split need them all. */
class CrowdedSplitTest extends Story {
    private static final long LIMIT_BYTES = 256 << 10;
    private static final int WORKERS = 140;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(256 << 10).stateBytes(LIMIT_BYTES);
    }

    @Test
    void nodesThatJoinTakeOverWithoutAnySplitOverfillingTheOthers() {
        for (int i = 0; i < WORKERS; i++) {
            SimulatedClient worker = cluster.connectAs(i + "x".repeat(150), null);
            assertReturns(worker.follow(worker.muster().checkpointAsync(new byte[1])), null);
            worker.kill();
        }
        for (int i = 0; i < 3; i++) {
            cluster.operator().join();
        }

        within(MINUTE, cluster.operator()::isIdle);
        untilHealthy();
        assertThat(cluster.members()).hasSize(6).allMatch(node -> bytesOn(node) <= LIMIT_BYTES);
        assertReturns(send(ADD), 1L);
    }
}
