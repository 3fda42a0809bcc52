package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.client.types.SharedType;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ChainTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);
    private final List<CompletableFuture<Long>> links = new ArrayList<>();

    @SharedType("tally")
    public interface Tally {
        int raise(int by);
    }

    /** Adds, waits and reads. */
    private CompletableFuture<Long> round(Muster next) {
        links.clear();
        links.add(next.counter("trees").addAndGetAsync(5));
        links.add(next.barrier("step", 2).awaitAsync());
        links.add(next.counter("trees").getAsync());
        return links.get(2);
    }

    /** All that was sent must be these calls of one frame. */
    private Received sent(String... identities) {
        List<Received> calls =
                Stream.generate(cluster::next).limit(identities.length).toList();
        cluster.assertNothingSent();
        assertThat(calls).map(each -> each.call().identity()).containsExactly(identities);
        assertThat(calls)
                .map(each -> each.call().requestId())
                .containsOnly(calls.get(0).call().requestId());
        return calls.get(0);
    }

    private void assertNextCallIs(String identity) {
        ada.counter("other").getAsync();
        sent(identity);
    }

    @Test
    void theCallsTakeConsecutiveNumbersAndEachGetsItsOwnResult() {
        var chain = ada.chainAsync(this::round);
        Received node = sent("ada#1", "ada#2", "ada#3");
        node.answer(5);
        node.answer(0);
        assertThat(chain).isNotDone();
        node.answer(12);
        assertNextCallIs("ada#4");

        assertThat(chain).isCompletedWithValue(12L);
        assertThat(links).map(CompletableFuture::join).containsExactly(5L, 0L, 12L);
    }

    @Test
    void aBrokenConnectionSendsOnlyTheUnansweredCallsAgain() {
        var chain = ada.chainAsync(this::round);
        Received first = sent("ada#1", "ada#2", "ada#3");
        first.answer(5);
        first.connection().breakOff();

        Received second = sent("ada#2", "ada#3");
        assertThat(second.call().view().isRetry()).isTrue();
        first.answer(99);
        second.answer(0);
        second.answer(12);
        assertThat(chain).isCompletedWithValue(12L);
    }

    @Test
    void aChainThatIsTurnedBackHalfWayGoesOnFromThere() {
        ada.chainAsync(this::round);
        Received node = sent("ada#1", "ada#2", "ada#3");
        node.answer(5);
        node.refuse(Status.NOT_SENT);
        assertThat(sent("ada#2", "ada#3").call().view().isRetry()).isFalse();
    }

    @Test
    void aChainWhoseFirstCallFailsDidNotHappen() {
        var chain = ada.chainAsync(this::round);
        sent("ada#1", "ada#2", "ada#3").refuse(Status.OVERFLOW);

        assertDidNotHappen(chain, Status.OVERFLOW);
        links.forEach(link -> assertDidNotHappen(link, Status.OVERFLOW));
        assertNextCallIs("ada#2");
    }

    @Test
    void aBrokenChainSaysHowFarItGotAndUsesTheNumbersOfTheCallsThatBegan() {
        var chain = ada.chainAsync(this::round);
        Received node = sent("ada#1", "ada#2", "ada#3");
        node.answer(5);
        node.refuse(Status.ABORTED);

        assertThat((ChainBrokenException) failureOf(chain))
                .returns(1, ChainBrokenException::callsDone)
                .returns(Status.ABORTED, ChainBrokenException::status)
                .hasCauseInstanceOf(DidNotHappenException.class);
        assertThat(links.get(0)).isCompletedWithValue(5L);
        assertThat(failureOf(links.get(2))).isSameAs(failureOf(chain));
        assertNextCallIs("ada#3");
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_ROOM", "SUPERSEDED", "DENIED", "CONFLICT"})
    void afterAnUnrecordedRefusalTheWholeChainKeepsItsNumbers(Status status) {
        var refused = ada.chainAsync(this::round);
        Received node = sent("ada#1", "ada#2", "ada#3");
        node.answer(5);
        node.refuse(status);
        assertThat(failureOf(refused).status()).isEqualTo(status);

        ada.chainAsync(this::round);
        sent("ada#1", "ada#2", "ada#3");
    }

    @Test
    void aRepeatAfterADeadlineIgnoresLateReplies() {
        var missed = ada.withDeadline(Duration.ofSeconds(1)).chainAsync(this::round);
        Received late = sent("ada#1", "ada#2", "ada#3");
        late.answer(5);
        cluster.run(1000);
        assertUnknown(missed, Status.NO_ANSWER);
        assertThat(links.get(0)).isCompletedWithValue(5L);
        assertUnknown(links.get(1), Status.NO_ANSWER);

        ada.chainAsync(this::round);
        Received node = sent("ada#1", "ada#2", "ada#3");
        late.answer(0);
        node.answer(5);
        node.answer(0);
        node.answer(12);
        assertThat(links).map(CompletableFuture::join).containsExactly(5L, 0L, 12L);
        assertNextCallIs("ada#4");
    }

    @Test
    void cancellingAChainEndsItsCallsFuturesAndKeepsItsNumbers() {
        var chain = ada.chainAsync(this::round);
        sent("ada#1", "ada#2", "ada#3").answer(5);
        assertThat(links.get(1).cancel(true)).isFalse();
        assertThat(chain.cancel(true)).isTrue();

        assertThat(links.get(0)).isCompletedWithValue(5L);
        assertThat(links.subList(1, 3)).allMatch(CompletableFuture::isCancelled);
        ada.chainAsync(this::round);
        sent("ada#1", "ada#2", "ada#3");
    }

    @Test
    void anInterruptedCallerHasAnUnknownOutcome() {
        cluster.mayBlock = true;
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> ada.chain(this::round)).isInstanceOf(OutcomeUnknownException.class);
        assertThat(Thread.interrupted()).isTrue();
        links.forEach(link -> assertUnknown(link, Status.NO_ANSWER));
    }

    @Test
    void closingTheClientEndsEveryFuture() {
        var chain = ada.chainAsync(this::round);
        sent("ada#1", "ada#2", "ada#3");
        ada.close();
        assertUnknown(chain, Status.NO_ANSWER);
        links.forEach(link -> assertUnknown(link, Status.NO_ANSWER));
    }

    @Test
    void onlyAChainWithAWaitHasNoDeadline() {
        var waiting = ada.chainAsync(this::round);
        var brief = threeNodes()
                .clientName("bob")
                .build(cluster)
                .chainAsync(next -> next.counter("trees").getAsync());
        cluster.run(30_000);
        assertUnknown(brief, Status.NO_ANSWER);
        assertThat(waiting).isNotDone();
    }

    @Test
    void aCopyCarriesWhatIsLeftOfTheWaitLimit() {
        ada.withWaitLimit(Duration.ofMillis(500)).chainAsync(this::round);
        Received first = sent("ada#1", "ada#2", "ada#3");
        first.answer(5);
        cluster.run(100);
        first.connection().breakOff();
        assertThat(sent("ada#2", "ada#3").call().view().waitLimitMillis()).isEqualTo(400);
    }

    @Test
    void aWaitThatReachesItsLimitBreaksTheChainEvenIfAloneItWouldGiveFalse() {
        Duration limit = Duration.ofMillis(50);
        var chain =
                ada.withWaitLimit(limit).chainAsync(next -> next.latch("done").awaitAsync(limit));
        sent("ada#1").refuse(Status.WAIT_LIMIT);
        assertDidNotHappen(chain, Status.WAIT_LIMIT);
    }

    @Test
    void theChainWaitsForAResultThatIsMadeElsewhere() {
        var elsewhere = new CompletableFuture<Long>();
        var chain = ada.chainAsync(next -> next.counter("trees").getAsync().thenCombine(elsewhere, Long::sum));
        sent("ada#1").answer(1);
        elsewhere.complete(2L);
        assertThat(chain).isCompletedWithValue(3L);
    }

    @Test
    void anOwnTypesCallsCanBeChained() {
        var chain = ada.chainAsync(next -> next.object(Tally.class, "t").callAsync(tally -> tally.raise(2)));
        Received node = sent("ada#1");
        assertThat(node.call().operation()).isEqualTo("tally t raise [2]");
        node.answer(2);
        assertThat(chain).isCompletedWithValue(2);
    }

    @Test
    void aChainOverALimitOrWithABadArgumentIsRefusedWholeAndTakesNoNumbers() {
        var tooLong = ada.chainAsync(next -> CompletableFuture.allOf(Stream.generate(next.counter("trees")::getAsync)
                .limit(Limits.MAX_CHAIN_CALLS + 1)
                .toArray(CompletableFuture<?>[]::new)));
        var tooLarge = ada.chainAsync(next -> {
            next.value("a").setAsync(new byte[33 << 20]);
            return next.value("b").setAsync(new byte[33 << 20]);
        });
        var senseless = ada.chainAsync(next -> {
            round(next);
            return next.value("a").setAsync(new Object());
        });

        assertDidNotHappen(tooLong, Status.TOO_LARGE);
        assertDidNotHappen(tooLarge, Status.TOO_LARGE);
        assertDidNotHappen(senseless, Status.BAD_ARGUMENT);
        links.forEach(link -> assertDidNotHappen(link, Status.BAD_ARGUMENT));
        assertNextCallIs("ada#1");
    }

    static Stream<Function<Muster, ?>> misuses() {
        return Stream.of(
                next -> next.counter("trees").get(),
                next -> next.counter("trees").getAsync().join(),
                next -> next.readAsync("counter", "trees", "add", 1),
                next -> next.step("claim").counter("trees").getAsync(),
                next -> next.latch("done").awaitAsync(Duration.ofSeconds(1)),
                next -> next.unrecorded().counter("trees").getAsync(),
                next -> next.queue("jobs").takeAsync(),
                next -> next.queue("jobs").pollAsync(),
                next -> next.chainAsync(inner -> inner.counter("trees").getAsync()),
                next -> next.checkpointAsync(new byte[1]),
                next -> next.namespaces().dropAsync("night"),
                Muster::resumeAsync);
    }

    @ParameterizedTest
    @MethodSource("misuses")
    void aMisuseInsideAChainSendsNoneOfIt(Function<Muster, ?> misuse) {
        assertThatIllegalStateException()
                .isThrownBy(() -> ada.chainAsync(next -> {
                    var result = round(next);
                    Object unused = misuse.apply(next);
                    return result;
                }));
        assertThat(links).allMatch(CompletableFuture::isCompletedExceptionally);
        assertNextCallIs("ada#1");
    }

    @Test
    void aChainThatReturnsNoFutureIsNotSent() {
        assertThatNullPointerException()
                .isThrownBy(() -> ada.chainAsync(next -> {
                    round(next);
                    return null;
                }));
        assertNextCallIs("ada#1");
    }

    @Test
    void aChainNeedsANameAndCallsAndEndsWithItsFunction() {
        assertThatThrownBy(threeNodes().build(cluster).chainAsync(this::round)::join)
                .hasRootCauseMessage("a chain needs a named client: set clientName on the builder");
        assertThatIllegalStateException().isThrownBy(() -> ada.step("key").chainAsync(this::round));
        assertThatIllegalStateException().isThrownBy(() -> ada.chainAsync(next -> new CompletableFuture<>()));

        List<Muster> kept = new ArrayList<>();
        ada.chainAsync(next -> {
            kept.add(next);
            return round(next);
        });
        assertThatIllegalStateException().isThrownBy(kept.get(0).counter("trees")::getAsync);
    }
}
