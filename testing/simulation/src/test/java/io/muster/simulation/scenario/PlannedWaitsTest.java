package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The worst wait, in simulated time, of callers of every group during planned changes. None may wait for a timeout. */
class PlannedWaitsTest extends Story {
    private static final int CALLERS = 30;

    private long worstWait;

    @Override
    Setup setup() {
        return new Setup(3);
    }

    @BeforeEach
    void startCallers() {
        for (int i = 0; i < CALLERS; i++) {
            call(clientOf(cluster.machineOf(i % 3)), ModelRequest.of("counter", "c" + i, "add", 1));
        }
        world.runFor(SECOND);
        worstWait = 0;
    }

    @Test
    void aRollingRestart() {
        for (Machine node : List.of(a, b, c)) {
            node.stopGracefully();
            within(10 * SECOND, () -> node.running() == null);
            world.runFor(SECOND);
            node.start();
            untilHealthy();
        }
        assertThat(worstWait / MILLISECOND).isLessThan(50);
    }

    @Test
    void aJoinAndADrain() {
        cluster.operator().join();
        within(MINUTE, cluster.operator()::isIdle);
        untilHealthy();
        cluster.operator().drain(a);
        assertThat(world.pollUntil(() -> !a.isMember(), 100 * MILLISECOND, MINUTE))
                .isTrue();
        assertThat(worstWait / MILLISECOND).isLessThan(50);
    }

    @Test
    void growingUntilTheGroupsSplit() {
        for (int i = 0; i < 3; i++) {
            cluster.operator().join();
        }
        within(MINUTE, cluster.operator()::isIdle);
        untilHealthy();
        assertThat(worstWait / MILLISECOND).isLessThan(50);
    }

    private void call(SimulatedClient client, ModelRequest add) {
        long began = world.now();
        client.call(add).then(result -> {
            assertThat(result.isOk()).as("%s", result).isTrue();
            worstWait = Math.max(worstWait, world.now() - began);
            client.process().after(20 * MILLISECOND, () -> call(client, add));
        });
    }
}
