package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.api.Test;

/** A group in which nothing happens but the passing of time. */
class QuietClockTest extends Story {
    @Test
    void aFailoverGivesALimitNoMoreThanItsOwnTimeAndASecond() {
        Answer take =
                clientOnlyOf(c).call(ModelRequest.of("queue", "jobs", "take").withWaitLimit(40_000));
        assertNoAnswerFor(35 * SECOND, take);
        restart(a);
        assertNoAnswerFor(4900 * MILLISECOND, take);
        within(4 * SECOND, take::isGiven);
        assertThat(take.result().status()).isEqualTo(Status.WAIT_LIMIT);
    }

    @Test
    void itLogsNothingWhileNoTimeIsRunningOut() {
        add(1);
        world.runFor(10 * SECOND);
        long applied = replicaOn(a).appliedIndex();
        world.runFor(10 * SECOND);
        assertThat(replicaOn(a).appliedIndex()).isLessThanOrEqualTo(applied + 1);
    }
}
