package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingStoriesTest extends Story {
    private static ModelRequest await(int parties) {
        return ModelRequest.of("barrier", TAG + "step", "await", parties);
    }

    private static ModelRequest latch(String method, Object... arguments) {
        return ModelRequest.of("latch", TAG + "done", method, arguments);
    }

    @Test
    void aRetryThatLandsInTheNextRoundAddsNothingToIt() {
        Answer fast = send(await(2));
        SimulatedClient slow = clientOf(b);
        Answer unheard = callAndLoseTheReply(slow, await(2));
        slow.process().pause();
        assertReturns(fast, 0);
        Answer nextRound = send(await(2));
        untilWaiting(1);

        slow.process().resume();
        assertReturns(unheard, 0);
        assertNoAnswerFor(3 * SECOND, nextRound);
    }

    @Test
    void brokenConnectionsReleaseNobody() {
        Answer[] waiters = {send(await(3)), send(await(3))};
        for (int i = 0; i < 5; i++) {
            untilWaiting(2);
            cluster.liveClients().forEach(client -> client.socket().sever());
            assertNoAnswerFor(SECOND, waiters);
        }
        assertReturns(send(await(3)), 0);
        Stream.of(waiters).forEach(waiter -> assertReturns(waiter, 0));
    }

    @Test
    void aPartyThatGivesUpAsTheLastArrivesEitherCountsOrDoesNot() {
        List<Status> outcomes = IntStream.range(35, 75)
                .mapToObj(lastArrivalMillis -> {
                    Answer impatient = send(await(2).withWaitLimit(50));
                    world.runFor(lastArrivalMillis * MILLISECOND);
                    ModelResult last = call(await(2).withWaitLimit(100));
                    assertThat(resultOf(impatient)).isEqualTo(last);
                    return last.status();
                })
                .toList();
        assertThat(outcomes).containsOnly(Status.OK, Status.WAIT_LIMIT);
    }

    @Test
    void aPartyThatDiesStillCounts() {
        SimulatedClient doomed = clientOf(a);
        doomed.call(await(2));
        untilWaiting(1);
        doomed.kill();
        world.runFor(5 * SECOND);
        assertReturns(send(await(2)), 0);
    }

    @Test
    void waitersOutliveThePrimaryOnAReplicaBuiltFromASnapshot() {
        b.crash();
        List<Answer> waiters = Stream.generate(() -> send(await(60))).limit(59).toList();
        untilWaiting(59);
        add(100);
        b.start();
        until(b, Moment.REFILL_BEGUN);
        untilHealthy();

        a.crash();
        assertThat(primary()).isEqualTo(b);
        assertReturns(send(ADD), 101);
        assertThat(waiters).noneMatch(Answer::isGiven);
        assertReturns(send(await(60)), 0);
        waiters.forEach(waiter -> assertReturns(waiter, 0));
    }

    @Test
    void anOldRetryDoesNotTouchALatchThatWasDeletedAndMadeAgain() {
        call(latch("init", 2));
        Answer waiter = send(latch("await"));
        untilWaiting(1);
        SimulatedClient slow = clientOf(b);
        Answer unheard = callAndLoseTheReply(slow, latch("count-down"));
        slow.process().pause();
        call(latch("delete"));
        assertThat(resultOf(waiter).status()).isEqualTo(Status.DELETED);
        assertThat(replicaOn(a).objects()).isZero();
        call(latch("init", 2));

        slow.process().resume();
        assertReturns(unheard, 1);
        assertReturns(send(latch("count")), 2);
    }

    private void untilWaiting(int waiters) {
        within(5 * SECOND, () -> replicaOn(a).waiters() == waiters);
    }
}
