package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.SharedSemaphore;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** A semaphore has one permit. */
class PermitStoriesTest extends Story {
    private static final String NAME = TAG + "permit";

    private final SimulatedClient other = cluster.connect("other", null);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    /** Seed 130003058. */
    @Test
    void aRerunHoldsItsPermitThoughANewPrimaryStillHadTheEarlierRunWaiting() {
        resultOf(other.follow(semaphoreOf(other).initAsync(1)));
        long first = resultOf(acquire(other)).number();
        SimulatedClient run = cluster.connectAs("ada", null);
        Answer waiting = acquire(run);
        assertNoAnswerFor(SECOND, waiting);
        restart(primary()); // An election saves the commit index, and so a start replays just so far.
        untilHealthy();
        assertReturns(release(other, first), true);
        long lease = resultOf(waiting).number();
        assertReturns(release(run, lease), true);
        run.kill();

        cluster.members().forEach(this::restart);
        cluster.members().forEach(machine -> machine.drive().slowBy(30 * MILLISECOND));
        SimulatedClient rerun = cluster.connectAs("ada", null);
        Answer repeated = acquire(rerun);
        assertNoAnswerFor(100 * MILLISECOND, repeated);
        rerun.socket().sever();

        assertReturns(repeated, lease);
        assertReturns(other.follow(semaphoreOf(other).availablePermitsAsync()), 0);
    }

    private static SharedSemaphore semaphoreOf(SimulatedClient client) {
        return client.muster().semaphore(NAME);
    }

    private static Answer acquire(SimulatedClient client) {
        return client.follow(client.muster().awaitAsync("semaphore", NAME, "acquire", 1));
    }

    private static Answer release(SimulatedClient client, long lease) {
        return client.follow(semaphoreOf(client).releaseAsync(lease));
    }
}
