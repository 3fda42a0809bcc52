package io.muster.state.apply;

import static io.muster.protocol.LeaseCalls.TERM_MILLIS;
import static io.muster.state.Inbox.WAITING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.LeaseHolder;
import io.muster.state.Replica;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a group records of leases, and what room they need. */
class GroupLeasesTest {
    private static final int MIB = 1 << 20;
    private static final Room OVERFULL =
            new Room(0, -47 * MIB, -40 * MIB, false).withCapacity(110 * MIB).withExcess(42 * MIB);

    private static final long ADA = LeaseCalls.holderOf("ada".getBytes(UTF_8));

    private final Replica group = new Replica();
    private final LeaseHolder producer = taker(1000);

    @Test
    void aCopyOfARequestGetsItsGrantOnlyWhileTheLeaseLasts() {
        CallView waited = taker(1).receive();
        group.send(waited);
        put("first");
        put("second");
        CallView atOnce = taker(2).receive();
        group.send(atOnce);
        group.reload();

        assertThat(group.call(waited)).isEqualTo(List.of(1L, "first"));
        assertThat(group.answer(group.retry(atOnce))).isEqualTo(List.of(2L, "second"));
        group.pass(TERM_MILLIS);
        assertThat(group.call(waited)).isEqualTo(Status.LEASE_LOST);
        assertThat(group.answer(group.retry(atOnce))).isEqualTo(Status.LEASE_LOST);
    }

    @Test
    void aLeaseIsNotTakenForOneOfAnObjectThatWasMadeAgain() {
        put("old");
        CallView old = taker(1).receive();
        group.send(old);
        group.send(producer.call("delete"));
        assertThat(group.call(producer.call("renew", 1))).isEqualTo(Status.LEASE_LOST);
        assertThat(group.state.view().objectCount()).isZero();

        long next = group.send(taker(2).receive());
        put("new");
        assertThat(group.answer(next)).isEqualTo(List.of(2L, "new"));
        assertThat(group.call(old)).isEqualTo(Status.DELETED);
    }

    @Test
    void aPollThatLostItsGrantToADeleteIsToldToAskAgain() {
        put("old");
        CallView poll = taker(1).call("try-receive", LeaseHolder.key(1));
        group.send(poll);
        group.send(producer.call("delete"));

        assertThat(group.call(poll)).isEqualTo(Status.LEASE_LOST);
        put("new");
        assertThat(group.call(poll)).isEqualTo(Status.LEASE_LOST);
    }

    @Test
    void aRequestThatLostItsGrantToADeleteEndsThoughTheQueueIsMadeAgain() {
        put("old");
        CallView first = taker(1).receive();
        group.send(first);
        group.send(producer.call("delete"));

        assertThat(group.call(first)).isEqualTo(Status.DELETED);
        assertThat(group.call(taker(2).call("receive", LeaseHolder.key(2), 1))).isEqualTo(Status.DELETED);
        assertThat(group.state.view().objectCount()).isZero();

        put("new");
        group.reload();
        assertThat(group.call(taker(3).call("receive", LeaseHolder.key(3), 1))).isEqualTo(Status.DELETED);
        assertThat(group.call(taker(4).receive())).isEqualTo(List.of(2L, "new"));
        group.pass(TERM_MILLIS);
        assertThat(group.call(taker(5).call("receive", LeaseHolder.key(5), 2))).isEqualTo(List.of(3L, "new"));
    }

    @Test
    void lettingGoEndsOnlyALeaseWithoutATerm() {
        put("kept");
        put("freed");
        LeaseHolder withTerm = taker(1);
        LeaseHolder without = taker(2);
        group.send(withTerm.receive());
        group.send(without.receive());
        group.send(producer.call("renew", 1, 600_000));

        assertThat(group.call(withTerm.onLease("let-go"))).isEqualTo(true);
        assertThat(group.call(without.onLease("let-go"))).isEqualTo(true);

        assertThat(group.call(taker(3).receive())).isEqualTo(List.of(3L, "freed"));
        assertThat(group.call(producer.call("confirm", 1))).isEqualTo(true);
    }

    @Test
    void aRequestThatItsReleaseOvertookExpiresByItself() {
        LeaseHolder late = taker(1);
        CallView request = late.receive();
        put("job");
        assertThat(group.call(late.onLease("release"))).isEqualTo(Status.LEASE_LOST);
        group.send(request);
        group.pass(TERM_MILLIS - 1);

        long next = group.send(taker(2).receive());
        assertThat(group.answer(next)).isEqualTo(WAITING);
        group.pass(1);
        assertThat(group.answer(next)).isEqualTo(List.of(2L, "job"));
    }

    @Test
    void lateCopiesOfAHundredRequestsThatWereReleasedWithoutRoomRemoveNothing() {
        put("job");
        LeaseHolder late = taker(1);
        List<CallView> requests = IntStream.range(100, 200)
                .mapToObj(lease -> Caller.generated(1, lease + 100)
                        .floor(1)
                        .call("queue", "jobs", "receive", LeaseHolder.key(lease)))
                .toList();
        allow(OVERFULL);
        IntStream.range(100, 200).forEach(lease -> group.send(late.call("release", LeaseHolder.key(lease))));
        allow(Room.UNLIMITED);
        requests.forEach(group::send);
        assertThat(group.state.view().waiterCount()).isEqualTo(99);
        group.pass(TERM_MILLIS);

        assertThat(((List<?>) group.call(taker(2).receive())).getLast()).isEqualTo("job");
    }

    @Test
    void anItemThatPassesThroughManyDeadWaitersIsKeptOnce() {
        for (int id = 1; id <= 50; id++) {
            group.send(taker(id).receive());
            group.pass(1);
        }
        put(new byte[MIB]);
        group.pass(TERM_MILLIS - 51);
        IntStream.range(0, 50).forEach(_ -> group.pass(1));

        assertThat(((List<?>) group.call(taker(51).receive())).getFirst()).isEqualTo(51L);
        assertThat(group.state.view().bytes()).isLessThan(2 * MIB);
    }

    @Test
    void onlyANamedConfirmThatFindsItsLeaseIsRecordedAndEveryRunGetsThatItem() {
        Caller step = Caller.step("ada", "job");
        put("first");
        put("second");
        group.send(taker(1).receive());
        group.send(taker(2).receive());
        long digest = group.digest();
        assertThat(group.call(step.call("queue", "jobs", "confirm-take", 0))).isEqualTo(Status.LEASE_LOST);
        assertThat(group.digest()).isEqualTo(digest);

        for (long number : new long[] {2, 1, 0}) {
            assertThat(group.call(step.call("queue", "jobs", "confirm-take", number)))
                    .isEqualTo(List.of(2L, "second"));
        }
        assertThat(group.call(step.call("queue", "jobs", "confirm-poll", 1))).isEqualTo(Status.CONFLICT);
        assertThat(group.call(producer.call("size"))).isEqualTo(1L);
    }

    @Test
    void aNamedConfirmPassesOverOnlyWhatOtherNamesHold() {
        group.send(producer.call("put-all", "others'", "first", "second", "third"));
        group.send(producer.call("receive", keyOf(9, 1)));
        group.send(producer.call("receive", keyOf(ADA, 1)));
        group.send(producer.call("receive", keyOf(ADA, 2)));
        group.reload();

        assertThat(poll("a", 3)).isEqualTo(Status.LEASE_LOST);
        assertThat(poll("a", LeaseCalls.noneFor(ADA))).isEqualTo(Status.LEASE_LOST);
        assertThat(poll("a", LeaseCalls.oldestFor(ADA, 2))).isEqualTo(List.of(4L, List.of("first", "second"), 2L));
        assertThat(poll("b", 2)).isEqualTo(Status.LEASE_LOST);
        assertThat(poll("b", LeaseCalls.oldestFor(ADA, 0))).isEqualTo(List.of(6L, "third"));
        assertThat(poll("c", LeaseCalls.oldestFor(ADA, 0))).isEqualTo(Status.LEASE_LOST);
        assertThat(poll("c", LeaseCalls.noneFor(ADA))).isNull();
        assertThat(group.call(producer.call("confirm", 1))).isEqualTo(true);
        assertThat(group.call(producer.call("size"))).isEqualTo(0L);
    }

    @Test
    void thousandsOfStepsUnderOneNameGetEveryItemOnceInAnyOrderOfTheirConfirms() {
        List<Integer> steps =
                new ArrayList<>(IntStream.rangeClosed(1, 3000).boxed().toList());
        group.send(producer.call("put-all", steps.toArray()));
        steps.forEach(step -> group.send(producer.call("receive", keyOf(ADA, step))));
        Collections.shuffle(steps, new Random(1));

        long oldest = 0;
        for (int step : steps) {
            Object confirmed = poll("step " + step, step);
            Object record =
                    confirmed == Status.LEASE_LOST ? poll("step " + step, LeaseCalls.oldestFor(ADA, 0)) : confirmed;
            assertThat(((List<?>) record).getLast()).isEqualTo(++oldest);
        }
        assertThat(group.call(producer.call("size"))).isEqualTo(0L);
    }

    @Test
    void aRecordThatIsMadeWithoutALeaseNeedsRoomToo() {
        group.send(taker(1).in(7).call("put", "job"));
        group.send(Caller.logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));

        Caller step = Caller.step("ada", "a").in(7);
        assertThat(group.call(step.call("queue", "jobs", "confirm-poll", (Object) LeaseCalls.oldestFor(ADA, 0))))
                .isEqualTo(Status.NO_ROOM);
        assertThat(group.call(step.call("queue", "empty", "confirm-poll", (Object) LeaseCalls.noneFor(ADA))))
                .isEqualTo(Status.NO_ROOM);
    }

    @Test
    void anEmptyNamedPollStaysEmpty() {
        Caller step = Caller.step("ada", "job");
        assertThat(group.call(step.call("queue", "jobs", "confirm-poll"))).isNull();
        put("late");
        group.send(taker(1).receive());

        assertThat(group.call(step.call("queue", "jobs", "confirm-poll", 1))).isNull();
        assertThat(group.call(producer.call("size"))).isEqualTo(1L);
    }

    @Test
    void aDeletionIsRecordedThoughTheQueueIsMadeAgain() {
        Caller step = Caller.step("ada", "job");
        assertThat(group.call(step.call("queue", "jobs", "confirm-take", "deleted")))
                .isEqualTo(Status.DELETED);
        assertThat(group.state.view().objectCount()).isZero();
        put("later");

        assertThat(group.call(step.call("queue", "jobs", "confirm-take", 0))).isEqualTo(Status.DELETED);
    }

    @Test
    void anOverfullNodeDrainsItemsOfAnySizeOneAtATime() {
        List<Object> items = List.of("x".repeat(20 * MIB), "y".repeat(20 * MIB), "small");
        items.forEach(this::put);
        put("last");
        for (int id = 1; id <= items.size(); id++) {
            allow(OVERFULL.withCeiling(group.state.view().charges().total()));
            LeaseHolder taker = taker(id);
            assertThat(group.call(taker.receive()).equals(List.of((long) id, items.get(id - 1))))
                    .isTrue();
            assertThat(group.call(taker(9).receive())).isEqualTo(Status.LATER);
            assertThat(group.call(taker.onLease("renew"))).isEqualTo(true);
            assertThat(group.call(taker.onLease("confirm"))).isEqualTo(true);
        }
        assertThat(group.state.view().bytes()).isLessThan(MIB);
    }

    @Test
    void anUnnamedClientDrainsANamespaceThatIsOverItsQuota() {
        LeaseHolder taker = taker(1).in(7);
        group.send(taker.call("put", "job"));
        group.send(Caller.logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));
        assertThat(group.call(taker.call("put", "more"))).isEqualTo(Status.FULL);

        assertThat(group.call(taker.receive())).isEqualTo(List.of(1L, "job"));
        assertThat(group.call(taker.onLease("confirm"))).isEqualTo(true);
    }

    @Test
    void farOverAQuotaAQueueLendsOneItemAtATime() {
        LeaseHolder first = taker(1).in(7);
        LeaseHolder second = taker(2).in(7);
        List.of("a", "b", "c", "d").forEach(item -> group.send(first.call("put", item)));
        group.send(Caller.logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));

        assertThat(group.call(first.receive())).isEqualTo(List.of(1L, "a"));
        CallView putOff = second.receive();
        assertThat(group.call(putOff)).isEqualTo(Status.LATER);
        assertThat(group.call(first.onLease("confirm"))).isEqualTo(true);
        assertThat(group.call(putOff)).isEqualTo(List.of(2L, "b"));

        group.send(Caller.logged().call("$range", "0", "over-quota", new long[] {7, 7}));
        assertThat(group.call(taker(3).in(7).receive())).isEqualTo(List.of(3L, "c"));
    }

    @Test
    void overAQuotaASemaphoreGivesOnlyOneLeaseAtATime() {
        LeaseHolder first = LeaseHolder.ofSemaphore("gpus", 1).in(7);
        LeaseHolder second = LeaseHolder.ofSemaphore("gpus", 2).in(7);
        group.send(first.call("init", 1000));
        group.send(Caller.logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));

        assertThat(group.call(first.acquire(1))).isEqualTo(1L);
        assertThat(group.call(second.acquire(1))).isEqualTo(Status.FULL);
        assertThat(group.call(first.onLease("renew"))).isEqualTo(true);
        assertThat(group.call(first.onLease("release"))).isEqualTo(true);
        assertThat(group.call(second.acquire(1))).isEqualTo(2L);
    }

    @Test
    void aReceiptFreesAResultOnAFullNodeAndMakesNoObject() {
        group.send(Caller.generated(1, 1).call("map", "m", "set", "k", new byte[MIB]));
        group.send(Caller.generated(1, 2).call("map", "m", "remove", "k"));
        group.send(Caller.generated(1, 3).call("map", "m", "delete"));
        allow(OVERFULL);
        assertThat(group.state.view().bytes()).isGreaterThan(MIB);

        assertThat(group.call(Caller.generated(1, 4).floor(4).call("map", "m", "$receipt")))
                .isNull();
        assertThat(group.state.view().bytes()).isLessThan(MIB);
        assertThat(group.state.view().objectCount()).isZero();
    }

    private static LeaseHolder taker(long id) {
        return LeaseHolder.ofQueue("jobs", id);
    }

    private static byte[] keyOf(long holder, long request) {
        return new ByteWriter().i64(holder).i64(-request).toArray();
    }

    private Object poll(String step, Object argument) {
        return group.call(Caller.step("ada", step).call("queue", "jobs", "confirm-poll", argument));
    }

    private void put(Object item) {
        assertThat(group.call(producer.call("put", item))).isInstanceOf(Long.class);
    }

    private void allow(Room room) {
        group.state.allow(room);
        group.full = room.isFull();
    }
}
