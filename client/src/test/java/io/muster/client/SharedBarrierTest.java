package io.muster.client;

import static io.muster.client.OwnThread.on;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Anonymous parties that share a client. Only one thread runs at a time. */
class SharedBarrierTest {
    private static final String AWAIT = "barrier step await [3]";

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);
    private final Barrier step = muster.withDeadline(Duration.ofSeconds(2)).barrier("step", 3);
    private final OwnThread ada = new OwnThread();
    private final OwnThread bob = new OwnThread();
    private final ExecutorService pool = Executors.newSingleThreadExecutor();

    @AfterEach
    void endThreads() {
        ada.close();
        bob.close();
        pool.shutdownNow();
    }

    @Test
    void aThreadThatHasPassedDoesNotGetTheReleaseOfOneThatPaused() {
        bobPassesWhileAnotherPausesOn(ada);

        var nextRound = waitOn(bob);
        assertThat(cluster.next().call().operation()).isEqualTo(AWAIT);
        var resumed = waitOn(ada);
        cluster.next().answer(Map.of("round", 1));
        assertThat(resumed).isCompletedWithValue(0L);
        assertThat(nextRound).isNotDone();
    }

    @Test
    void aPoolsThreadMayByNowRunThePartyThatHasPassedAndIsRefused() {
        bobPassesWhileAnotherPausesOn(pool);

        assertRefused(waitOn(pool));
    }

    @Test
    void aLonePartyInAPoolRepeatsItsArrivalRoundAfterRound() {
        for (long round = 0; round < 3; round++) {
            Received sent = giveUpOn(pool);
            var repeat = waitOn(pool);
            cluster.assertNothingSent();
            sent.answer(round);
            assertThat(repeat).isCompletedWithValue(round);
        }
    }

    @Test
    void aLonePartyMayRepeatItsArrivalInCallbacksOnOtherThreads() {
        var first = waitOn(ada);
        var last = first.exceptionallyCompose(cancelled -> step.awaitAsync())
                .exceptionallyCompose(overdue -> step.awaitAsync());
        Received sent = cluster.next();
        on(bob, () -> first.cancel(false));
        cluster.run(2000);

        cluster.assertNothingSent();
        sent.answer(0);
        assertThat(last).isCompletedWithValue(0L);
    }

    @Test
    void aThreadThatMayBeTheSamePartyOrAnotherIsNeitherCountedNorReleased() {
        giveUpOn(ada).answer(0);

        var stranger = on(bob, muster.barrier("step", 3)::awaitAsync);
        cluster.run(5000);
        assertRefused(stranger);
    }

    @Test
    void aThreadIsAFurtherPartyOnceTheArrivalsOwnThreadHasRepeatedIt() {
        Received adas = giveUpOn(ada);
        var further = waitOn(bob);
        cluster.assertNothingSent();

        var repeat = waitOn(ada);
        cluster.next().answer(0);
        adas.answer(0);
        assertThat(further).isCompletedWithValue(0L);
        assertThat(repeat).isCompletedWithValue(0L);
    }

    @Test
    void threadsThatPollAndNeverMeetAreToldSo() {
        giveUpOn(ada);
        waitOn(bob).cancel(false);
        waitOn(ada).cancel(false);

        assertRefused(waitOn(bob));
    }

    @Test
    @ExpectedToFail("parties that take turns on one thread make the very calls of a lone party that repeats its wait")
    void partiesThatPollOnOneThreadAreBothCountedOrToldSo() {
        giveUpOn(pool);

        if (!waitOn(pool).isCompletedExceptionally()) {
            assertThat(cluster.next().call().operation()).isEqualTo(AWAIT);
        }
    }

    @Test
    void aThreadThatPassedByArriveDoesNotGetTheReleaseOfOneThatPaused() {
        Received adas = giveUpOn(ada);
        on(bob, step::arriveAsync);
        cluster.next().answer(0);
        adas.answer(0);

        waitOn(bob);
        assertThat(cluster.next().call().operation()).isEqualTo(AWAIT);
    }

    @Test
    void anArrivalThatWasAbortedKeepsNoThreadOut() {
        giveUpOn(ada).refuse(Status.ABORTED);

        waitOn(bob);
        assertThat(cluster.next().call().operation()).isEqualTo(AWAIT);
    }

    @Test
    void anArrivalKeepsItsThreadHoweverManyBarriersFollow() {
        Received sent = giveUpOn(ada);
        for (int i = 0; i < 300; i++) {
            muster.barrier("other-" + i, 2).arriveAsync();
            cluster.next().answer(0);
        }

        var repeat = waitOn(ada);
        sent.answer(0);
        assertThat(repeat).isCompletedWithValue(0L);
    }

    @Test
    void aWaitIsRefusedIfItMayBeFromAPartyThatHasPassedOrOneThatHasNot() {
        var cancelled = step.awaitAsync();
        Received first = cluster.next();
        step.awaitAsync();
        Received second = cluster.next();
        cancelled.cancel(false);
        first.answer(0);
        second.answer(0);

        assertRefused(step.awaitAsync());
    }

    @Test
    void aPartyThatArrivedAgainBeforeAnotherHeardOfTheLastRoundMayRepeatItsArrival() {
        step.awaitAsync();
        Received first = cluster.next();
        step.awaitAsync();
        Received second = cluster.next();
        first.answer(0);
        var early = step.awaitAsync();
        Received third = cluster.next();
        second.answer(0);
        early.cancel(false);

        var repeat = step.awaitAsync();
        third.answer(1);
        assertThat(repeat).isCompletedWithValue(1L);
    }

    private void bobPassesWhileAnotherPausesOn(Executor thread) {
        var late = waitOn(thread);
        Received others = cluster.next();
        cluster.run(1500);
        var passed = waitOn(bob);
        Received bobs = cluster.next();
        cluster.run(1000);
        ScriptedCluster.assertUnknown(late, Status.NO_ANSWER);
        others.answer(0);
        bobs.answer(0);
        assertThat(passed).isCompletedWithValue(0L);
    }

    private CompletableFuture<Long> waitOn(Executor thread) {
        return on(thread, step::awaitAsync);
    }

    private Received giveUpOn(Executor thread) {
        var late = waitOn(thread);
        Received sent = cluster.next();
        cluster.run(2000);
        ScriptedCluster.assertUnknown(late, Status.NO_ANSWER);
        return sent;
    }

    private void assertRefused(CompletableFuture<Long> wait) {
        cluster.assertNothingSent();
        assertThat(wait.handle((round, failure) -> failure).getNow(null))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("name the parties");
    }
}
