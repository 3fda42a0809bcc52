package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A story that times the worst wait of callers on every node. */
abstract class WaitsStory extends Story {
    private long worstWait;

    @BeforeEach
    void startCallers() {
        for (Machine home : List.of(a, b, c)) {
            call(clientOf(home));
        }
        world.runFor(SECOND);
    }

    void call(SimulatedClient client) {
        long began = world.now();
        client.call(ADD).then(_ -> {
            worstWait = Math.max(worstWait, world.now() - began);
            client.process().after(10 * MILLISECOND, () -> call(client));
        });
    }

    void assertNobodyWaits(long millis) {
        world.runFor(3 * SECOND);
        assertThat(worstWait / MILLISECOND).isLessThan(millis);
        for (SimulatedClient client : cluster.liveClients()) {
            within(50 * MILLISECOND, () -> !client.awaitsAnswers());
        }
    }
}
