package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.Absence;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** C could hold an item, but not the copies that a refill makes of it. */
class LargeItemRefillTest extends Story {
    private Setup setup;

    @Override
    Setup setup() {
        setup = new Setup(3).groups(1, 3);
        return setup;
    }

    @Test
    void itStaysBehindUntilTheItemHasGone() {
        SimulatedClient client = clientOnlyOf(a);
        assertReturns(client.follow(client.muster().queue("models").putAsync(new byte[30 << 20])), 1L);
        world.runFor(2 * SECOND); // Until the primary has let go of its log.
        wipe(c);
        setup.stateBytes(40 << 20);
        c.start();
        world.runFor(5 * SECOND);

        assertThat(c.running().status().absences())
                .containsExactly(new Absence(GROUP, Absence.Cause.NO_HEAP_FOR_REFILL));

        assertReturns(client.follow(client.muster().queue("models").deleteAsync()), true);
        untilHealthy();
    }
}
