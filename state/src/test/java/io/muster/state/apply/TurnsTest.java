package io.muster.state.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Inbox;
import io.muster.state.Pieces;
import io.muster.state.Replica;
import io.muster.state.Run;
import io.muster.state.api.GroupState;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.NamedWorker;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final byte[] ADA = "ada".getBytes(StandardCharsets.UTF_8);
    private static final Run FIRST = Run.of("ada", 1);
    private static final Run LOOKING = Run.of("ada", 0);
    private static final String LOW = Replica.nameIn(false, "c");
    private static final String HIGH = Replica.nameIn(true, "c");
    private static final int MIDDLE = Slots.COUNT / 2;
    private static final long NO_LIMIT = CallHeader.NO_WAIT_LIMIT;

    private Replica group = new Replica();
    private long namespace;
    private long stores;

    private Object range(Replica replica, int slot, String method, Object... arguments) {
        return replica.call(Caller.logged().in(namespace).call("$range", Integer.toString(slot), method, arguments));
    }

    private Object begin() {
        return range(group, NamedWorker.slotOf(ADA), Turns.BEGIN, ADA);
    }

    private Object draw(long number) {
        return range(group, NamedWorker.slotOf(ADA), Turns.DRAW, ADA, number);
    }

    /** The count of records, or the refusal. */
    private Object takeOver(long number) {
        long[] drawn = (long[]) draw(number);
        long count = ((long[]) range(group, 0, Turns.RAISE, Slots.COUNT, ADA, drawn[0], number, drawn[1]))[1];
        return count < 0 ? Status.of((int) -count) : count;
    }

    private Object store(long number, long serial, String state) {
        return group.call(Caller.generated(9, ++stores)
                .in(namespace)
                .call("checkpoint", "$checkpoint/ada", "store", number, serial, new byte[8], state));
    }

    private Object load() {
        return group.call(Caller.reader().call("checkpoint", "$checkpoint/ada", "load"));
    }

    private void restoreFrom(GroupState... states) {
        group = new Replica();
        range(group, 0, "restore-begin", 1, "b");
        assertThat(range(group, 0, "restore-load", 1, 1, Pieces.inOneBatch(states), true))
                .isInstanceOf(Map.class);
        range(group, 0, "restore-finish", 1);
    }

    private void asRelease4(CallView... calls) {
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_4));
        Stream.of(calls).forEach(group::send);
        group.state.allow(Room.UNLIMITED);
    }

    private static Caller oldChange(long floor, long sequence, long count) {
        return Caller.at("ada", new Position(floor, sequence, count, 0, 0));
    }

    private static CallView oldSave(long sequence, Object state) {
        return oldChange(1, sequence, 1)
                .call("checkpoint", "$checkpoint/ada", "save", CallNumber.LIMIT + sequence + 1, state);
    }

    @Test
    void anOldRunThatWentPastAnothersCheckpointIsStillRefusedAndListedInAMergedGroup() {
        boolean isUpper = NamedWorker.slotOf(ADA) >= Slots.COUNT / 2;
        Replica lower = group;
        Replica upper = new Replica(lower.state.splitOff(Slots.COUNT / 2));
        group = isUpper ? lower : upper;
        asRelease4(oldChange(1, 5, 1).add(Replica.nameIn(!isUpper, "n")));
        group = isUpper ? upper : lower;
        asRelease4(oldSave(3, "saved"));
        assertThat(range(group, group.state.start(), Turns.RAISE, Slots.COUNT, ADA, 1, 4, 4))
                .isInstanceOf(long[].class);
        restoreFrom(group.state, (isUpper ? lower : upper).state);

        assertThat(halfDoneWorkers()).containsExactly("'ada'");
        assertThat(takeOver(4)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void aWorkerOfTheFirstReleaseThatCannotGoOnIsListed() {
        asRelease4(Caller.namedInVersion1("ada", 1).add("n"));

        assertThat(halfDoneWorkers()).containsExactly("'ada'");
        assertThat(takeOver(1)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void oneThatEndedWithACheckpointGoesOnFromThereOnly() {
        long next = resumeFromFirstRelease();

        assertThat(halfDoneWorkers()).isEmpty();
        assertThat(draw(1)).isEqualTo(Status.SUPERSEDED);
        assertThat(store(1, 1, "without a resume")).isEqualTo(false);
        assertThat(takeOver(next)).isEqualTo(0L);
        assertThat(group.call(Run.of("ada", 2).add(next, "n"))).isEqualTo(2L);
        group.reload();
        assertThat(group.call(LOOKING.add(next, "n"))).isEqualTo(2L);
    }

    @Test
    void soDoesOneThatTheFifthReleaseRefused() {
        long next = resumeFromFirstRelease();
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_5));
        assertThat(takeOver(1)).isEqualTo(Status.EXPIRED);
        group.state.allow(Room.UNLIMITED);

        assertThat(takeOver(next)).isEqualTo(0L);
    }

    @Test
    void oneThatWentPastItsCheckpointIsRefusedEvenIfItsRerunSavesAnother() {
        long next = resumeFromFirstRelease();
        asRelease4(Caller.namedInVersion1("ada", 3).add("n"));

        assertThat(store(next, 1, "again")).isEqualTo(true);
        assertThat(halfDoneWorkers()).containsExactly("'ada'");
        assertThat(takeOver(next)).isEqualTo(Status.EXPIRED);
    }

    private long resumeFromFirstRelease() {
        asRelease4(
                Caller.namedInVersion1("ada", 1).add("n"),
                Caller.namedInVersion1("ada", 2).call("checkpoint", "$checkpoint/ada", "save", 3, new byte[1]));
        return (Long) ((List<?>) load()).getFirst();
    }

    private List<String> halfDoneWorkers() {
        HalfDoneWorkers workers = new HalfDoneWorkers();
        group.state.view().surveyOldWorkers(workers);
        return workers.names();
    }

    @Test
    void onlyTheFirstRunEverGetsATurnForNothing() {
        assertThat(begin()).isEqualTo(1L);
        group.reload();
        assertThat(begin()).isEqualTo(0L);
        assertThat((long[]) draw(1)).containsExactly(2, 0);
        group.reload();
        assertThat((long[]) draw(1)).containsExactly(3, 0);
        assertThat(group.call(FIRST.add(1, "c")))
                .as("a draw alone fences nobody")
                .isEqualTo(1L);
    }

    @Test
    void aRerunGetsRecordsAndMakesNothingNewUntilItHasTakenOver() {
        group.send(FIRST.add(1, "c"));

        assertThat(group.call(LOOKING.add(1, "c"))).isEqualTo(1L);
        assertThat(group.call(LOOKING.add(2, "c"))).isEqualTo(Status.NOT_YOURS);
        assertThat(takeOver(2)).isEqualTo(0L);
        group.reload();

        assertThat(group.call(FIRST.add(2, "other"))).isEqualTo(Status.NOT_YOURS);
        assertThat(group.call(Run.of("ada", 2).add(2, "c"))).isEqualTo(2L);
        assertThat(group.call(FIRST.add(2, "c"))).as("a twin follows").isEqualTo(2L);
        assertThat(group.counter("other")).isEqualTo(0L);
    }

    @Test
    void theOperationItsNeighbourAndItsContextAllTellCallsApart() {
        group.send(FIRST.add(1, false, 0, "c"));
        group.send(FIRST.add(2, true, 7, "c"));

        assertThat(Stream.of(
                                LOOKING.add(1, "d"),
                                LOOKING.add(1, true, 0, "c"),
                                LOOKING.add(1, false, 7, "c"),
                                LOOKING.add(2, true, 8, "c"),
                                LOOKING.add(2, false, 7, "c"),
                                FIRST.add(2, "c"))
                        .map(group::call))
                .containsOnly(Status.DIVERGED);
        assertThat(group.call(LOOKING.add(2, true, 7, "c"))).isEqualTo(2L);
    }

    @Test
    void aMissUnderTurnZeroIsAnsweredOnlyFromTheLog() {
        group.send(FIRST.add(1, "c"));
        takeOver(2);

        assertThat(group.answer(group.retry(LOOKING.add(1, "c")))).isEqualTo(1L);
        assertThat(group.retry(LOOKING.add(2, "c"))).isZero();
        assertThat(group.answer(group.retry(FIRST.add(2, "c")))).isEqualTo(Status.NOT_YOURS);
    }

    @Test
    void aTakeoverCountsReadsRefusalsAndParkedWaitsFromItsNumberOn() {
        LongStream.rangeClosed(1, 400).forEach(number -> group.send(FIRST.add(number, "c")));
        group.send(FIRST.from(100).call(401, "counter", "c", "get"));
        group.send(FIRST.call(402, "map", "c", "size"));
        group.send(FIRST.awaitValue(403, 0, NO_LIMIT, "v"));

        assertThat(Stream.of(100, 129, 403, 404).map(this::takeOver)).containsExactly(304L, 275L, 1L, 0L);
        assertThat(takeOver(99)).isEqualTo(Status.SUPERSEDED);
        assertThat(group.call(LOOKING.add(99, "c"))).isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void aSplitCopiesTheTurnAndEachSlotIsCountedOnce() {
        group.send(FIRST.add(1, LOW));
        group.send(FIRST.add(2, LOW));
        assertThat((long[]) range(group, MIDDLE, Turns.RAISE, Slots.COUNT, ADA, 2, 1, 0))
                .containsExactly(Slots.COUNT, 0);

        Replica upper = new Replica(group.state.splitOff(MIDDLE));

        assertThat(upper.call(FIRST.add(3, HIGH))).isEqualTo(Status.NOT_YOURS);
        assertThat((long[]) range(group, 0, Turns.RAISE, Slots.COUNT, ADA, 2, 1, 0))
                .containsExactly(MIDDLE, 2);
    }

    @Test
    void aLateRaiseNeverLowersTheTurnAndTheDigestCoversIt() {
        range(group, 0, Turns.RAISE, Slots.COUNT, ADA, 2, 1, 0);
        long before = group.digest();
        range(group, 0, Turns.RAISE, Slots.COUNT, ADA, 3, 1, 0, ADA, 2, 1, 0);

        assertThat(group.call(Run.of("ada", 2).add(1, "c"))).isEqualTo(Status.NOT_YOURS);
        assertThat(group.restored().digest()).isEqualTo(group.digest()).isNotEqualTo(before);
    }

    @Test
    void aParkedWaitTakesItsRerunsLimitAndItsEndIsReplayed() {
        group.send(FIRST.awaitValue(1, 0, 100, "v"));
        long patient = group.send(LOOKING.awaitValue(1, CallHeader.EXTEND, NO_LIMIT, "v"));
        group.pass(1000);
        assertThat(group.answer(patient)).isEqualTo(Inbox.WAITING);

        long hasty = group.send(LOOKING.awaitValue(1, CallHeader.EXTEND, 50, "v"));
        group.pass(50);
        group.send(Caller.generated(1, 1).call("value", "v", "set", 1));

        assertThat(group.answer(hasty)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.call(LOOKING.awaitValue(1, CallHeader.EXTEND, NO_LIMIT, "v")))
                .isEqualTo(Status.WAIT_LIMIT);
    }

    @Test
    void aCheckpointNeverGoesBack() {
        assertThat(load()).isNull();
        assertThat(List.of(store(5, 1, "a"), store(5, 2, "b"))).containsOnly(true);
        group.reload();

        assertThat(List.of(store(5, 1, "late"), store(4, 9, "behind"))).containsOnly(false);
        assertThat(load()).asInstanceOf(LIST).containsExactly(5L, 2L, new byte[8], "b");
        assertThat(draw(4)).isEqualTo(Status.SUPERSEDED);
        assertThat(store(6, 1, "c")).isEqualTo(true);
    }

    @Test
    void atOneNumberOnlyTheNextSerialReplacesACheckpoint() {
        store(5, 1, "a");

        assertThat(List.of(store(5, 1, "a"), store(5, 1, "other"), store(5, 3, "a")))
                .containsExactly(true, false, false);
        assertThat(load()).asInstanceOf(LIST).containsExactly(5L, 1L, new byte[8], "a");

        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_5));
        assertThat(List.of(store(5, 1, "other"), store(5, 3, "b"), store(5, 2, "c")))
                .containsExactly(true, true, false);
    }

    @Test
    void aFloorThatANodePassesOnFreesResultsWithNoCallFromTheClient() {
        group.send(FIRST.call(1, "value", "v", "set", (Object) new byte[100_000]));
        group.send(FIRST.call(2, "value", "v", "get"));
        group.send(FIRST.call(3, "value", "v", "delete"));
        store(4, 1, "saved");
        assertThat(group.state.view().nextHolders(true, _ -> false))
                .singleElement()
                .matches(holder -> holder.floor() == 1);
        assertThat(group.call(Caller.reader().call("$range", "0", Floors.ASK_METHOD, 0, ADA)))
                .isEqualTo(4L);

        range(group, 0, Floors.RAISE_METHOD, 0, ADA, 4);

        assertThat(group.state.view().bytes()).isLessThan(10_000);
        assertThat(group.state.view().nextHolders(true, _ -> false)).isEmpty();
    }

    @Test
    void aHomeThatOnlyAsksForARecordRunsNothingAndEndsNoWait() {
        assertThat(group.call(FIRST.awaitValue(1, CallHeader.WITHDRAW, NO_LIMIT, "v")))
                .isEqualTo(Status.WITHDRAWN);
        long wait = group.send(FIRST.awaitValue(1, 0, NO_LIMIT, "v"));
        group.send(FIRST.awaitValue(1, CallHeader.WITHDRAW, NO_LIMIT, "v"));

        assertThat(group.answer(wait)).isEqualTo(Inbox.WAITING);
    }

    @Test
    void anOldStepGetsWhatItTookAndOneThatWasWaitingStartsAfresh() {
        asRelease4(
                Caller.generated(1, 1).call("queue", "q", "put", "job"),
                Caller.step("ada", "took").call("queue", "q", "take"),
                Caller.step("ada", "empty").call("queue", "q", "poll"),
                Caller.step("ada", "limit").limit(0).call("queue", "q", "take"),
                Caller.step("ada", "waiting").call("queue", "q", "take"));
        group.pass(1);

        assertThat(Stream.of("took", "empty", "limit", "waiting")
                        .map(step -> group.call(Caller.step("ada", step).call("queue", "q", "confirm-take", 0))))
                .containsExactly(List.of(0L, "job"), null, null, Status.LEASE_LOST);
    }

    @Test
    void chosenNumbersAndNumberedCallsCannotShareAName() {
        assertThat(range(group, 0, Turns.CHOOSE_NUMBERS, ADA)).isNull();
        restoreFrom(group.restored().state);
        assertThat(List.of(begin(), draw(1))).containsOnly(Status.CONFLICT);

        namespace = 7;
        begin();
        assertThat(range(group, 0, Turns.CHOOSE_NUMBERS, ADA)).isEqualTo(Status.CONFLICT);
    }

    @Test
    void overAQuotaARunCanReplayTakeOverAndSaveButRecordsNothing() {
        namespace = 7;
        begin();
        group.send(FIRST.in(7).add(1, "c"));
        group.range("over-quota", 7);

        assertThat(begin()).isEqualTo(0L);
        assertThat(group.call(LOOKING.in(7).add(1, "c"))).isEqualTo(1L);
        assertThat(takeOver(2)).isEqualTo(0L);
        assertThat(Stream.of("delete", "get", "unheard-of")
                        .map(method -> group.call(Run.of("ada", 2).in(7).call(2, "counter", "c", method))))
                .containsOnly(Status.NO_ROOM);
        assertThat(store(2, 1, "saved")).isEqualTo(true);
        assertThat(range(group, 0, Turns.BEGIN, new byte[] {'b'})).isEqualTo(Status.NO_ROOM);
        assertThat(group.call(Caller.generated(1, 1).in(7).call("counter", "c", "delete")))
                .isEqualTo(true);
    }

    @Test
    void aTurnUsesTheReserveAndNoMore() {
        group.state.allow(new Room(0, -10_000, 0, false));
        assertThat(takeOver(1)).isEqualTo(0L);

        group.state.allow(new Room(0, -40_000, -30_000, false));
        assertThat((long[]) range(group, 0, Turns.RAISE, Slots.COUNT, new byte[] {'b'}, 2, 1, 0, ADA, 3, 1, 0))
                .containsExactly(Slots.COUNT, -Status.NO_ROOM.code(), 0);
    }

    @Test
    void aRestoreIntoFewerGroupsKeepsRecordsAndFloorsAndGivesNoFirstTurn() {
        begin();
        takeOver(1);
        Replica upper = new Replica(group.state.splitOff(MIDDLE));
        Run second = Run.of("ada", 2);
        group.send(second.add(1, LOW));
        group.send(second.add(2, LOW));
        upper.send(second.from(2).add(3, HIGH));

        restoreFrom(group.state, upper.state);

        assertThat(begin()).isEqualTo(0L);
        assertThat(Stream.of(LOOKING.add(1, LOW), LOOKING.add(2, LOW), LOOKING.add(3, HIGH))
                        .map(group::call))
                .containsExactly(Status.SUPERSEDED, 2L, 1L);
        assertThat(takeOver(2)).isEqualTo(2L);
        assertThat(group.call(second.add(4, HIGH))).isEqualTo(2L);
    }

    @Test
    void aRerunGetsNoFirstTurnThoughItsNamesGroupWasLost() {
        Replica upper = new Replica(group.state.splitOff(MIDDLE));
        boolean nameIsLow = NamedWorker.slotOf(ADA) < MIDDLE;
        Replica survivor = nameIsLow ? upper : group;
        survivor.send(FIRST.add(1, nameIsLow ? HIGH : LOW));

        restoreFrom(survivor.state);

        assertThat(begin()).isEqualTo(0L);
    }

    @Test
    void anOldWorkerGoesOnFromACheckpointThatCoversItsRecords() {
        asRelease4(oldChange(1, 1, 1).add("c"), oldSave(2, new byte[] {7}));

        assertThat(load()).asInstanceOf(LIST).containsExactly(3L, 0L, new byte[0], new byte[] {7});
        assertThat(store(3, 1, "again")).isEqualTo(true);
        assertThat(begin()).isEqualTo(0L);
        assertThat(takeOver(3)).isEqualTo(0L);
        assertThat(group.call(Run.of("ada", 2).from(3).add(3, "c"))).isEqualTo(2L);
    }

    @Test
    void anOldWorkerWithRecordsBeyondItsCheckpointIsRefused() {
        asRelease4(oldSave(1, new byte[0]), oldChange(2, 2, 1).add("c"));

        assertThat(takeOver(2)).isEqualTo(Status.EXPIRED);
        restoreFrom(group.state);
        assertThat(takeOver(2)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void anOldWorkerThatItsOwnGroupNeverSawIsRefusedWhereItsRecordsAre() {
        asRelease4(oldChange(1, 1, 1).add("c"));

        assertThat(group.call(FIRST.add(1, "c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.counter("c")).isEqualTo(1L);
    }

    @Test
    void anOldCheckpointThatHoldsHalfAChainIsRefused() {
        asRelease4(oldSave(1, List.of(new byte[0], List.of(new byte[32]))));

        assertThat(load()).isEqualTo(Status.EXPIRED);
    }
}
