package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallHeader;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.api.Test;

class ClosingStoriesTest extends Story {
    private static final String JOBS = TAG + "jobs";

    @Test
    void aNamedTakeThatClosingWithdrawsSaysSo() {
        SimulatedClient ada = cluster.connectAs("ada", null);
        var take = ada.muster().queue(JOBS).takeAsync();
        world.runFor(SECOND);
        ada.muster().close();
        world.runFor(SECOND);

        assertThat(take.exceptionNow()).hasMessageContaining("took the call back");
    }

    @Test
    void anItemThatNobodyCollectedGoesToTheBackOfItsQueueThroughAFailover() {
        SimulatedClient hasty = clientOf(b);
        cluster.history()
                .sent(hasty.toString(), CallHeader.DEFAULT_NAMESPACE, null, ModelRequest.of("queue", JOBS, "take"));
        var take = hasty.muster().queue(JOBS).takeAsync();
        world.runFor(SECOND);
        take.cancel(false);
        assertReturns(send(ModelRequest.of("queue", JOBS, "put", 1)), 0);
        assertReturns(send(ModelRequest.of("queue", JOBS, "put", 2)), 1);

        a.crash();
        cluster.history().giveBacks.closing(hasty.toString());
        hasty.muster().close();
        world.runFor(5 * SECOND);
        a.start();
        assertReturns(send(ModelRequest.of("queue", JOBS, "poll")), 2);
        assertReturns(send(ModelRequest.of("queue", JOBS, "poll")), 1);
    }
}
