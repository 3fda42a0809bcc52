package io.muster.state.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the fences in the logs of release 0.4.0 do when they are replayed. */
class FencesTest {
    private Replica group = new Replica();

    private static Caller change(long floor, long sequence, long count) {
        return Caller.at("ada", new Position(floor, sequence, count, 0, 0));
    }

    private static CallView save(long sequence) {
        return withAttempt(
                change(1, sequence, 1).call("checkpoint", "$checkpoint/ada", "save", Position.LIMIT + sequence + 1, 0),
                0);
    }

    private static CallView withAttempt(CallView call, int flags) {
        int header = call.operationOffset();
        byte[] bytes = new ByteWriter()
                .raw(call.bytes(), 0, header)
                .i32(0)
                .raw(call.bytes(), header, call.end() - header)
                .toArray();
        bytes[0] |= (byte) (CallHeader.NONCE | flags);
        return new CallView().wrap(bytes, 0, bytes.length);
    }

    /** What a fence would be told, without raising one. */
    private Object ask() {
        return group.restored().call(Caller.generated(1, 1).call("$range", "0", "fence", "ada", 1, 0));
    }

    private Object fence() {
        return group.call(Caller.generated(1, 1).call("$range", "0", "fence", "ada", 1, 0));
    }

    private static List<Long> changes(long count) {
        return List.of(count, (long) Slots.COUNT, 0L);
    }

    @Test
    void changesAreCountedAndReadsAreNot() {
        assertThat(ask()).isEqualTo(changes(0));
        group.call(change(1, 1, 1).add("c"));
        group.call(Caller.at("ada", new Position(1, 2, 1, 1, 7)).call("counter", "c", "get"));
        group.send(change(1, 2, 1).call("queue", "jobs", "take"));
        group = group.restored();

        assertThat(ask()).isEqualTo(changes(2));
    }

    @Test
    void withdrawingACallThatNeverRanDoesNotGoPastACheckpointInItsPlace() {
        CallView withdrawal = withAttempt(change(1, 2, 1).call("queue", "jobs", "take"), CallHeader.WITHDRAW);
        assertThat(group.call(withdrawal)).isEqualTo(Status.WITHDRAWN);

        assertThat(group.call(change(3, 3, 1).add("c"))).isEqualTo(1L);
    }

    @Test
    void aFenceLetsOnlyReplaysAndTheCheckpointThrough() {
        group.call(change(1, 1, 1).add("c"));
        assertThat(fence()).isEqualTo(changes(1));
        group = group.restored();

        assertThat(group.call(change(1, 1, 1).add("c"))).isEqualTo(1L);
        assertThat(group.call(change(1, 2, 2).add("c"))).isEqualTo(Status.LATER);
        assertThat(group.call(save(3))).isNull();
        assertThat(fence()).isEqualTo(Status.SUPERSEDED);
        assertThat(group.call(change(4, 4, 1).add("c"))).isEqualTo(2L);
    }

    @Test
    void aFenceThatHasBeenLiftedStaysDownAndItsCheckpointIsRefused() {
        fence();
        group.pass(3000);
        assertThat(group.call(change(1, 1, 1).add("c"))).isEqualTo(Status.FENCED);
        group.call(Caller.logged().call("$range", "0", Fences.LIFT_METHOD, "ada", 1, 0));
        fence();
        group = group.restored();

        assertThat(group.call(save(2))).isEqualTo(Status.CONFLICT);
        assertThat(group.call(change(1, 1, 1).add("c"))).isEqualTo(1L);
        assertThat(ask()).isEqualTo(List.of(1L, (long) Slots.COUNT, 1L));
    }

    @Test
    void aGroupThatNeverHeardOfTheWorkerIsFencedToo() {
        assertThat(fence()).isEqualTo(changes(0));
        Replica upper = new Replica(group.state.splitOff(Slots.COUNT / 2));

        assertThat(upper.call(change(1, 1, 1).add(Replica.nameIn(true, "c")))).isEqualTo(Status.LATER);
    }

    @Test
    void aCountThatAnOldClientsBrokenChainSkippedIsRefused() {
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        group.call(change(1, 1, 1).add("c"));
        group.call(change(1, 3, 3).add("c"));
        group = group.restored();
        group.state.allow(Room.UNLIMITED);

        assertThat(group.call(change(1, 1, 1).add("c"))).isEqualTo(1L);
        assertThat(group.call(change(1, 2, 2).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.call(change(1, 2, 1).add("other"))).isEqualTo(1L);
    }

    @Test
    void aReadFromBeforeAnUpgradeIsNotCountedOnceARerunHasRepeatedIt() {
        CallView read = readBetweenTwoChangesAndUpgrade();

        assertThat(group.retry(read)).as("it must go through the log").isZero();
        assertThat(group.call(read)).isEqualTo(1L);
        assertThat(group.call(change(1, 2, 2).add("c"))).isEqualTo(2L);
        group = group.restored();

        assertThat(ask()).isEqualTo(changes(2));
        assertThat(group.answer(group.retry(read))).isEqualTo(1L);
    }

    @Test
    void norAreTheEqualReadsThatFollowedIt() {
        List<CallView> polls = IntStream.rangeClosed(1, 4)
                .mapToObj(repeat ->
                        Caller.at("ada", new Position(1, 2, 1, repeat, 7)).call("counter", "c", "get"))
                .toList();
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        group.call(change(1, 1, 1).add("c"));
        polls.forEach(group::call);
        group.state.allow(Room.UNLIMITED);
        assertThat(ask()).isEqualTo(changes(5));

        group.call(polls.getFirst());
        assertThat(ask()).isEqualTo(changes(1));
    }

    @Test
    void aReadAfterAStepIsNotCounted() {
        group.call(change(1, 1, 1).add("c"));
        Position afterStep = new Position(1, 2, 1, 1, 7, new PriorSteps(1, 1, false, 99, 1));
        group.call(Caller.at("ada", afterStep).call("counter", "c", "get"));
        assertThat(ask()).isEqualTo(changes(1));
    }

    private CallView readBetweenTwoChangesAndUpgrade() {
        CallView read = Caller.at("ada", new Position(1, 2, 1, 1, 7)).call("counter", "c", "get");
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        group.call(change(1, 1, 1).add("c"));
        group.call(read);
        group.call(change(1, 2, 2).add("c"));
        group = group.restored();
        group.state.allow(Room.UNLIMITED);
        return read;
    }
}
