package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClosingTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);

    @Test
    void aTakeIsWithdrawnUnderItsOwnIdentityAndAnArrivalIsNot() {
        var arrival = muster.barrier("step", 2).awaitAsync();
        cluster.next();
        var take = muster.queue("jobs").takeAsync();
        Received original = cluster.next();
        muster.close();
        assertUnknown(arrival, Status.NO_ANSWER);
        assertDidNotHappen(muster.counter("late").getAsync(), Status.NOT_SENT);

        Received withdrawal = cluster.next();
        cluster.assertNothingSent();
        assertThat(withdrawal.call().view().isWithdrawal()).isTrue();
        assertThat(withdrawal.call().identity()).isEqualTo(original.call().identity());
        withdrawal.refuse(Status.WITHDRAWN);
        assertDidNotHappen(take, Status.WITHDRAWN);
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
    }

    @Test
    void anItemThatCameFirstIsDeliveredEvenThroughAnotherNode() {
        var take = muster.queue("jobs").takeAsync();
        cluster.next();
        muster.close();
        cluster.next().connection().breakOff();
        cluster.next().answer("job");
        assertThat(take).isCompletedWithValue("job");
    }

    @Test
    void aTakeWhoseCallerGaveUpIsWithdrawnToo() {
        var take = muster.queue("jobs").takeAsync();
        cluster.next();
        take.cancel(false);
        muster.close();
        assertThat(cluster.next().call().view().isWithdrawal()).isTrue();
    }

    @Test
    void aNamedClientWithdrawsATakeThatItGaveUpAndSaysIfItWasServed() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var take = ada.queue("jobs").takeAsync();
        Received original = cluster.next();
        take.cancel(false);
        ada.close();
        Received withdrawal = cluster.next();
        assertThat(withdrawal.call().view().isWithdrawal()).isTrue();
        assertThat(withdrawal.call().identity()).isEqualTo(original.call().identity());
        withdrawal.answer("job");
        cluster.assertNothingSent();
        assertThat(cluster.reported).singleElement().asString().contains("jobs", "only a rerun");
    }

    @Test
    void anAcquireThatFoundNoRoomIsWithdrawnSinceAnotherCopyMayFindSome() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var acquire = ada.awaitAsync("semaphore", "gpus", "acquire", 1);
        Received original = cluster.next();
        original.refuse(Status.NO_ROOM);
        assertUnknown(acquire, Status.NO_ROOM);
        ada.close();
        Received withdrawal = cluster.next();
        assertThat(withdrawal.call().view().isWithdrawal()).isTrue();
        assertThat(withdrawal.call().identity()).isEqualTo(original.call().identity());
        assertThat(withdrawal.call().view().attempt())
                .isEqualTo(original.call().view().attempt());
        withdrawal.refuse(Status.WITHDRAWN);
        assertThat(cluster.reported).isEmpty();
    }

    @Test
    void aWithdrawalWithoutRoomIsReportedUnlessItsCallHadNoneEither() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        ada.step("refused").queue("full").takeAsync();
        cluster.next().refuse(Status.NO_ROOM);
        ada.step("unanswered").queue("jobs").takeAsync();
        cluster.next();
        ada.close();
        cluster.next().refuse(Status.NO_ROOM);
        cluster.next().refuse(Status.NO_ROOM);
        assertThat(cluster.reported).singleElement().asString().contains("jobs").doesNotContain("full");
    }

    @Test
    void aTakeThatFoundNoRoomIsNotWithdrawnOnceItIsRepeatedOrACheckpointGivesItUp() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        ada.queue("jobs").takeAsync();
        cluster.next().refuse(Status.NO_ROOM);
        ada.queue("jobs").takeAsync();
        cluster.next().answer("job");
        ada.queue("jobs").takeAsync();
        cluster.next().refuse(Status.NO_ROOM);
        var saved = ada.checkpointAsync(new byte[1]);
        for (int walk = 0; walk < 2; walk++) {
            cluster.next().answer(List.of(1, 1 << 20, 0));
        }
        cluster.next().answer(null);
        assertThat(saved).isCompleted();
        ada.close();
        cluster.assertNothingSent();
        assertThat(cluster.reported).isEmpty();
    }

    @Test
    void bothTriesOfATakeAreWithdrawnIfAResumeCameBetween() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var take = ada.step("first").queue("jobs").takeAsync();
        int first = cluster.next().call().view().attempt();
        take.cancel(false);
        ada.resumeAsync();
        cluster.next().answer(null);
        take = ada.step("first").queue("jobs").takeAsync();
        int second = cluster.next().call().view().attempt();
        take.cancel(false);

        ada.close();

        assertThat(List.of(cluster.next(), cluster.next()))
                .map(withdrawal -> withdrawal.call().view().attempt())
                .containsExactly(second, first);
    }

    @Test
    void aTakeThatWasRepeatedIsNotWithdrawn() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var take = ada.step("first").queue("jobs").takeAsync();
        cluster.next();
        take.cancel(false);
        take = ada.step("first").queue("jobs").takeAsync();
        cluster.next().answer("job");
        assertThat(take).isCompletedWithValue("job");
        ada.close();
        cluster.assertNothingSent();
        assertThat(cluster.reported).isEmpty();
    }

    @Test
    void anItemInHandIsOfferedForLongerAndItsLossIsReported() {
        var take = muster.queue("jobs").takeAsync();
        Received original = cluster.next();
        take.cancel(false);
        original.answer("job");
        muster.close();
        Received put = cluster.next();
        cluster.run(10_000);
        assertThat(cluster.reported).isEmpty();
        put.refuse(Status.NO_ROOM);
        assertThat(cluster.reported).singleElement().asString().contains("jobs", "may be lost");
        assertThat(((OutcomeUnknownException) cluster.reported.get(0)).items()).containsExactly("job");
    }

    @Test
    void anItemWhoseReplyWasLostIsPutBackAfterAnOutage() {
        var take = muster.queue("jobs").takeAsync();
        Received original = cluster.next();
        take.cancel(false);
        cluster.down.addAll(List.of("a:1", "b:1", "c:1"));
        original.connection().breakOff();
        muster.close();
        cluster.run(10_000);
        cluster.down.clear();
        for (int before = cluster.connections.size(); cluster.connections.size() == before; ) {
            cluster.run(10);
        }

        cluster.next().answer("job");
        Received put = cluster.next();
        assertThat(put.call().operation()).isEqualTo("queue jobs put [job]");
        put.answer(1);
        assertThat(cluster.reported).isEmpty();
    }

    @Test
    void aWithdrawalThatNobodyAnswersOrWaitsForIsReported() {
        var take = muster.queue("jobs").takeAsync();
        cluster.next();
        take.cancel(false);
        muster.close();
        cluster.run(30_000);
        assertThat(cluster.reported).singleElement().asString().contains("could not be withdrawn");
    }

    @Test
    void closingEndsThoughNobodyAnswers() {
        var take = muster.queue("jobs").takeAsync();
        cluster.next();
        muster.close();
        cluster.run(30_000);
        assertUnknown(take, Status.NO_ANSWER);
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
        assertThat(cluster.reported).singleElement().asString().contains("could not be withdrawn");
    }

    @Test
    void aLeaseThatCameForAResumedAcquireAsItsClientClosedIsReleased() {
        var first = muster.semaphore("gpus").acquireAsync(1);
        cluster.next();
        first.cancel(false);
        var second = muster.semaphore("gpus").acquireAsync(1);
        muster.close();
        cluster.next().answer(7);
        assertUnknown(second, Status.NO_ANSWER);
        assertThat(cluster.next().call().operation()).isEqualTo("semaphore gpus release [7]");
    }

    @Test
    void aLeaseThatCouldNotBeConfirmedIsReleased() {
        var first = muster.semaphore("gpus").acquireAsync(1);
        Received original = cluster.next();
        first.cancel(false);
        original.answer(7);
        var second = muster.semaphore("gpus").acquireAsync(1);
        cluster.next().refuse(Status.FULL);
        assertUnknown(second, Status.FULL);
        muster.close();
        assertThat(cluster.next().call().operation()).isEqualTo("semaphore gpus release [7]");
    }

    @Test
    void aRerunsAcquireIsInDoubtIfThereIsNoRoomToAskForItsLease() {
        var acquire =
                threeNodes().clientName("ada").build(cluster).semaphore("gpus").acquireAsync(1);
        cluster.next().refuse(Status.CONFIRM, "7");
        cluster.next().refuse(Status.FULL);
        assertUnknown(acquire, Status.FULL);
    }

    @Test
    void aNamedClientSaysThatItsAcquireWasServedAsItClosed() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var acquire = ada.semaphore("gpus").acquireAsync(1);
        cluster.next();
        ada.close();
        cluster.next().refuse(Status.CONFIRM);
        assertUnknown(acquire, Status.NO_ANSWER);
        assertThat(cluster.reported).singleElement().asString().contains("gpus", "only a rerun");
    }

    @Test
    void aNamedClientMakesACallAgainThatAnotherRunOfItHasWithdrawn() {
        var take = threeNodes().clientName("ada").build(cluster).queue("jobs").takeAsync();
        cluster.next().refuse(Status.WITHDRAWN);
        cluster.next().answer("job");
        assertThat(take).isCompletedWithValue("job");
    }

    @Test
    void aChainThatFinishedAfterItWasGivenUpIsReportedAtOnce() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var chain = ada.chainAsync(next -> next.queue("jobs").takeAsync());
        cluster.next();
        chain.cancel(false);
        ada.close();
        cluster.next().answer("job");

        assertThat(cluster.connections).allMatch(connection -> connection.closed);
        assertThat(cluster.reported).singleElement().asString().contains("queue jobs take");
    }

    @Test
    void anAcquireWhoseCallerWasToldThatItExpiredIsReported() {
        var acquire = muster.semaphore("gpu").acquireAsync(1);
        cluster.next().refuse(Status.EXPIRED);
        assertUnknown(acquire, Status.EXPIRED);
        muster.close();
        assertThat(cluster.reported).singleElement().asString().contains("semaphore gpu acquire");
    }

    @Test
    void anItemThatComesAfterCompleteOnTimeoutIsPutBack() {
        var take = muster.queue("jobs").takeAsync();
        Received sent = cluster.next();
        assertThat(take.completeOnTimeout("none", 1, TimeUnit.MILLISECONDS)
                        .copy()
                        .join())
                .isEqualTo("none");
        sent.answer("job");
        muster.close();
        assertThat(cluster.next().call().operation()).isEqualTo("queue jobs put [job]");
    }

    @Test
    void aRerunThatGaveUpWaitingForItsOldLeaseHoldsNothing() {
        Muster ada = threeNodes().clientName("ada").build(cluster);
        var acquire = ada.semaphore("lock").acquireAsync(1);
        cluster.next().refuse(Status.CONFIRM, "7");
        cluster.next();
        acquire.cancel(false);

        Received last = cluster.next();
        assertThat(last.call().view().waitLimitMillis()).isZero();
        assertThat(last.call().view().isWithdrawal()).isFalse();
        last.refuse(Status.WAIT_LIMIT);
        ada.close();
        assertThat(cluster.connections).allMatch(connection -> connection.closed);
        assertThat(cluster.reported).isEmpty();
    }
}
