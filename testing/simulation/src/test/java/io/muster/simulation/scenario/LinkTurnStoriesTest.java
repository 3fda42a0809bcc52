package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** C's window has room for all the senders, so they wait only for its link. */
class LinkTurnStoriesTest extends CombiningStory {
    private static final int BYTES = 200_000;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(32 << 20);
    }

    @Test
    void aFewSendAtOnceAndTheDeadLeaveTheirTurns() {
        List<SimulatedClient> doomed = senders(1_000_000);
        doomed.forEach(LinkTurnStoriesTest::put);
        world.runFor(20 * MILLISECOND);
        doomed.forEach(SimulatedClient::kill);
        world.runFor(SECOND); // What is in their sockets still comes.

        List<SimulatedClient> fleet = senders(1_000_000);
        List<Answer> puts = fleet.stream().map(LinkTurnStoriesTest::put).toList();
        world.runFor(100 * MILLISECOND);
        assertThat(fleet)
                .filteredOn(worker -> worker.socket().sentBytes() > BYTES / 10)
                .hasSize(8);
        assertAllSucceed(puts);
    }

    @Test
    void slowSendersDoNotKeepTheTurns() {
        List<Answer> slow =
                senders(50_000).stream().map(LinkTurnStoriesTest::put).toList();
        world.runFor(10 * MILLISECOND);
        within(SECOND, put(clientOnlyOf(c))::isGiven);
        within(5 * SECOND, () -> slow.stream().allMatch(Answer::isGiven));
        assertAllSucceed(slow);
    }

    private List<SimulatedClient> senders(long bytesPerSecond) {
        List<SimulatedClient> fleet = workers(40, this::clientOnlyOf, c);
        fleet.forEach(worker -> worker.socket().limitCalls(bytesPerSecond));
        return fleet;
    }

    private static Answer put(SimulatedClient client) {
        byte[] noise = new byte[BYTES];
        new SplittableRandom(1).nextBytes(noise);
        return client.follow(client.muster().value("model").setAsync(noise));
    }
}
