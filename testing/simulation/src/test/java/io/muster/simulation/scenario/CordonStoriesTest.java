package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.SimulatedClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A and B are cordoned, which leaves all the work to C. They are still a majority without it. */
class CordonStoriesTest extends Story {
    @BeforeEach
    void cordonTwo() {
        List.of(a, b).forEach(machine -> cluster.operator().setCordon(machine, true));
        within(5 * SECOND, () -> cluster.newestMap().describeAside().size() == 2);
        world.runFor(3 * SECOND);
    }

    @Test
    void aClientOfTheLastNodeInServiceOutlivesIt() {
        SimulatedClient client = clientOf(c);
        assertReturns(client.call(ADD), 1L);
        c.crash();
        assertReturns(client.call(ADD), 2L);
    }

    /** A client that was sent to and fro would never finish a long upload. */
    @Test
    void cordonedNodesKeepTheirClientsForAsLongAsNoOtherAnswers() {
        SimulatedClient client = keepAdding(100 * MILLISECOND);
        c.crash();
        world.runFor(5 * SECOND);
        Set<Object> connections = new HashSet<>();
        for (int i = 0; i < 600; i++) {
            connections.add(client.openSockets().getFirst());
            world.runFor(100 * MILLISECOND);
        }
        assertThat(connections).as("its refuge, and its first home again").hasSizeLessThanOrEqualTo(2);

        c.start();
        within(10 * SECOND, () -> isOnlyOnC(client) && cluster.health().primaryOf(GROUP) == c.id());
    }

    @Test
    void anIdleNodeInServiceIsNotTakenForDead() {
        for (int i = 0; i < 40; i++) {
            world.runFor(1700 * MILLISECOND);
            assertThat(cluster.health().primaryOf(GROUP)).isEqualTo(c.id());
        }
        SimulatedClient client = clientOf(a);
        assertReturns(client.call(ADD), 1L);
        within(SECOND, () -> isOnlyOnC(client));
    }

    private boolean isOnlyOnC(SimulatedClient client) {
        return client.openSockets().size() == 1 && client.socket().machine().equals(c);
    }
}
