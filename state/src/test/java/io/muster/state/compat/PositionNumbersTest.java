package io.muster.state.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.apply.Floors;
import io.muster.state.core.Room;
import org.junit.jupiter.api.Test;

class PositionNumbersTest {
    private static final byte[] ADA = {'a', 'd', 'a'};

    private Replica group = new Replica();

    /** Before the first checkpoint. */
    private static Caller change(long sequence, long count) {
        return Caller.at("ada", new Position(1, sequence, count, 0, 0));
    }

    private static Caller changeInVersion2(long sequence, long ordinal, long count) {
        return Caller.atInVersion2("ada", new Position(1, sequence, count, 0, 0), ordinal);
    }

    private static Caller changeAfterCheckpoint(long floor, long count) {
        return Caller.at("ada", new Position(floor, floor + count - 1, count, 0, 0));
    }

    private static CallView read(long count, long repeat, long anchor) {
        return Caller.at("ada", new Position(1, 1, count, repeat, anchor)).call("counter", "c", "get");
    }

    @Test
    void aChangeIsKnownByItsObjectAndCountWhateverCameBefore() {
        assertThat(group.call(change(1, 1).add("other"))).isEqualTo(1L);
        assertThat(group.call(change(2, 1).add("c"))).isEqualTo(1L);
        group = group.restored();
        assertThat(group.call(change(1, 1).add("c"))).isEqualTo(1L);
        assertThat(group.call(change(1, 1).call("counter", "c", "add", 2))).isEqualTo(Status.CONFLICT);
        assertThat(group.call(change(2, 2).add("c"))).isEqualTo(2L);
    }

    private static CallView readAfterStep(long repeat, boolean isOwn) {
        PriorSteps steps = isOwn ? new PriorSteps(1, 1, false, 99, repeat) : new PriorSteps(1, 0, false, 0, 0);
        return Caller.at("ada", new Position(1, 1, 0, repeat, 7, steps)).call("counter", "c", "get");
    }

    @Test
    void aReadAfterAStepKeepsItsResultFromBeforeAnUpgradeInEveryRerun() {
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        assertThat(group.call(read(0, 1, 7))).isEqualTo(0L);
        group.call(change(1, 1).add("c"));
        for (int rerun = 0; rerun < 2; rerun++) {
            group = group.restored();
            group.state.allow(Room.UNLIMITED);
            assertThat(group.call(readAfterStep(1, true))).isEqualTo(0L);
            assertThat(group.call(readAfterStep(2, true))).isEqualTo(0L);
        }
    }

    @Test
    void aReadIsFoundAfterARestartThoughItsStepIsNowItsOwn() {
        assertThat(group.call(readAfterStep(1, false))).isEqualTo(0L);
        group.call(Caller.generated(1, 1).add("c"));
        group = group.restored();
        assertThat(group.call(readAfterStep(1, true))).isEqualTo(0L);
        assertThat(group.call(readAfterStep(2, true))).isEqualTo(1L);
    }

    @Test
    void aReadIsReplayedOnlyAtTheSamePlace() {
        assertThat(group.call(read(0, 1, 7))).isEqualTo(0L);
        group.call(Caller.generated(1, 1).add("c"));
        assertThat(group.call(read(0, 1, 7))).isEqualTo(0L);
        assertThat(group.call(read(0, 2, 7))).isEqualTo(1L);
        assertThat(group.call(read(0, 1, 8))).isEqualTo(1L);
        assertThat(group.call(read(1, 1, 7))).isEqualTo(1L);
    }

    @Test
    void aRerunThatRepeatsAReadMoreOftenDoesNotSeeItsOwnLaterChange() {
        for (int repeat = 1; repeat <= 3; repeat++) {
            group.call(Caller.generated(1, repeat).add("c"));
            assertThat(group.call(read(0, repeat, 7))).isEqualTo((long) repeat);
        }
        assertThat(group.call(change(1, 1).add("c"))).isEqualTo(4L);
        assertThat(group.call(read(0, 4, 7))).isEqualTo(3L);
        assertThat(group.call(read(0, 50, 7))).isEqualTo(3L);
        assertThat(group.call(read(0, 2, 8))).isEqualTo(4L);
    }

    @Test
    void aCheckpointFreesEveryRecordAndRefusesTheCallsBeforeIt() {
        group.call(change(1, 1).add("c"));
        long withOneRecord = group.state.view().bytes();
        for (int count = 2; count <= 1000; count++) {
            group.call(change(count, count).add("c"));
            group.call(read(count, 1, count));
        }
        group = group.restored();
        assertThat(group.call(change(500, 500).add("c"))).isEqualTo(500L);
        assertThat(group.call(changeAfterCheckpoint(1002, 1).add("c"))).isEqualTo(1001L);
        assertThat(group.state.view().bytes()).isEqualTo(withOneRecord);
        assertThat(group.call(change(500, 500).add("c"))).isEqualTo(Status.SUPERSEDED);
        assertThat(group.call(read(1, 1, 1))).isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void aWaitFromBeforeACheckpointOutlivesItsRecord() {
        long waiter = group.send(change(1, 1).await("b", 2));
        group.call(changeAfterCheckpoint(3, 1).add("c"));
        assertThat(group.restored().digest()).isEqualTo(group.digest());
        assertThat(group.call(Caller.generated(1, 1).await("b", 2))).isEqualTo(0L);
        assertThat(group.answer(waiter)).isEqualTo(0L);
    }

    @Test
    void aCheckpointThatAnEarlierRunWentPastIsRefused() {
        group.call(change(1, 1).add("c"));
        group.call(change(2, 2).add("c"));
        group.call(change(3, 3).add("c"));
        assertThat(group.call(changeAfterCheckpoint(3, 1).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.counter("c")).isEqualTo(3L);
    }

    @Test
    void aChosenNumberNamesTheProgramsChangeOrIsRefused() {
        group.call(change(1, 1).add("c"));
        assertThat(group.call(Caller.named("ada", 1).add("c"))).isEqualTo(1L);
        assertThat(group.call(Caller.named("ada", 2).add("c"))).isEqualTo(2L);
        assertThat(group.call(change(2, 2).add("c"))).isEqualTo(2L);
        assertThat(group.call(Caller.named("ada", 100).add("c"))).isEqualTo(3L);
        assertThat(group.call(change(3, 1).add("other"))).isEqualTo(1L);
        assertThat(group.call(change(4, 3).add("c"))).isEqualTo(4L);
        assertThat(group.call(Caller.named("ada", 4).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.counter("c")).isEqualTo(4L);
    }

    @Test
    void aWorkerThatWasHalfDoneInVersion1IsRefusedBeforeItWrites() {
        group.call(Caller.namedInVersion1("ada", 1).add("c"));
        group = group.restored();
        assertThat(group.call(change(1, 1).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.call(change(2, 1).add("new"))).isEqualTo(Status.EXPIRED);
        Caller resumedElsewhere = Caller.at("bob", new Position(0, 0, 1, 0, 0));
        assertThat(group.call(resumedElsewhere.add("new"))).isEqualTo(Status.EXPIRED);
        assertThat(group.counter("new")).isEqualTo(0L);
        assertThat(group.call(Caller.named("ada", 1).add("c"))).isEqualTo(1L);
    }

    @Test
    void inALogOfVersion2SuchAWorkerWentOnIfItWasInStep() {
        group.call(Caller.namedInVersion1("ada", 2).add("c"));
        group.call(Caller.namedInVersion1("ada", 4).add("c"));
        group = group.restored();
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_2));
        assertThat(group.call(changeInVersion2(1, 2, 1).add("c"))).isEqualTo(1L);
        assertThat(group.call(changeInVersion2(2, 4, 2).add("c"))).isEqualTo(2L);
        assertThat(group.call(Caller.named("ada", 4).add("c"))).isEqualTo(2L);
        assertThat(group.call(changeInVersion2(3, 6, 3).add("c"))).isEqualTo(3L);
    }

    @Test
    void inALogOfVersion2SuchAWorkerWasRefusedIfItsReadsDiffered() {
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_2));
        group.call(Caller.namedInVersion1("ada", 2).floor(2).add("c"));
        assertThat(group.call(changeInVersion2(1, 1, 1).add("c"))).isEqualTo(Status.SUPERSEDED);
        assertThat(group.call(changeInVersion2(1, 3, 1).add("c"))).isEqualTo(Status.EXPIRED);
        group.call(Caller.namedInVersion1("ada", 6).add("d"));
        assertThat(group.call(changeInVersion2(1, 5, 1).call("counter", "d", "add", 2)))
                .isEqualTo(Status.EXPIRED);
        assertThat(group.counter("c")).isEqualTo(1L);
    }

    @Test
    void aReplayedLeaseMustBeConfirmedAndWaitsForItsPermit() {
        group.under(LogRules.VERSION_4);
        group.call(Caller.generated(1, 1).call("semaphore", "s", "init", 1));
        CallView acquire = change(1, 1).call("semaphore", "s", "acquire", 1, 100);
        assertThat(group.call(acquire)).isEqualTo(1L);
        group.pass(100);
        assertThat(group.call(Caller.generated(1, 2).call("semaphore", "s", "acquire", 1)))
                .isEqualTo(2L);
        assertThat(group.call(acquire)).isEqualTo(Status.CONFIRM);
        assertThat(group.message(acquire)).isEqualTo("1");

        CallView again = Caller.generated(2, 1).call("semaphore", "s", "reacquire", 1, 1, 100);
        group.send(again);
        group = group.restored();
        long waiter = group.retry(again);
        assertThat(group.state.view().waiterCount()).isEqualTo(1);
        group.call(Caller.generated(1, 3).call("semaphore", "s", "release", 2));
        assertThat(group.answer(waiter)).isEqualTo(1L);
        assertThat(group.call(Caller.generated(3, 1).call("semaphore", "s", "reacquire", 1, 1)))
                .isEqualTo(1L);
        assertThat(group.call(Caller.generated(3, 2).call("semaphore", "s", "release", 1)))
                .isEqualTo(true);
        assertThat(group.call(Caller.reader().call("semaphore", "s", "available")))
                .isEqualTo(1L);
    }

    @Test
    void aCheckpointMayTakeTheNumberOfARefusedChangeUnlessAnotherRunMakesIt() {
        group.call(change(1, 1).add("c"));
        group.full = true;
        CallView put = change(2, 1).call("queue", "q", "put", 1);
        assertThat(group.call(put)).isEqualTo(Status.NO_ROOM);
        Replica withTwin = group.restored();
        withTwin.full = false;
        assertThat(withTwin.call(put)).isEqualTo(1L);

        assertThat(group.call(changeAfterCheckpoint(3, 1).add("c"))).isEqualTo(2L);
        assertThat(withTwin.call(raiseFloor(3))).isEqualTo(false);
        assertThat(withTwin.call(changeAfterCheckpoint(3, 1).add("c"))).isEqualTo(Status.EXPIRED);
    }

    @Test
    void aFloorThatANodePassesOnFreesResultsWithNoCallFromTheClient() {
        group.under(LogRules.VERSION_4);
        group.call(change(1, 1).call("queue", "q", "put", (Object) new byte[100_000]));
        CallView poll = change(2, 2).call("queue", "q", "poll");
        group.call(poll);
        CallView save = change(3, 1).call("checkpoint", "$checkpoint/ada", "save", Position.LIMIT + 4, 0);
        group.call(save);
        assertThat(group.call(Caller.reader().call(Operation.RANGE_TYPE, "0", Floors.ASK_METHOD, 0, ADA)))
                .isEqualTo(4L);

        assertThat(group.call(raiseFloor(4))).isEqualTo(true);

        assertThat(group.state.view().bytes()).isLessThan(10_000);
        assertThat(group.restored().call(poll)).isEqualTo(Status.SUPERSEDED);
        assertThat(group.call(save)).as("a retry of the checkpoint").isNull();
    }

    private static CallView raiseFloor(long floor) {
        return Caller.logged().call(Operation.RANGE_TYPE, "0", Floors.RAISE_METHOD, 0, ADA, floor);
    }
}
