package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class VanishedTakerStoriesTest extends Story {
    private static final ModelRequest TAKE = ModelRequest.of("queue", TAG + "jobs", "take");

    @Test
    void aKilledClientsTakeSwallowsNothing() {
        taker(b).kill();
        world.runFor(7 * SECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aTakeLapsesWithinHalfASecondOfTheEndOfItsConnection() {
        taker(b).kill();
        world.runFor(500 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    @ExpectedToFail("for 200 ms a taker that has died cannot be told from one that is changing nodes")
    void anItemThatIsPutJustAfterATakersDeathIsKept() {
        taker(b).kill();
        world.runFor(50 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aClientThatDiesWithItsHomeAndThePrimarySwallowsNothing() {
        SimulatedClient client = taker(a);
        client.process().pause();
        a.cutPower();
        world.runFor(8 * SECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aFrozenClientSwallowsNothingAndCarriesOnWhenItThaws() {
        SimulatedClient client = clientOf(b);
        Answer take = client.call(TAKE);
        world.runFor(SECOND);
        client.process().pause();
        world.runFor(10 * SECOND);
        assertThatNobodyTakes();

        world.runFor(5 * MINUTE);
        client.socket().sever();
        client.process().resume();
        assertReturns(take, "job");
    }

    @Test
    void liveClientsKeepTheirPlacesThroughLongWaitsFailoversAndReconnections() {
        List<Answer> takes = List.of(c, a, b).stream()
                .map(home -> {
                    Answer take = clientOf(home).call(TAKE);
                    world.runFor(100 * MILLISECOND);
                    return take;
                })
                .toList();
        world.runFor(20 * SECOND);
        cluster.liveClients().getFirst().socket().sever();
        world.runFor(10 * SECOND);
        a.cutPower();
        world.runFor(20 * SECOND);

        for (int job = 0; job < takes.size(); job++) {
            call(ModelRequest.of("queue", TAG + "jobs", "put", job));
            assertReturns(takes.get(job), job);
        }
    }

    private SimulatedClient taker(Machine home) {
        SimulatedClient client = clientOf(home);
        assertNoAnswerFor(3 * SECOND, client.call(TAKE));
        assertThat(replicaOn(a).waiters()).isOne();
        return client;
    }

    private void assertThatNobodyTakes() {
        assertReturns(send(ModelRequest.of("queue", TAG + "jobs", "put", "job")), 1);
    }
}
