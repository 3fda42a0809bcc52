package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A named client gives up a wait, and makes it again. The deployed {@code take} shows in which order waits are served. */
class ResumedWaitStoriesTest extends Story {
    private static final String TURNS = TAG + "turns";

    private final SimulatedClient early = clientNamed("ada", b);
    private final SimulatedClient late = clientNamed("bob", c);

    @BeforeEach
    void deploy() {
        Map<String, ?> methods = Map.of("turn", Map.of("add", "changes", "take", "waits"));
        cluster.operator().changeEveryGroup("deploy", List.of(1, new byte[1], methods), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        assertReturns(turn(), 1);
    }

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
    void soDoesAStep() {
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
        for (int tries = 0; tries < 12; tries++) {
            giveUp(limited(10));
        }
        world.runFor(10 * SECOND);
        assertReturns(turn(), 2);
        assertReturns(turn(), 3);
    }

    @Test
    void aTakeWhoseResumptionIsHeldUpPastItsOldLimitEndsThere() {
        giveUp(limited(2));
        early.openSockets().forEach(socket -> socket.stallCalls(2 * SECOND));
        Answer resumed = take(early, limited(60));
        early.process().pause();
        world.runFor(3 * SECOND);
        assertReturns(turn(), 2);
        assertReturns(turn(), 3);
        early.process().resume();
        assertThat(resultOf(resumed).status()).isEqualTo(Status.WAIT_LIMIT);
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
        assertReturns(turn(), 2);
        assertReturns(turn(), 4);
        assertReturns(resumed, 3);
        assertReturns(later, 5);
    }

    private Answer turn() {
        SimulatedClient client = clientOf(a);
        return client.follow(client.muster().callAsync("turn", TURNS, "add"));
    }

    private static Answer take(SimulatedClient client, Muster view) {
        return client.follow(view.awaitAsync("turn", TURNS, "take"));
    }
}
