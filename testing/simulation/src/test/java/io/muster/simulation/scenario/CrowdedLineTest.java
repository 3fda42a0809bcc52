package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A relay has no room for one connection's waits, so they keep coming round, and a turn takes longer than a stamp lasts. */
class CrowdedLineTest extends Story {
    private static final int PARTIES = 300;
    private static final String STEP = TAG + "step";

    @Override
    Setup setup() {
        return super.setup().queuedBytes(512).forgetAfterMillis(2000).networkLatency(20 * MILLISECOND);
    }

    @Test
    void theLastPartyGetsInBehindThoseThatWaitForIt() {
        SimulatedClient shared = clientOnlyOf(b);
        for (int party = 0; party < PARTIES; party++) {
            shared.follow(shared.muster().barrier(STEP, PARTIES).awaitAsync(party, 0));
            world.runFor(party == PARTIES - 2 ? 10 * SECOND : 30 * MILLISECOND);
        }

        SimulatedClient watcher = clientOnlyOf(a);
        assertReturns(watcher.follow(watcher.muster().barrier(STEP, PARTIES).awaitRoundAsync(0)), 0L);
    }

    /** The wait fills the reserve, since it comes to an idle relay and so is not told that it is parked. */
    @Test
    void aCallInLineIsNotPassedByLaterOnesWhileAWaitHoldsTheReserve() {
        List<SimulatedClient> clients =
                Stream.generate(() -> clientOnlyOf(b)).limit(4).toList();
        clients.forEach(client -> resultOf(client.call(GET)));
        SimulatedClient waiter = clients.getLast();
        waiter.follow(waiter.muster().barrier(STEP, PARTIES).awaitRoundAsync(0));
        world.runFor(100 * MILLISECOND);

        List<Answer> early =
                clients.subList(0, 3).stream().map(client -> client.call(ADD)).toList();
        within(SECOND, () -> early.stream().anyMatch(Answer::isGiven));
        assertThat(early).as("some had to stand in line").anyMatch(answer -> !answer.isGiven());
        assertReturns(clientOnlyOf(b).call(ADD), 4);
    }
}
