package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A founder with a large heap is joined by two nodes that are too small for one of its groups. */
class WaitingMovesTest extends Story {
    private final AtomicLong limit;

    WaitingMovesTest() {
        limit = new AtomicLong(512 << 10);
        super();
    }

    @Override
    Setup setup() {
        return new Setup(1).stateLimit(limit::get).unequalHeaps(machine -> machine == 0 ? 8 : 1);
    }

    /** Seed 1100037363. */
    @Test
    void aMoveThatLackedRoomStartsOnceTheLimitsHaveGrown() {
        SimulatedClient client = cluster.connect("client", null);
        for (int i = 0; i < 8; i++) {
            resultOf(client.follow(client.muster().callAsync("value", TAG + i, "set", new byte[100_000])));
        }
        cluster.operator().join();
        cluster.operator().join();
        world.runFor(30 * SECOND);
        assertThat(cluster.newestMap().group(groupOfObjects()).target()).hasSize(1);

        limit.set(Setup.USUAL_STATE_BYTES);

        untilHealthy();
        assertThat(cluster.newestMap().group(groupOfObjects()).target()).hasSize(3);
    }
}
