package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The calls stay out of the history, since a recorded wait is always resumed with the limit that it began with. */
class ResumedWaitStoriesTest extends Story {
    private static final String JOBS = TAG + "jobs";

    private SimulatedClient early = clientOf(b);
    private final SimulatedClient late = clientOf(c);

    @Test
    void aResumedTakeKeepsItsPlace() {
        assertKeepsItsPlace(early.muster(), early.muster());
    }

    @Test
    void aTakeResumedWithNoLimitKeepsItsPlacePastItsOldLimit() {
        assertKeepsItsPlace(limited(4), early.muster());
    }

    @Test
    void soDoesOneResumedWithALongerLimit() {
        assertKeepsItsPlace(limited(4), limited(20));
    }

    @Test
    void soDoesANamedClients() {
        early = cluster.connectAs("ada", null);
        assertKeepsItsPlace(limited(4), limited(20));
    }

    @Test
    void soDoesAStep() {
        early = cluster.connectAs("ada", null);
        assertKeepsItsPlace(limited(4).step("job"), early.muster().step("job"));
    }

    @Test
    void soDoesOneThatIsResumedMoreOftenThanAWaitHasReturnAddresses() {
        giveUp(limited(4));
        Answer later = take(late, late.muster());
        for (int tries = 0; tries < 20; tries++) {
            giveUp(limited(4));
        }
        assertServedInOrder(take(early, limited(4)), later);
    }

    @Test
    void theGroupEndsAWaitAtItsLastLimitThoughNobodyWaitsForIt() {
        early = cluster.connectAs("ada", null);
        for (int tries = 0; tries < 12; tries++) {
            giveUp(limited(10));
        }
        world.runFor(10 * SECOND);
        assertReturns(late.follow(late.muster().callAsync("queue", JOBS, "put", "kept")), 1);
    }

    @Test
    void aTakeWhoseResumptionIsHeldUpPastItsOldLimitIsMadeAgain() {
        giveUp(limited(2));
        early.openSockets().forEach(socket -> socket.stallCalls(2 * SECOND));
        Answer resumed = take(early, limited(60));
        early.process().pause();
        world.runFor(3 * SECOND);
        assertReturns(late.follow(late.muster().callAsync("queue", JOBS, "put", "kept")), 1);
        early.process().resume();
        assertReturns(resumed, "kept");
    }

    private Muster limited(int seconds) {
        return early.muster().withWaitLimit(Duration.ofSeconds(seconds));
    }

    private void giveUp(Muster view) {
        assertThat(resultOf(take(early, view.withDeadline(Duration.ofSeconds(1)))))
                .isEqualTo(ModelResult.NO_ANSWER);
    }

    private void assertKeepsItsPlace(Muster begins, Muster resumes) {
        giveUp(begins);
        Answer resumed = take(early, resumes);
        assertNoAnswerFor(SECOND, resumed);
        Answer later = take(late, late.muster());
        assertNoAnswerFor(5 * SECOND, resumed, later);
        assertServedInOrder(resumed, later);
    }

    private void assertServedInOrder(Answer resumed, Answer later) {
        SimulatedClient producer = clientOf(a);
        for (String job : List.of("first", "second")) {
            assertReturns(producer.follow(producer.muster().callAsync("queue", JOBS, "put", job)), 0);
        }
        assertThat(List.of(resultOf(resumed), resultOf(later)))
                .as("takers are served in arrival order")
                .containsExactly(ModelResult.ok("first"), ModelResult.ok("second"));
    }

    private static Answer take(SimulatedClient client, Muster view) {
        return client.follow(view.awaitAsync("queue", JOBS, "take"));
    }
}
