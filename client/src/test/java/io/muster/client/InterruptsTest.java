package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A numbered call runs once, although its caller stops waiting for it and makes it again. */
class InterruptsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);
    private final Counter trees = ada.counter("trees");

    interface Action {
        void on(CompletableFuture<?> future) throws Exception;
    }

    InterruptsTest() {
        cluster.mayBlock = true;
    }

    @Test
    void anInterruptedBlockingCallIsGivenUpAndItsRepeatKeepsItsNumber() {
        Thread.currentThread().interrupt();
        assertThatExceptionOfType(OutcomeUnknownException.class).isThrownBy(trees::incrementAndGet);
        assertThat(Thread.interrupted()).isTrue();

        assertNextAddIs("ada#1");
    }

    @Test
    void anInterruptJustBehindABlockingCallLeavesItsResultAndRefusesItsRepeat() {
        long count = trees.block(() -> {
            var add = trees.incrementAndGetAsync();
            cluster.next().answer(1);
            Thread.currentThread().interrupt();
            return add;
        });
        assertThat(Thread.interrupted()).isTrue();
        assertThat(count).isEqualTo(1);

        assertRefused(trees.incrementAndGetAsync());
    }

    static Stream<Named<Action>> waysToStopWaiting() {
        return Stream.of(
                Named.of("a timeout", InterruptsTest::timeOut),
                Named.of("an interrupt", future -> interrupt(future, CompletableFuture::get)),
                Named.of("an interrupt of a timed wait", future -> interrupt(future, same -> same.get(9, SECONDS))));
    }

    @ParameterizedTest
    @MethodSource("waysToStopWaiting")
    void aCallThatGoesOnIsNotRepeatedUntilItHasBeenRead(Action stopWaiting) throws Exception {
        var add = trees.incrementAndGetAsync();
        Received sent = cluster.next();
        stopWaiting.on(add);
        assertRefused(trees.incrementAndGetAsync());

        sent.answer(1);
        assertThat(add.isDone()).isTrue();
        assertThat(add.cancel(true)).isFalse();
        assertRefused(trees.incrementAndGetAsync());

        assertThat(add.join()).isEqualTo(1);
        assertNextAddIs("ada#2");
    }

    static Stream<Named<Action>> waysToRead() {
        return Stream.of(
                Named.of("get", CompletableFuture::get),
                Named.of("a timed get", future -> future.get(0, SECONDS)),
                Named.of("getNow", future -> future.getNow(null)));
    }

    @ParameterizedTest
    @MethodSource("waysToRead")
    void aProgramMayPollAFuture(Action read) throws Exception {
        var add = trees.incrementAndGetAsync();
        timeOut(add);
        cluster.next().answer(1);
        read.on(add);

        assertNextAddIs("ada#2");
    }

    @Test
    void oneThatIsCancelledInTimeIsRepeatedUnderItsNumber() {
        var add = trees.incrementAndGetAsync();
        cluster.next();
        timeOut(add);
        assertThat(add.cancel(true)).isTrue();

        assertNextAddIs("ada#1");
    }

    @Test
    void otherCallsGoOnButNoCheckpointUntilAResume() {
        timeOut(trees.incrementAndGetAsync());
        cluster.next().answer(1);
        var other = trees.getAsync();
        cluster.next().answer(1);
        assertThat(other).isCompletedWithValue(1L);
        assertRefused(trees.incrementAndGetAsync());
        assertRefused(ada.checkpointAsync(new byte[1]));

        ada.resumeAsync();
        cluster.next().answer(null);

        assertNextAddIs("ada#1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsAChainOrAPollRepeated(boolean isChain) {
        Function<Muster, CompletableFuture<?>> call = client -> isChain
                ? client.chainAsync(next -> next.counter("trees").incrementAndGetAsync())
                : client.queue("jobs").pollAsync();
        timeOut(call.apply(ada));
        cluster.takeAll();

        assertRefused(call.apply(ada));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsAChainWhoseCallerStoppedWaitingForOneOfItsCalls(boolean readsWholeChain) {
        List<CompletableFuture<Long>> adds = new ArrayList<>();
        Function<Muster, CompletableFuture<Long>> calls = next -> {
            adds.add(next.counter("trees").incrementAndGetAsync());
            return adds.get(adds.size() - 1);
        };
        var chain = ada.chainAsync(calls);
        timeOut(adds.get(0));
        cluster.next().answer(1);
        assertRefused(ada.chainAsync(calls));

        assertThat((readsWholeChain ? chain : adds.get(0)).join()).isEqualTo(1);
        assertThat(ada.chainAsync(calls)).isNotDone();
    }

    @Test
    void norIsOneOfAChainsCallsRepeatedByItselfOrInAnotherChain() {
        timeOut(ada.chainAsync(InterruptsTest::addLeafAndTree));
        cluster.takeAll();

        assertRefused(trees.incrementAndGetAsync());
        assertRefused(ada.chainAsync(next -> next.counter("trees").incrementAndGetAsync()));
        assertThat(ada.chainAsync(next -> next.counter("roots").incrementAndGetAsync()))
                .isNotDone();
    }

    @Test
    void norIsACallRepeatedInAChain() {
        timeOut(trees.incrementAndGetAsync());
        cluster.takeAll();

        assertRefused(ada.chainAsync(InterruptsTest::addLeafAndTree));
    }

    @Test
    void aStepMayBeRepeatedAtOnce() {
        Counter step = ada.step("claim").counter("trees");
        timeOut(step.incrementAndGetAsync());
        step.incrementAndGetAsync();

        assertThat(cluster.takeAll()).map(each -> each.call().identity()).containsExactly("ada/claim", "ada/claim");
    }

    static Stream<Named<Action>> waysToLeaveADerivedFuture() {
        return Stream.concat(
                waysToStopWaiting(),
                Stream.of(
                        Named.of("cancel", future -> future.cancel(true)),
                        Named.of("orTimeout", future -> assertThatThrownBy(future.orTimeout(0, SECONDS)::join))));
    }

    @ParameterizedTest
    @MethodSource("waysToLeaveADerivedFuture")
    void norIsACallRepeatedWhoseCallerLeftADerivedFuture(Action leave) throws Exception {
        var add = trees.incrementAndGetAsync();
        Received sent = cluster.next();
        leave.on(add.thenApply(count -> count + 1).thenApply(String::valueOf));
        assertRefused(trees.incrementAndGetAsync());
        sent.answer(1);
        assertRefused(trees.incrementAndGetAsync());

        assertThat(add.join()).isEqualTo(1);
        assertNextAddIs("ada#2");
    }

    @Test
    void aProgramMayPollADerivedFutureWhoseStagesMakeEqualCalls() {
        var twice = trees.incrementAndGetAsync().thenCompose(first -> trees.incrementAndGetAsync());
        for (long count = 1; count <= 2; count++) {
            timeOut(twice);
            cluster.next().answer(count);
        }

        assertThat(twice.join()).isEqualTo(2);
        assertNextAddIs("ada#3");
    }

    @Test
    void alsoIfThoseStagesRunLaterOnAnExecutor() {
        List<Runnable> stages = new ArrayList<>();
        var twice = trees.incrementAndGetAsync().thenComposeAsync(first -> trees.incrementAndGetAsync(), stages::add);
        timeOut(twice);
        cluster.next().answer(1);
        stages.get(0).run();
        cluster.next().answer(2);
        List.copyOf(stages.subList(1, stages.size())).forEach(Runnable::run);

        assertThat(twice.join()).isEqualTo(2);
    }

    @Test
    void anotherThreadsEqualCallGoesOnThroughAStall() {
        var first = addOnAnotherThread();
        Received sent = cluster.next();
        cluster.run(1000);

        var second = trees.incrementAndGetAsync();
        sent.answer(1);
        cluster.next().answer(2);
        assertThat(Stream.of(first, second)).map(CompletableFuture::join).containsExactly(1L, 2L);
    }

    @Test
    void threadsThatBeginTogetherOrTakeTurnsAndOneThatPipelinesMakeEqualCalls() {
        var first = trees.incrementAndGetAsync();
        cluster.run(1000);
        var pipelined = trees.incrementAndGetAsync();
        var together = addOnAnotherThread();
        for (long count = 1; count <= 3; count++) {
            cluster.next().answer(count);
        }
        var stalled = trees.incrementAndGetAsync();
        cluster.run(1000);
        var inTurn = addOnAnotherThread();
        for (long count = 4; count <= 5; count++) {
            cluster.next().answer(count);
        }

        assertThat(Stream.of(first, pipelined, together, stalled, inTurn))
                .map(CompletableFuture::join)
                .containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    private CompletableFuture<Long> addOnAnotherThread() {
        return CompletableFuture.supplyAsync(trees::incrementAndGetAsync, task -> new Thread(task).start())
                .join();
    }

    private static CompletableFuture<Long> addLeafAndTree(Muster next) {
        next.counter("leaves").incrementAndGetAsync();
        return next.counter("trees").incrementAndGetAsync();
    }

    private static void timeOut(CompletableFuture<?> future) {
        assertThatExceptionOfType(TimeoutException.class).isThrownBy(() -> future.get(0, SECONDS));
    }

    private static void interrupt(CompletableFuture<?> future, Action wait) {
        Thread.currentThread().interrupt();
        assertThatExceptionOfType(InterruptedException.class).isThrownBy(() -> wait.on(future));
    }

    private void assertRefused(CompletableFuture<?> repeat) {
        assertThat(repeat).isCompletedExceptionally();
        assertThatThrownBy(repeat::join)
                .hasCauseInstanceOf(IllegalStateException.class)
                .hasMessageContaining("read that call's future");
        cluster.assertNothingSent();
    }

    private void assertNextAddIs(String identity) {
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo(identity);
    }
}
