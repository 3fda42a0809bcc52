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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The calls stay out of the history, since a recorded wait is always resumed with the limit that it began with. */
class ResumedWaitStoriesTest extends Story {
    private static final String JOBS = TAG + "jobs";

    private final SimulatedClient early = clientOf(b);
    private final SimulatedClient late = clientOf(c);

    @Test
    void aResumedTakeKeepsItsPlace() {
        assertKeepsItsPlaceIfBegunThrough(early.muster());
    }

    @Test
    @ExpectedToFail("the group withdraws the take at its old limit, and the client makes it again at the back")
    void aTakeResumedWithNoLimitKeepsItsPlacePastItsOldLimit() {
        assertKeepsItsPlaceIfBegunThrough(early.muster().withWaitLimit(Duration.ofSeconds(4)));
    }

    private void assertKeepsItsPlaceIfBegunThrough(Muster view) {
        Answer givenUp = take(early, view.withDeadline(Duration.ofSeconds(1)));
        assertThat(resultOf(givenUp)).isEqualTo(ModelResult.NO_ANSWER);
        Answer resumed = take(early, early.muster());
        assertNoAnswerFor(SECOND, resumed);
        Answer later = take(late, late.muster());
        assertNoAnswerFor(5 * SECOND, resumed, later);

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
