package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** D holds no replica, so it takes a call for which the others have no room. The values are too large for the model. */
class LongCallStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3).stateBytes(100 << 20);
    }

    @Test
    void aCallIsRefusedUnloggedWhileItsReplicasCouldNotHoldItsCopies() {
        SimulatedClient client = clientOnlyOf(cluster.machineOf(3));
        assertReturns(set(client, "first", 12 << 20), null);
        assertReturns(set(client, "second", 12 << 20), null);
        long sent = a.bytesSent();

        assertThat(resultOf(set(client, "model", 17 << 20)).status()).isEqualTo(Status.FULL);
        assertThat(a.bytesSent() - sent).isLessThan(1 << 20);
        assertReturns(client.follow(client.muster().value("model").getAsync()), null);

        assertReturns(client.follow(client.muster().value("first").deleteAsync()), true);
        world.runFor(SECOND); // Until the followers have offered the room.
        assertReturns(set(client, "model", 17 << 20), null);
    }

    @Test
    void aCallThatItsHomeCouldNeverHoldIsRefusedUnsent() {
        SimulatedClient client = clientOnlyOf(a);
        assertThat(resultOf(set(client, "model", 30 << 20)).status()).isEqualTo(Status.FULL);
        assertThat(network.largestClientFrameBytes()).isLessThan(1 << 20);
        assertReturns(set(client, "model", 2 << 20), null);
    }

    private static Answer set(SimulatedClient client, String name, int bytes) {
        return client.follow(client.muster().value(name).setAsync(new byte[bytes]));
    }
}
