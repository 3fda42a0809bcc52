package io.muster.state.namespace;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Inbox.WAITING;
import static io.muster.state.LeaseHolder.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WaitsTest {
    private final Replica group = new Replica();

    @Test
    void aRetryAfterTheReleaseAddsNothingToTheNextRound() {
        CallView first = generated(1, 1).await("b", 2);
        group.send(first);
        group.send(generated(2, 1).await("b", 2));
        long next = group.send(generated(2, 2).await("b", 2));

        assertThat(group.call(first)).isEqualTo(0L);
        assertThat(group.answer(next)).isEqualTo(WAITING);
    }

    @Test
    void everyCopyOfAWaitCountsOnceAndIsAnsweredOnlyByTheRelease() {
        CallView wait = named("w", 1).await("b", 2);
        long original = group.send(wait);
        long digest = group.digest();
        List<Long> copies = List.of(original, group.send(wait), group.retry(wait));
        assertThat(copies.stream().map(group::answer)).containsOnly(WAITING);
        assertThat(group.digest()).isEqualTo(digest);

        group.send(named("x", 1).await("b", 2));

        assertThat(copies.stream().map(group::answer)).containsOnly(0L);
    }

    @Test
    void aCopyThatLosesItsPlaceIsToldToAskAgain() {
        CallView wait = named("w", 1).await("b", 2);
        List<Long> copies =
                LongStream.range(0, 20).mapToObj(i -> group.send(wait)).toList();
        group.send(named("x", 1).await("b", 2));

        assertThat(copies.stream().map(group::answer))
                .startsWith(Status.LATER)
                .endsWith(0L)
                .doesNotContain(WAITING);
    }

    @Test
    void aPartyWhoseLimitPassedFirstDoesNotCount() {
        CallView wait = generated(1, 1).limit(50).await("b", 2);
        long tag = group.send(wait);
        assertThat(group.state.view().millisUntilDue()).isEqualTo(50);
        group.pass(49);
        assertThat(group.answer(tag)).isEqualTo(WAITING);
        group.pass(1);

        assertThat(group.answer(tag)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.call(wait)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.call(generated(2, 1).limit(0).await("b", 2))).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.call(generated(3, 1).await("b", 2))).isEqualTo(WAITING);
    }

    @Test
    void aPartyReleasedFirstIsNotTouchedByItsLimit() {
        CallView wait = generated(1, 1).limit(50).await("b", 2);
        group.send(wait);
        assertThat(group.call(generated(2, 1).limit(0).await("b", 2))).isEqualTo(0L);
        group.pass(50);

        assertThat(group.call(wait)).isEqualTo(0L);
    }

    @Test
    void waitersSurviveAnSnapshotWhetherOrNotTheyHaveAttachedAgain() {
        List<CallView> waits = LongStream.range(0, 5999)
                .mapToObj(id -> generated(id, 1).await("b", 6000))
                .toList();
        waits.forEach(group::send);
        Replica heir = group.restored();
        List<Long> attached = waits.subList(0, 3000).stream().map(heir::retry).toList();
        assertThat(heir.state.view().waiterCount()).isEqualTo(5999);
        assertThat(heir.inbox.results).isEmpty();

        assertThat(heir.call(generated(6000, 1).await("b", 6000))).isEqualTo(0L);

        assertThat(attached.stream().map(heir::answer)).containsOnly(0L);
        assertThat(waits.stream().map(heir::call)).containsOnly(0L);
        assertThat(heir.state.view().waiterCount()).isZero();
    }

    @Test
    void deleteWakesWaitersAndTheirRetriesLeaveTheNewObjectAlone() {
        CallView wait = generated(1, 1).await("b", 2);
        long tag = group.send(wait);
        assertThat(group.call(generated(2, 1).call("barrier", "b", "delete"))).isEqualTo(true);
        assertThat(group.call(generated(2, 2).call("barrier", "b", "delete"))).isEqualTo(false);
        long newcomer = group.send(generated(2, 3).await("b", 2));

        assertThat(group.answer(tag)).isEqualTo(Status.DELETED);
        assertThat(group.call(wait)).isEqualTo(Status.DELETED);
        assertThat(group.answer(newcomer)).isEqualTo(WAITING);
    }

    @Test
    void aWaitBelowTheFloorStillCountsButItsResultIsNotKept() {
        CallView wait = generated(1, 1).await("b", 2);
        group.send(wait);
        group.send(generated(1, 2).floor(2).add("c"));
        Replica heir = group.restored();

        assertThat(heir.call(generated(2, 1).await("b", 2))).isEqualTo(0L);
        assertThat(heir.call(wait)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void waitersLimitsAndTimersMoveWithTheirObjects() {
        String name = Replica.nameIn(true, "s");
        group.send(named("w", 1).call("semaphore", name, "init", 1));
        group.send(generated(1, 1).call("semaphore", name, "acquire", key(1), 1));
        group.send(generated(1, 2).call("semaphore", name, "renew", key(1), 100));
        long hasty = group.send(generated(1, 3).limit(10).call("semaphore", name, "acquire", key(2), 1));
        long patient = group.send(generated(1, 4).call("semaphore", name, "acquire", key(3), 1));

        GroupState child = group.state.splitOff(Slots.COUNT / 2);
        assertThat(group.state.view().waiterCount()).isZero();
        assertThat(group.state.view().millisUntilDue()).isGreaterThan(LeaseCalls.TERM_MILLIS);
        group.state = child;
        group.pass(10);
        assertThat(group.answer(hasty)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(group.state.view().millisUntilDue()).isEqualTo(90);
        group.pass(90);
        assertThat(group.answer(patient)).isEqualTo(2L);
    }

    @Test
    void anObjectMayKeepACallPastItsLimitOrWakeTheCallThatItJustParked() {
        long kept = group.send(named("w", 1).limit(5).call("odd", "o", "stay"));
        assertThat(group.idle()).isEqualTo(1);

        assertThat(group.answer(kept)).isEqualTo(WAITING);
        assertThat(group.call(named("w", 2).call("odd", "o", "self-wake"))).isEqualTo(true);
        assertThat(group.state.view().waiterCount()).isEqualTo(1);
    }
}
