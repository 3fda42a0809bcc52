package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.PeerNetwork.around;
import static io.muster.simulation.cluster.PeerNetwork.between;
import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The worst wait, in simulated time, of callers on every node while the primary fails. It is all timeouts. */
class FailoverWaitsTest extends Story {
    private long worstWait;

    @BeforeEach
    void startCallers() {
        for (Machine home : List.of(a, b, c)) {
            call(clientOf(home));
        }
        world.runFor(SECOND);
    }

    @Test
    void aKilledPrimary() {
        a.crash();
        assertNobodyWaits(50);
    }

    @Test
    void aSilentPrimary() {
        a.cutPower();
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatCannotHear() {
        network.drop(packet -> packet.to().equals(a));
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatOnlyItsClientsCanReach() {
        network.drop(around(a));
        assertNobodyWaits(600);
    }

    @Test
    void aPrimaryThatOneNodeCannotReach() {
        network.drop(between(a, c));
        assertNobodyWaits(1000);
    }

    private void call(SimulatedClient client) {
        long began = world.now();
        client.call(ADD).then(_ -> {
            worstWait = Math.max(worstWait, world.now() - began);
            client.process().after(10 * MILLISECOND, () -> call(client));
        });
    }

    private void assertNobodyWaits(long millis) {
        world.runFor(3 * SECOND);
        assertThat(worstWait / MILLISECOND).isLessThan(millis);
        for (SimulatedClient client : cluster.liveClients()) {
            within(50 * MILLISECOND, () -> !client.awaitsAnswers());
        }
    }
}
