package io.muster.simulation.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each story is good up to its last line, and bad from there. */
class HistoryTest {
    private static final long RUN = 7;
    private static final ModelRequest ADD = ModelRequest.of("counter", "trees", "add", 1);
    private static final ModelRequest GET = ModelRequest.of("counter", "trees", "get");
    private static final ModelRequest AWAIT = ModelRequest.of("barrier", "step", "await", 2);
    private static final ModelRequest TAKE = ModelRequest.of("queue", "jobs", "take");
    private static final ModelRequest POLL = ModelRequest.of("queue", "jobs", "poll");
    private static final ModelRequest SIZE = ModelRequest.of("queue", "jobs", "size");
    private static final ModelRequest DELETE = ModelRequest.of("queue", "jobs", "delete");

    private long millis;
    private int takers;
    private History history = new History(new ClusterTime(() -> millis));
    private final Receives.LogReader replica = history.receives.newReader();

    @Test
    void overlappingCallsTakeEitherOrderButNeverTheSameValue() {
        Exchange first = send(ADD);
        Exchange second = send(ADD);
        Exchange third = send(ADD);
        answer(first, 2);
        answer(second, 1);
        isBrokenBy(() -> answer(third, 2), "not linearizable");
    }

    @Test
    void aReadMustSeeWhatWasAnsweredBeforeIt() {
        Exchange early = send(GET);
        call(ADD, 1);
        answer(early, 0);
        isBrokenBy(() -> call(GET, 0), "not linearizable");
    }

    @Test
    void anArrivalDoesNotLeaveAndComeBack() {
        Exchange wait = send(AWAIT.withWaitLimit(100));
        ModelRequest alone = ModelRequest.of("barrier", "step", "await", 1);
        fail(send(alone), Status.FAILED);
        call(alone, 0);
        isBrokenBy(
                () -> {
                    call(AWAIT, 1);
                    answer(wait, 1);
                },
                "not linearizable");
    }

    @Test
    void anArrivalIsNotWithdrawnAfterItsRelease() {
        Exchange wait = send(AWAIT.withWaitLimit(100));
        call(AWAIT, 0);
        fail(send(ModelRequest.of("barrier", "step", "await", 1)), Status.FAILED);
        answer(wait, 0);
        assertThatThrownBy(history::check).hasMessageContaining("not linearizable");
    }

    @Test
    void anUnknownCallHappensLateOrNeverButNotTwice() {
        send(ADD);
        call(GET, 0);
        call(GET, 1);
        isBrokenBy(() -> call(GET, 2), "not linearizable");
    }

    @Test
    void anUnknownCallThatWasSeenStays() {
        fail(send(ADD), Status.EXPIRED);
        call(GET, 1);
        isBrokenBy(() -> call(GET, 0), "not linearizable");
    }

    @Test
    void manyUnknownCallsMayHappenInARowButEachOnlyOnce() {
        IntStream.range(0, 40).forEach(_ -> send(ADD));
        call(GET, 7);
        call(GET, 40);
        isBrokenBy(() -> call(GET, 41), "not linearizable");
    }

    @Test
    void manyCallsThatWereAnsweredInTheOppositeOrderAreExplained() {
        List<Exchange> early = IntStream.range(0, 24)
                .mapToObj(i -> send(ModelRequest.of("map", "stats", "merge", "sum", 1L << i)))
                .toList();
        answer(send(ModelRequest.of("map", "stats", "delete")), true);
        early.reversed().forEach(merge -> answer(merge, null));
        call(ModelRequest.of("map", "stats", "size"), 0);
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    @Test
    void anUnknownCallCannotStandInForAnEqualOneBeforeItIsSent() {
        send(ADD);
        Exchange read = send(GET);
        isBrokenBy(
                () -> {
                    answer(read, 2);
                    send(ADD);
                },
                "not linearizable");
    }

    @Test
    void unknownArrivalsTogetherMayOpenABarrier() {
        send(ModelRequest.of("barrier", "step", "await", 3, 1, 0));
        send(ModelRequest.of("barrier", "step", "await", 3, 2, 0));
        call(ModelRequest.of("barrier", "step", "await", 3, 0, 0), 0);
        send(ModelRequest.of("barrier", "step", "await", 3, 1, 1));
        isBrokenBy(() -> call(ModelRequest.of("barrier", "step", "await", 3, 0, 1), 1), "not linearizable");
    }

    @Test
    void manyUnknownTakesDoNotHideAnOrder() {
        IntStream.range(0, 30).forEach(limit -> send(TAKE.withWaitLimit(limit)));
        history.sentConfirm("someone", "jobs");
        Exchange early = send(put(1));
        call(put(2), 1);
        answer(early, 1);
        call(TAKE, 1);
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    @Test
    void anItemCountsButIsNotFreeUntilItsTakeReturns() {
        call(put(1), 1);
        Exchange take = send(TAKE);
        call(POLL, null);
        call(SIZE, 1);
        answer(take, 1);
        isBrokenBy(() -> call(SIZE, 1), "not linearizable");
    }

    @Test
    void aFreeItemIsNotPassedOver() {
        call(put(1), 1);
        call(put(2), 2);
        isBrokenBy(() -> call(POLL, 2), "not linearizable");
    }

    @Test
    void aTakeThatWasGivenUpHidesOneItemAtMost() {
        seeNoFrames();
        fail(send(TAKE), Status.NO_ANSWER);
        call(put(1), 1);
        call(POLL, null);
        call(POLL, 1);
        call(put(2), 1);
        isBrokenBy(() -> fail(send(TAKE.withWaitLimit(5)), Status.WAIT_LIMIT), "not linearizable");
    }

    @Test
    void onlyATakeThatLastsAWholeTermMayHoldTwoItemsInTurn() {
        seeNoFrames();
        holdOneAndTakeAnother(1, LeaseLedger.TERM_MILLIS);
        isBrokenBy(() -> holdOneAndTakeAnother(3, LeaseLedger.TERM_MILLIS - 1), "not linearizable");
    }

    private void seeNoFrames() {
        history = new History(new ClusterTime(() -> millis), false);
    }

    private void holdOneAndTakeAnother(int first, long millisTaken) {
        Exchange slow = send(TAKE);
        call(put(first), 1);
        call(POLL, null);
        millis += millisTaken;
        call(POLL, first);
        call(put(first + 1), 1);
        answer(slow, first + 1);
    }

    @Test
    void aDeadTakerRemovesAnItemOnlyIfItSentAConfirm() {
        send(TAKE);
        call(put(1), 1);
        history.sentConfirm("someone", "jobs");
        call(SIZE, 0);
        send(TAKE);
        call(put(2), 1);
        isBrokenBy(() -> call(SIZE, 0), "not linearizable");
    }

    @Test
    void aTakeOfUnknownOutcomeRemovesOnlyTheItemInItsError() {
        call(put(1), 1);
        call(put(2), 2);
        history.answered(send(TAKE), new ModelResult(Status.NO_ANSWER, 1L));
        Exchange emptyHanded = send(TAKE);
        history.sentConfirm("someone", "jobs");
        fail(emptyHanded, Status.NO_ANSWER);
        call(SIZE, 1);
        isBrokenBy(() -> call(SIZE, 0), "not linearizable");
    }

    @Test
    void anItemThatNobodyPutBackDoesNotReturn() {
        call(put(1), 1);
        call(put(2), 2);
        history.answered(send(TAKE), new ModelResult(Status.NO_ANSWER, 1L));
        call(SIZE, 1);
        call(POLL, 2);
        isBrokenBy(() -> call(POLL, 1), "not linearizable");
    }

    @Test
    void onlyARecordWithoutFramesLetsAnyTakeHaveAskedAgain() {
        List<Exchange> record = new ArrayList<>();
        IntStream.range(0, 10)
                .forEach(item -> record.add(new Exchange(
                        "ada", false, null, put(item), 3L * item, 3L * item + 1, ModelResult.ok(item + 1))));
        record.add(new Exchange("bob", false, null, TAKE, 40, 50, ModelResult.error(Status.DELETED)));
        record.add(new Exchange("ada", false, null, DELETE, 42, 44, ModelResult.ok(true)));
        assertThatCode(History.of(record)::check).doesNotThrowAnyException();

        putMoreThanStraysCanHold();
        Exchange take = send(TAKE);
        call(DELETE, true);
        isBrokenBy(() -> fail(take, Status.DELETED), "not linearizable");
    }

    @Test
    void aParkedTakeMissesNoPutWithinItsLimit() {
        Exchange over = send(TAKE.withWaitLimit(100));
        millis += 100;
        call(put(1), 1);
        fail(over, Status.WAIT_LIMIT);
        call(POLL, 1);
        Exchange parked = send(TAKE.withWaitLimit(100));
        millis += 50;
        call(put(2), 1);
        millis += 50;
        isBrokenBy(() -> fail(parked, Status.WAIT_LIMIT), "not linearizable");
    }

    @Test
    void parkedTakersAreServedInTheOrderOfTheLog() {
        Exchange first = sendAndLog(TAKE);
        Exchange second = sendAndLog(TAKE);
        call(put(1), 1);
        call(put(2), 2);
        answer(second, 1);
        isBrokenBy(() -> answer(first, 2), "not linearizable");
    }

    @Test
    void aNamedTakeMayEndAtTheFirstLimitOfItsRuns() {
        history.sent("first run", RUN, "ada 1", TAKE.withWaitLimit(100));
        millis += 100;
        Exchange twin = history.sent("second run", RUN, "ada 1", TAKE.withWaitLimit(100));
        call(put(1), 1);
        millis += 100;
        fail(twin, Status.WAIT_LIMIT);
        call(POLL, 1);
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    @Test
    void aNamedTakeMissesNoPutWithinItsLimit() {
        Exchange parked = history.sent("only run", RUN, "ada 1", TAKE.withWaitLimit(100));
        millis += 50;
        call(put(2), 1);
        millis += 50;
        isBrokenBy(() -> fail(parked, Status.WAIT_LIMIT), "not linearizable");
    }

    @Test
    void aNamedTakerIsServedInTheTurnOfOneOfItsRuns() {
        sendAndLog(TAKE, "ada 1");
        Exchange between = sendAndLog(TAKE);
        Exchange twin = sendAndLog(TAKE, "ada 1");
        call(put(1), 1);
        call(put(2), 2);
        answer(between, 1);
        answer(twin, 2);
        sendAndLog(TAKE, "ada 2");
        Exchange overtaken = sendAndLog(TAKE, "ada 2");
        Exchange last = sendAndLog(TAKE, "bob 1");
        call(put(3), 1);
        answer(last, 3);
        call(put(4), 1);
        isBrokenBy(() -> answer(overtaken, 4), "not linearizable");
    }

    @Test
    void aTakeThatWasGivenUpHidesAnItemForOneTerm() {
        fail(sendAndLog(TAKE), Status.NO_ANSWER);
        call(put(1), 1);
        replica.advance(LeaseLedger.TERM_MILLIS);
        answer(sendAndLog(POLL), null);
        replica.advance(1);
        isBrokenBy(() -> answer(sendAndLog(POLL), null), "not linearizable");
    }

    /** Seed 1200021637. */
    @Test
    void andForAsLongAsABackupCanPauseItsGroup() {
        fail(sendAndLog(TAKE), Status.NO_ANSWER);
        call(put(1), 1);
        CallView pause = callOf(Operation.RANGE_TYPE, "range", "pause", 7);
        replica.apply(pause);
        replica.apply(pause);
        replica.advance(LeaseLedger.TERM_MILLIS + Receives.LONGEST_PAUSE_MILLIS);
        answer(sendAndLog(POLL), null);
        replica.advance(1);
        isBrokenBy(() -> answer(sendAndLog(POLL), null), "not linearizable");
    }

    @Test
    void aTakeThatAskedOnceDoesNotWaitBesideAFreeItemUntilADelete() {
        putMoreThanStraysCanHold();
        Exchange take = sendAndLog(TAKE);
        history.receives.newReader().apply(receive(take.sent()));
        millis += LeaseLedger.TERM_MILLIS;
        call(DELETE, true);
        isBrokenBy(() -> fail(take, Status.DELETED), "not linearizable");
    }

    @Test
    void aRequestThatIsSentAgainLearnsThatADeleteTookItsGrant() {
        onlyATakeThatAsksAgainLosesItsGrant(take -> history.receives.sent(take.caller(), receive(take.sent())));
    }

    @Test
    void aRequestThatIsLoggedTwiceLearnsThatADeleteTookItsGrant() {
        onlyATakeThatAsksAgainLosesItsGrant(take -> replica.apply(receive(take.sent())));
    }

    /** Seed 1200022837. */
    @Test
    void soDoesACopyThatIsAnsweredFromItsRecord() {
        onlyATakeThatAsksAgainLosesItsGrant(take -> history.receives.answeredFromRecord(receive(take.sent())));
    }

    @Test
    void aFurtherRequestLearnsThatADeleteTookTheGrant() {
        onlyATakeThatAsksAgainLosesItsGrant(take -> history.receives.sent(take.caller(), receive(-1)));
    }

    @Test
    void aGrantThatADeleteTookHidesAnItemOnlyUntilItsTakeIsAnswered() {
        call(put(1), 1);
        Exchange take = sendAndLog(TAKE);
        answer(sendAndLog(POLL), null);
        call(DELETE, true);
        history.receives.sent(take.caller(), receive(take.sent()));
        fail(take, Status.DELETED);

        Exchange other = sendAndLog(TAKE);
        call(DELETE, true);
        fail(other, Status.DELETED); // Leaves an unused stray, so that only the first take's grant is in question.
        call(put(2), 1);
        isBrokenBy(() -> answer(sendAndLog(POLL), null), "not linearizable");
    }

    private void onlyATakeThatAsksAgainLosesItsGrant(Consumer<Exchange> askAgain) {
        putMoreThanStraysCanHold();
        Exchange take = sendAndLog(TAKE);
        call(DELETE, true);
        askAgain.accept(take);
        fail(take, Status.DELETED);

        putMoreThanStraysCanHold();
        Exchange askedOnce = sendAndLog(TAKE);
        call(DELETE, true);
        isBrokenBy(() -> fail(askedOnce, Status.DELETED), "not linearizable");
    }

    private void putMoreThanStraysCanHold() {
        IntStream.range(0, 10).forEach(item -> call(put(item), item + 1));
    }

    private Exchange sendAndLog(ModelRequest take) {
        return sendAndLog(take, null);
    }

    private Exchange sendAndLog(ModelRequest take, @Nullable String identity) {
        String taker = "taker " + takers++;
        Exchange attempt = history.sent(taker, RUN, identity, take);
        CallView receive = receive(attempt.sent());
        history.receives.sent(taker, receive);
        replica.apply(receive);
        return attempt;
    }

    private static CallView receive(long key) {
        return callOf("queue", "jobs", "receive", key);
    }

    private static CallView callOf(String type, String name, String method, long argument) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, 0, RUN);
        Values.write(Operation.begin(out, type, name, method), argument);
        return new CallView().wrap(out.array(), 0, out.size());
    }

    private static ModelRequest put(int item) {
        return ModelRequest.of("queue", "jobs", "put", item);
    }

    @Test
    void unknownContributionsToOtherRoundsDoNotHideAnOrder() {
        IntStream.range(0, 30).forEach(round -> send(contribution(0, round, 5)));
        fail(send(contribution(0, 0, 1)), Status.FAILED);
        call(contribution(1, 0, 2), null);
        call(ModelRequest.of("allreduce", "sums", "total", 0), Vector.of(7));
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    @Test
    void anAllreduceForgetsOnlyWhenShortOfRoom() {
        finishRounds(3);
        Exchange oldest = send(total(0));
        isBrokenBy(() -> fail(oldest, Status.FAILED), "not linearizable");
        ranShort(new Shortage.Forgetting(1));
        assertThatThrownBy(history::check).as("the shortage came too late").isInstanceOf(Violation.class);
    }

    @Test
    void anAllreduceForgetsNoMoreThanAReplicaSawItForget() {
        finishRounds(5);
        ranShort(new Shortage.Forgetting(1));
        history.ranShort(RUN, "other-sums", "a call", new Shortage.Forgetting(2));
        fail(send(total(0)), Status.FAILED);
        isBrokenBy(() -> fail(send(total(1)), Status.FAILED), "not linearizable");
    }

    /** Seed 401018672. */
    @Test
    void oneAnswerMayTakeALongRowOfShortagesToExplain() {
        refuseAndForget(60);
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    @Test
    void aRowOfShortagesExcusesNoMoreThanItsSteps() {
        refuseAndForget(4);
        isBrokenBy(() -> fail(send(total(2)), Status.FAILED), "not linearizable");
    }

    /** The repeats open no round, so all but the last two rounds had been forgotten before them. */
    private void refuseAndForget(int rounds) {
        for (int round = 0; round < rounds; round++) {
            fail(send(contribution(0, round, 1)), Status.FULL);
            ranShort(new Shortage.Refusal(0, round));
            ranShort(new Shortage.Forgetting(Math.max(0, round - 1)));
        }
        IntStream.range(0, rounds - 2).forEach(round -> call(contribution(0, round, 1), null));
        call(ModelRequest.of("allreduce", "sums", "status"), Map.of("waiting", 0L));
    }

    @Test
    void aContributionOfUnknownOutcomeHasFailedItsRoundOnlyIfAReplicaRefusedIt() {
        send(contribution(0, 0, 1));
        send(contribution(0, 1, 1));
        ranShort(new Shortage.Refusal(0, 0));
        fail(send(total(0)), Status.ABORTED);
        isBrokenBy(() -> fail(send(total(1)), Status.ABORTED), "not linearizable");
    }

    @Test
    void inARealClustersRecordOnlyAnAnswerOfFullShowsARefusal() {
        Exchange aborted = new Exchange("bob", false, null, total(0), 3, 4, ModelResult.error(Status.ABORTED));
        Exchange unknown =
                Exchange.unanswered("ada", null, contribution(0, 0, 1), 1).during(1, 2);
        Exchange refused = unknown.answeredAt(2, ModelResult.error(Status.FULL));
        assertThatCode(History.of(List.of(refused, aborted))::check).doesNotThrowAnyException();
        assertThatThrownBy(History.of(List.of(unknown, aborted))::check).hasMessageContaining("not linearizable");
    }

    @Test
    void inARealClustersRecordAnAnswerOfFullExcusesForgettingNoLaterRound() {
        List<Exchange> record = new ArrayList<>();
        BiConsumer<ModelRequest, ModelResult> add = (request, result) -> record.add(
                new Exchange("ada", false, null, request, 3L * record.size(), 3L * record.size() + 1, result));
        for (int round = 0; round < 5; round++) {
            add.accept(contribution(0, round, 1), ModelResult.ok(null));
            add.accept(contribution(1, round, 2), round == 1 ? ModelResult.error(Status.FULL) : ModelResult.ok(null));
        }
        add.accept(total(0), ModelResult.error(Status.FAILED));
        assertThatCode(History.of(record)::check).doesNotThrowAnyException();
        add.accept(total(2), ModelResult.error(Status.FAILED));
        assertThatThrownBy(History.of(record)::check).hasMessageContaining("not linearizable");
    }

    @Test
    void aContributionThatSucceededHasNotFailedItsRound() {
        call(contribution(0, 1, 1), null);
        ranShort(new Shortage.Refusal(0, 1));
        isBrokenBy(() -> fail(send(total(1)), Status.ABORTED), "not linearizable");
    }

    @Test
    void aRefusalMayFailItsRoundAfterItsAnswerButNoOtherRound() {
        fail(send(contribution(0, 0, 1)), Status.FULL);
        call(contribution(1, 0, 2), null);
        call(contribution(1, 1, 2), null);
        ranShort(new Shortage.Refusal(0, 0));
        fail(send(total(0)), Status.ABORTED);
        isBrokenBy(() -> fail(send(total(1)), Status.ABORTED), "not linearizable");
    }

    @Test
    void anAllreduceThatIsShortOfRoomKeepsTwoTotals() {
        finishRounds(3);
        ranShort(new Shortage.Forgetting(2));
        fail(send(total(0)), Status.FAILED);
        isBrokenBy(() -> fail(send(total(1)), Status.FAILED), "not linearizable");
    }

    @Test
    void aCallThatDidNotHappenLeavesNoTrace() {
        fail(send(ADD), Status.NOT_SENT);
        fail(send(ADD), Status.FULL);
        isBrokenBy(() -> call(GET, 1), "not linearizable");
    }

    @Test
    void aRerunGetsTheOriginalResult() {
        answer(history.sent("ada", RUN, "ada#0", ADD), 1);
        answer(history.sent("rerun", RUN, "ada#0", ADD), 1);
        isBrokenBy(() -> answer(history.sent("rerun", RUN, "ada#0", ADD), 2), "two results");
    }

    @Test
    void unansweredAttemptsAtOneCallCountOnce() {
        history.sent("ada", RUN, "ada#0", ADD);
        history.sent("rerun", RUN, "ada#0", ADD);
        call(GET, 1);
        isBrokenBy(() -> call(GET, 2), "not linearizable");
    }

    @Test
    void aLostMergeIsFound() {
        ModelRequest merge = ModelRequest.of("map", "stats", "merge", "root", Vector.of(1, 2));
        ModelRequest all = ModelRequest.of("map", "stats", "all");
        call(merge, null);
        call(all, Map.of("root", Vector.of(1, 2)));
        call(merge, null);
        isBrokenBy(() -> call(all, Map.of("root", Vector.of(1, 2))), "not linearizable");
    }

    @Test
    void aBarrierMustNotOpenBeforeTheLastPartyIsSent() {
        Exchange ada = send(AWAIT);
        call(AWAIT, 0);
        answer(ada, 0);
        isBrokenBy(
                () -> {
                    call(AWAIT, 1);
                    call(AWAIT, 1);
                },
                "not linearizable");
    }

    @Test
    void partiesReleasedTogetherSeeOneRound() {
        Exchange ada = send(AWAIT);
        call(AWAIT, 0);
        isBrokenBy(() -> answer(ada, 1), "not linearizable");
    }

    @Test
    void aPartyThatWithdrewDoesNotCount() {
        fail(send(AWAIT.withWaitLimit(5)), Status.WAIT_LIMIT);
        isBrokenBy(() -> call(AWAIT, 0), "not linearizable");
    }

    @Test
    void aNamedPartyCountsOnceHoweverOftenItArrives() {
        ModelRequest ada = ModelRequest.of("barrier", "step", "await", 2, "ada", 0);
        send(ada);
        isBrokenBy(() -> call(ada, 0), "not linearizable");
    }

    @Test
    void aLatchOpensOnlyAtZero() {
        call(ModelRequest.of("latch", "done", "init", 2), true);
        Exchange waiter = send(ModelRequest.of("latch", "done", "await"));
        call(ModelRequest.of("latch", "done", "count-down", "ada"), 1);
        call(ModelRequest.of("latch", "done", "count-down", "ada"), 1);
        isBrokenBy(() -> answer(waiter, null), "not linearizable");
    }

    @Test
    void aDeletedValueDoesNotReleaseItsWaiters() {
        Exchange first = send(ModelRequest.of("value", "model", "await"));
        Exchange second = send(ModelRequest.of("value", "model", "await"));
        call(ModelRequest.of("value", "model", "delete"), true);
        fail(first, Status.DELETED);
        isBrokenBy(() -> answer(second, 5), "not linearizable");
    }

    @Test
    void aQueueHandsOutEachItemOnce() {
        Exchange first = send(ModelRequest.of("queue", "work", "take"));
        Exchange second = send(ModelRequest.of("queue", "work", "take"));
        send(ModelRequest.of("queue", "work", "put", 5));
        answer(first, 5);
        isBrokenBy(() -> answer(second, 5), "not linearizable");
    }

    @Test
    void aNamespaceEndsAtOneInstantForAllItsObjects() {
        history.dropAsked(RUN);
        Exchange overlapping = send(ADD);
        fail(send(ModelRequest.of("counter", "other", "get")), Status.NO_NAMESPACE);
        answer(overlapping, 1);
        isBrokenBy(() -> call(GET, 1), "namespace was gone");
    }

    @Test
    void aConfirmedDropHasHappened() {
        history.dropAsked(RUN);
        history.dropConfirmed(RUN);
        isBrokenBy(() -> call(GET, 0), "namespace was gone");
    }

    @Test
    void aNamespaceDoesNotEndByItself() {
        isBrokenBy(() -> fail(send(GET), Status.NO_NAMESPACE), "nobody had dropped");
    }

    @Test
    void aChainsCallMustNotBeginBeforeTheOneBeforeItHasBeenReleased() {
        history.chained(RUN, List.of(List.of("wait"), List.of("add")));
        Exchange wait = history.sent("ada", RUN, "wait", AWAIT);
        Exchange add = history.sent("ada", RUN, "add", ADD);
        history.began(RUN, "wait");
        history.began(RUN, "add");
        call(AWAIT, 0);
        answer(add, 1);
        isBrokenBy(() -> answer(wait, 0), "not linearizable");
    }

    @Test
    void aChainsCallsMustBeginInOrder() {
        history.chained(RUN, List.of(List.of("add"), List.of("get")));
        history.sent("ada", RUN, "add", ADD);
        history.sent("ada", RUN, "get", GET);
        isBrokenBy(() -> history.began(RUN, "get"), "began before");
    }

    @Test
    void aChainMustNotGoOnAfterAFailure() {
        history.chained(RUN, List.of(List.of("wait"), List.of("get")));
        Exchange wait = history.sent("ada", RUN, "wait", AWAIT.withWaitLimit(5));
        history.began(RUN, "wait");
        fail(wait, Status.WAIT_LIMIT);
        isBrokenBy(() -> history.began(RUN, "get"), "went on after");
    }

    @Test
    void aChainsCallThatBeginsOnceItsNamespaceWasSeenGoneMustNotSucceed() {
        history.chained(RUN, List.of(List.of("add"), List.of("get")));
        Exchange add = history.sent("ada", RUN, "add", ADD);
        history.dropAsked(RUN);
        history.seenGone(RUN);
        history.began(RUN, "add");
        isBrokenBy(() -> answer(add, 1), "answered before");
    }

    private void isBrokenBy(Runnable ending, String complaint) {
        assertThatCode(history::check).doesNotThrowAnyException();
        ending.run();
        assertThatThrownBy(history::check).isInstanceOf(Violation.class).hasMessageContaining(complaint);
    }

    private static ModelRequest contribution(int party, int round, long value) {
        return ModelRequest.of("allreduce", "sums", "contribute", 2, party, round, "sum", Vector.of(value));
    }

    private void finishRounds(int count) {
        for (int round = 0; round < count; round++) {
            call(contribution(0, round, 1), null);
            call(contribution(1, round, 2), null);
        }
    }

    private void ranShort(Shortage shortage) {
        history.ranShort(RUN, "sums", "a call", shortage);
    }

    private static ModelRequest total(int round) {
        return ModelRequest.of("allreduce", "sums", "total", round);
    }

    private Exchange send(ModelRequest request) {
        return history.sent("someone", RUN, null, request);
    }

    private void call(ModelRequest request, Object value) {
        answer(send(request), value);
    }

    private void answer(Exchange attempt, Object value) {
        history.answered(attempt, ModelResult.ok(value));
    }

    private void fail(Exchange attempt, Status status) {
        history.answered(attempt, ModelResult.error(status));
    }
}
