package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeftOverArrivalTest extends Story {
    private static final ModelRequest AWAIT = ModelRequest.of("barrier", "level", "await", 3);

    @Test
    void anArrivalThatWasGivenUpCountsOnceAndItsClientWaitsNoMoreUntilItDeletesTheBarrier() {
        SimulatedClient client = clientOf(b);
        send(AWAIT);
        resultOf(client.call(ADD));
        client.socket().stallReplies(SECOND / 10);
        Answer wrong = client.call(ModelRequest.of("barrier", "level", "arrive", 2));
        Answer givenUp = client.call(AWAIT, client.muster().withDeadline(Duration.ofMillis(20)), null);
        assertThat(resultOf(givenUp).status()).isEqualTo(Status.NO_ANSWER);
        assertThat(resultOf(wrong).status()).isEqualTo(Status.FAILED);
        assertRefuses(client);
        assertReturns(send(AWAIT), 0);
        world.runFor(SECOND);
        assertRefuses(client);
        assertReturns(client.call(ModelRequest.of("barrier", "level", "await-round", 0)), 0);
        assertReturns(client.call(ModelRequest.of("barrier", "level", "delete")), true);
        assertPasses(client);
    }

    @Test
    void theRefusalEndsWhenTheArrivalIsWithdrawnAtItsLimit() {
        SimulatedClient client = clientOf(b);
        resultOf(client.call(AWAIT.withWaitLimit(2000), client.muster().withDeadline(Duration.ofSeconds(1)), null));
        assertRefuses(client);
        world.runFor(2 * SECOND);
        assertPasses(client);
    }

    private void assertRefuses(SimulatedClient client) {
        assertThat(resultOf(client.call(AWAIT)).status()).isEqualTo(Status.NOT_SENT);
    }

    private void assertPasses(SimulatedClient client) {
        Answer wait = client.call(AWAIT);
        assertNoAnswerFor(SECOND, wait, send(AWAIT));
        assertReturns(send(AWAIT), 0);
        assertReturns(wait, 0);
    }
}
