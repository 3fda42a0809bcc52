package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Parties that share a client without a name, and give up their waits. */
class SharedBarrierTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);
    private final Barrier step = muster.barrier("step", 3);
    private final Barrier hasty = muster.withDeadline(Duration.ofSeconds(1)).barrier("step", 3);

    @Test
    void aPartyNeverGetsTheReleaseOfAnotherThatGaveUpAndIsToldWhatToWrite() {
        var ada = hasty.awaitAsync();
        var bob = step.awaitAsync();
        List<Received> arrivals = cluster.takeAll();
        cluster.run(1000);
        assertUnknown(ada, Status.NO_ANSWER);
        arrivals.forEach(arrival -> arrival.answer(0));
        assertThat(bob).isCompletedWithValue(0L);

        assertThatThrownBy(step.awaitAsync()::join)
                .hasCauseInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("barrier 'step'", "await(party, round)", "awaitRound");
        cluster.assertNothingSent();
    }

    @Test
    void waitsAreRefusedUntilEveryArrivalThatWasGivenUpHasComeToNothing() {
        hasty.awaitAsync();
        hasty.awaitAsync();
        List<Received> arrivals = cluster.takeAll();
        cluster.run(1000);

        arrivals.get(0).refuse(Status.ABORTED);
        assertThat(step.awaitAsync()).isCompletedExceptionally();
        arrivals.get(1).refuse(Status.ABORTED);
        assertThat(step.awaitAsync()).isNotDone();
    }

    @Test
    void aRelaysRefusalOfARetryDoesNotShowThatTheArrivalIsGone() {
        hasty.awaitAsync();
        Received first = cluster.next();
        cluster.run(1000);
        first.connection().breakOff();
        cluster.next().refuse(Status.DENIED);
        assertThat(step.awaitAsync()).isCompletedExceptionally();
    }

    @Test
    void anArrivalThatWasNeverSentKeepsNobodyOut() {
        cluster.down.addAll(cluster.listed);
        var unsent = hasty.awaitAsync();
        cluster.run(1000);
        assertDidNotHappen(unsent, Status.NOT_SENT);
        assertThat(step.awaitAsync()).isNotDone();
    }

    @Test
    void aDeleteDoesNotCoverAnArrivalThatWasGivenUpAfterItWasSent() {
        var early = step.arriveAsync();
        var late = step.arriveAsync();
        cluster.takeAll();
        early.cancel(false);
        step.deleteAsync();
        Received delete = cluster.next();
        late.cancel(false);
        delete.answer(true);
        assertThat(step.awaitAsync()).isCompletedExceptionally();
    }

    @Test
    void aPartyThatPollsByNameKeepsOnlyItsLatestArrivalsUnderWay() {
        for (int i = 0; i < 1100; i++) {
            var wait = step.awaitAsync("ada", 0);
            cluster.next();
            wait.cancel(false);
        }
        cluster.connections.get(0).breakOff();
        assertThat(cluster.takeAll()).hasSize(1024);
    }
}
