package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seed 401034939. A rerun dies while its request for its old lease is held up, and the next run finishes before that arrives. */
class LateReacquireTest extends Story {
    private static final String GPU = "gpu";

    private final SimulatedClient other = cluster.connect("other", null);

    @Test
    @ExpectedToFail("A group cannot tell a dead run's late request from that of a run which has just begun")
    void thePermitStaysFree() {
        finishBeforeADeadRunsRequestArrives(1);

        assertFree(1);
    }

    @Test
    void aTimeToLiveFreesIt() {
        finishBeforeADeadRunsRequestArrives(1, 30_000);
        world.runFor(30 * SECOND);

        assertFree(1);
    }

    @Test
    void soDoesOneMoreRun() {
        finishBeforeADeadRunsRequestArrives(1);
        runToTheEnd(1);

        assertFree(1);
    }

    private void finishBeforeADeadRunsRequestArrives(Object... arguments) {
        assertReturns(other.follow(other.muster().semaphore(GPU).initAsync(1)), true);
        SimulatedClient first = start();
        assertReturns(acquire(first, arguments), 1);
        first.kill();

        SimulatedClient second = start();
        second.socket().stallReplies(100 * MILLISECOND);
        Answer held = acquire(second, arguments);
        world.runFor(50 * MILLISECOND);
        second.socket().stallCalls(2 * SECOND);
        assertNoAnswerFor(100 * MILLISECOND, held);
        second.kill();

        runToTheEnd(arguments);
        assertFree(1);
        world.runFor(10 * SECOND);
    }

    private void runToTheEnd(Object... arguments) {
        SimulatedClient run = start();
        assertReturns(acquire(run, arguments), 1);
        assertReturns(run.follow(run.muster().semaphore(GPU).releaseAsync(1)), true);
    }

    private SimulatedClient start() {
        SimulatedClient run = cluster.connectAs("ada", null);
        resultOf(run.follow(run.muster().resumeAsync()));
        return run;
    }

    private static Answer acquire(SimulatedClient run, Object... arguments) {
        return run.follow(run.muster().awaitAsync("semaphore", GPU, "acquire", arguments));
    }

    private void assertFree(long permits) {
        assertReturns(other.follow(other.muster().semaphore(GPU).availablePermitsAsync()), permits);
    }
}
