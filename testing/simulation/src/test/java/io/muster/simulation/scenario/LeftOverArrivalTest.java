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

    /** Seed 305009589. The history must know that the last wait began with the first. */
    @Test
    void anArrivalThatCouldNotBeResumedBesideAnArriveIsResumedOnceThatHasFailed() {
        SimulatedClient client = clientOf(b);
        send(AWAIT);
        resultOf(client.call(ADD));
        client.socket().stallReplies(SECOND / 10);
        Answer wrong = client.call(ModelRequest.of("barrier", "level", "arrive", 2));
        Answer givenUp = client.call(AWAIT, client.muster().withDeadline(Duration.ofMillis(20)), null);
        assertThat(resultOf(givenUp).status()).isEqualTo(Status.NO_ANSWER);
        assertThat(resultOf(wrong).status()).isEqualTo(Status.FAILED);
        assertReturns(send(AWAIT), 0);

        assertReturns(client.call(AWAIT), 0);
    }
}
