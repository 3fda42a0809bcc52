package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Anonymous parties that share a client. Only one thread runs at a time. */
class SharedBarrierTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Barrier step =
            threeNodes().build(cluster).withDeadline(Duration.ofSeconds(2)).barrier("step", 3);
    private final List<ExecutorService> threads = new ArrayList<>();

    @AfterEach
    void endThreads() {
        threads.forEach(ExecutorService::shutdownNow);
    }

    @Test
    void aThreadThatHasPassedDoesNotGetTheReleaseOfOneThatPaused() {
        ExecutorService ada = newThread();
        ExecutorService bob = newThread();
        var late = blockOn(ada);
        Received adas = cluster.next();
        cluster.run(1500);
        var passed = blockOn(bob);
        Received bobs = cluster.next();
        cluster.run(1000);
        assertThat(late.handle((round, failure) -> failure).join()).hasCauseInstanceOf(OutcomeUnknownException.class);
        adas.answer(0);
        bobs.answer(0);
        assertThat(passed.join()).isZero();

        var nextRound = blockOn(bob);
        assertThat(cluster.next().call().operation()).isEqualTo("barrier step await [3]");
        var resumed = blockOn(ada);
        cluster.next().answer(Map.of("round", 1));
        assertThat(resumed.join()).isZero();
        assertThat(nextRound).isNotDone();
    }

    @Test
    @ExpectedToFail("a party is known by its thread, so one that moves to another's gets that one's release")
    void aPartyThatHasPassedMayGoOnInThePoolThreadOfOneThatPaused() {
        ExecutorService adasThread = newThread();
        var late = blockOn(adasThread);
        Received adas = cluster.next();
        cluster.run(1500);
        var passed = blockOn(newThread());
        Received bobs = cluster.next();
        cluster.run(1000);
        late.handle((round, failure) -> failure).join();
        adas.answer(0);
        bobs.answer(0);
        passed.join();

        blockOn(adasThread);
        assertThat(cluster.next().call().operation()).isEqualTo("barrier step await [3]");
    }

    @Test
    void aLonePartyMayRepeatItsArrivalOnAnotherThread() {
        var late = blockOn(newThread());
        Received sent = cluster.next();
        cluster.run(2000);
        late.handle((round, failure) -> failure).join();

        var repeat = blockOn(newThread());
        cluster.assertNothingSent();
        sent.answer(0);
        assertThat(repeat.join()).isZero();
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

        assertThat(step.awaitAsync().handle((round, failure) -> failure).getNow(null))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("name the parties");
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

    private ExecutorService newThread() {
        cluster.mayBlock = true;
        threads.add(Executors.newSingleThreadExecutor());
        return threads.get(threads.size() - 1);
    }

    /** Returns once the thread is blocked in its wait. */
    private CompletableFuture<Long> blockOn(ExecutorService party) {
        CompletableFuture<Thread> begun = new CompletableFuture<>();
        CompletableFuture<Long> round = CompletableFuture.supplyAsync(
                () -> {
                    begun.complete(Thread.currentThread());
                    return step.await();
                },
                party);
        while (begun.join().getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return round;
    }
}
