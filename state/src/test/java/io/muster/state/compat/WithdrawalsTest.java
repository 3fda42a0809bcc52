package io.muster.state.compat;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Inbox.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Room;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.Waits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WithdrawalsTest {
    private final Replica group = new Replica().under(LogRules.VERSION_4);
    private final CallView take = generated(1, 1).call("queue", "jobs", "take");
    private long producerCalls;

    @Test
    void aWithdrawnTakeLeavesTheItemAndStaysWithdrawn() {
        long waiting = group.send(take);
        assertThat(group.retry(withdrawal(take))).as("it must be logged").isZero();
        assertThat(group.call(withdrawal(take))).isEqualTo(Status.WITHDRAWN);
        assertThat(group.answer(waiting)).isEqualTo(Status.WITHDRAWN);

        assertThat(put("item")).isEqualTo(1L);
        assertThat(group.restored().call(take)).isEqualTo(Status.WITHDRAWN);
    }

    @Test
    void aWithdrawalThatOvertakesItsCallKeepsItFromRunning() {
        put("item");
        assertThat(group.call(withdrawal(take))).isEqualTo(Status.WITHDRAWN);
        assertThat(group.call(take)).isEqualTo(Status.WITHDRAWN);
        assertThat(put("another")).isEqualTo(2L);
    }

    @Test
    void withoutRoomANamedWithdrawalEndsAWaitButMakesNoNewRecord() {
        group.send(attempt(0));
        group.state.allow(new Room(0, -(8 << 20), -(4 << 20), false).under(LogRules.VERSION_4));
        assertThat(group.call(withdrawal(attempt(0)))).isEqualTo(Status.WITHDRAWN);
        long before = group.state.view().bytes();

        CallView unknown = attempt(named("other", 1).call("queue", "jobs", "take"), 0);

        assertThat(group.call(withdrawal(unknown))).isEqualTo(Status.NO_ROOM);
        assertThat(group.state.view().bytes()).isEqualTo(before);
    }

    @Test
    void aRelayThatAsksForTheRecordOfARenewalIsToldToHaveItConfirmed() {
        group.call(named("w", 1).call("semaphore", "gpus", "init", 1));
        Object lease = group.call(named("w", 2).call("semaphore", "gpus", "acquire", 1));
        CallView renew = Caller.step("w", "renewal").call("semaphore", "gpus", "renew", lease, 1000);
        group.call(renew);

        assertThat(group.call(withdrawal(renew))).isEqualTo(Status.CONFIRM);
    }

    @Test
    void aWithdrawalThatComesTooLateGetsTheItem() {
        group.send(take);
        put("item");
        assertThat(group.call(withdrawal(take))).isEqualTo("item");
    }

    @Test
    void aNamedClientsRerunMakesItsWithdrawnCallAfreshAndOnce() {
        CallView first = named("w", 1).call("queue", "jobs", "take");
        group.send(first);
        assertThat(group.call(withdrawal(first))).isEqualTo(Status.WITHDRAWN);
        put("one");
        put("two");

        Replica restored = group.restored();
        assertThat(restored.call(first)).isEqualTo("one");
        assertThat(restored.call(first)).isEqualTo("one");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamedWithdrawalBindsItsOwnAndEarlierAttemptsButNoRerun(boolean wasWaiting) {
        if (wasWaiting) {
            group.send(attempt(-1));
        }
        assertThat(group.call(withdrawal(attempt(-1)))).isEqualTo(Status.WITHDRAWN);
        assertThat(group.call(withdrawal(attempt(0)))).isEqualTo(Status.WITHDRAWN);
        put("item");

        Replica restored = group.restored();
        assertThat(restored.call(attempt(0))).isEqualTo(Status.WITHDRAWN);
        assertThat(restored.call(attempt(-1))).isEqualTo(Status.WITHDRAWN);
        assertThat(restored.call(attempt(1))).isEqualTo("item");
        assertThat(group.call(attempt(-77_000))).isEqualTo("item");
    }

    /** Seed 110023136. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWithdrawalStillBindsItsAttemptAfterARerunHasWithdrawnToo(boolean wasWaiting) {
        for (int run : List.of(1000, 2000, 3000)) {
            if (wasWaiting) {
                group.send(attempt(run));
            }
            assertThat(group.call(withdrawal(attempt(run)))).isEqualTo(Status.WITHDRAWN);
        }
        put("item");

        for (Replica replica : List.of(group.restored(), group)) {
            assertThat(replica.call(attempt(1000))).isEqualTo(Status.WITHDRAWN);
            assertThat(replica.call(attempt(1999))).isEqualTo(Status.WITHDRAWN);
            assertThat(replica.call(attempt(1001))).isEqualTo("item");
        }
    }

    @Test
    void aRerunsExtraReadIsNotAnsweredByAWithdrawnOne() {
        put("item");
        assertThat(group.call(sizeRead(1))).isEqualTo(1L);
        assertThat(group.call(withdrawal(attempt(sizeRead(2), 7)))).isEqualTo(Status.WITHDRAWN);
        assertThat(group.call(Caller.at("w", new Position(1, 1, 1, 0, 0)).call("queue", "jobs", "take")))
                .isEqualTo("item");

        assertThat(group.call(sizeRead(3))).isEqualTo(1L);
    }

    private static CallView sizeRead(int repeat) {
        return Caller.at("w", new Position(1, 1, 0, repeat, 0)).call("queue", "jobs", "size");
    }

    private static CallView attempt(int number) {
        return attempt(named("w", 1).call("queue", "jobs", "take"), number);
    }

    static CallView attempt(CallView call, int number) {
        int header = call.operationOffset();
        byte[] bytes = new ByteWriter()
                .raw(call.bytes(), 0, header)
                .i32(number)
                .raw(call.bytes(), header, call.end() - header)
                .toArray();
        bytes[0] |= CallHeader.NONCE;
        return new CallView().wrap(bytes, 0, bytes.length);
    }

    @Test
    void anArrivalAtABarrierIsNotWithdrawn() {
        CallView arrival = generated(1, 1).await("step", 2);
        group.send(arrival);
        long copy = group.send(withdrawal(arrival));
        assertThat(group.call(generated(2, 1).await("step", 2))).isEqualTo(0L);
        assertThat(group.answer(copy)).isEqualTo(0L);
    }

    @Test
    void aLapsedTakeRunsAfreshWhenItsClientThawsLongAfterOthersWereForgotten() {
        group.send(take);
        lapse();
        put("item");
        group.pass(10 * Replica.FORGET_MILLIS);
        assertThat(group.call(generated(3, 1).add("n"))).isEqualTo(Status.EXPIRED);

        Replica restored = group.restored();
        assertThat(restored.call(take)).isEqualTo("item");
        assertThat(restored.call(take)).isEqualTo("item");
    }

    @Test
    void theEndOfAnotherWaitDoesNotShortenTheTimeForWhichALapsedTakeIsKept() {
        group.send(take);
        group.send(generated(1, 2).call("value", "model", "await"));
        lapse();
        group.call(generated(2, 1).call("value", "model", "set", 1));
        put("item");
        group.pass(10 * Replica.FORGET_MILLIS);

        assertThat(group.restored().call(take)).isEqualTo("item");
    }

    @Test
    void aCopyWithNoTimeLeftEndsAWaitThatHadNoLimit() {
        long arrival = group.send(generated(1, 1).await("step", 2));
        CallView overdue = generated(1, 1).limit(0).await("step", 2);
        assertThat(group.retry(overdue)).as("it must be logged").isZero();

        assertThat(group.call(overdue)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.answer(arrival)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.call(generated(2, 1).await("step", 2))).isEqualTo(WAITING);
    }

    @Test
    void aCopyExtendsALimitOnlyIfItAsksToAndNeverShortensIt() {
        group.send(generated(1, 1).limit(100).await("step", 2));
        assertThat(group.retry(extending(500))).as("it must be logged").isZero();
        group.send(extending(500));
        group.send(extending(200));
        group.reload();
        long arrival = group.send(generated(1, 1).limit(900).await("step", 2));

        group.pass(499);
        assertThat(group.answer(arrival)).isEqualTo(WAITING);
        group.pass(1);
        assertThat(group.answer(arrival)).isEqualTo(Status.WAIT_LIMIT);
    }

    private static CallView extending(long limit) {
        CallView copy = generated(1, 1).limit(limit).await("step", 2);
        copy.bytes()[0] |= CallHeader.EXTEND;
        return new CallView().wrap(copy.bytes(), 0, copy.end());
    }

    @Test
    void permitsDoNotPassFromOneLapsedAcquireToTheNext() {
        group.call(named("holder", 1).call("semaphore", "slots", "init", 2));
        group.call(named("holder", 2).call("semaphore", "slots", "acquire", 1));
        group.send(generated(1, 1).call("semaphore", "slots", "acquire", 2));
        group.send(generated(1, 2).call("semaphore", "slots", "acquire", 1));
        long live = group.send(named("live", 1).call("semaphore", "slots", "acquire", 1));
        lapse();
        assertThat(group.answer(live)).isEqualTo(2L);
    }

    /** As a primary of that release did, once it had not heard from any unnamed client. */
    private void lapse() {
        NamespaceState space = ((StateMachine) group.state).namespaces().find(0);
        for (Waits waits : List.copyOf(space.room.byObject())) {
            if (waits.object.live instanceof Format4Lessor) {
                long[] numbers = waits.waiters().stream()
                        .filter(waiter -> waiter.client.isGenerated())
                        .mapToLong(waiter -> waiter.number)
                        .toArray();
                group.send(Caller.logged().call("$range", "0", "$lapse", 0, waits.key, waits.object.name, numbers));
            }
        }
    }

    private Object put(String item) {
        return group.call(generated(9, ++producerCalls).call("queue", "jobs", "put", item));
    }

    static CallView withdrawal(CallView call) {
        byte[] copy = call.bytes().clone();
        copy[0] |= CallHeader.WITHDRAW;
        return new CallView().wrap(copy, 0, copy.length);
    }
}
