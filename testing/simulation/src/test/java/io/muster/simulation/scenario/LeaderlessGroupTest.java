package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import org.junit.jupiter.api.Test;

/** B holds two groups. One loses its majority with a call in B's log, and the other goes on. */
class LeaderlessGroupTest extends Story {
    private static final long LOG_LIMIT_BYTES = 1 << 20;
    private static final ModelRequest SET =
            ModelRequest.of("value", tagIn(0, Slots.COUNT / 4), "set", "x".repeat(4 << 10));

    @Override
    Setup setup() {
        return new Setup(4).groups(2, 3).logBytes(LOG_LIMIT_BYTES).segmentBytes(LOG_LIMIT_BYTES / 16);
    }

    @Test
    void itsUncommittedEntriesNeitherHoldTheSharedLogNorGetLost() {
        Machine d = cluster.machineOf(3);
        SimulatedClient adder = clientOnlyOf(b);
        assertReturns(adder.call(ADD), 1L);
        assertThat(primary()).isEqualTo(b);
        c.crash();
        d.crash();
        Answer uncommitted = adder.call(ADD);
        world.runFor(SECOND);

        SimulatedClient writer = clientOnlyOf(a);
        for (int i = 0; i < 800; i++) {
            assertReturns(writer.call(SET), null);
            world.runFor(10 * MILLISECOND);
            assertThat(b.running().store().logBytes()).isLessThan(LOG_LIMIT_BYTES);
        }

        restart(b);
        c.start();
        d.start();
        assertReturns(uncommitted, 2L);
        untilHealthy();
    }
}
