package io.muster.objects.rendezvous;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LiveBarrierTest {
    private final FakeHost barrier = new FakeHost(LiveBarrier.TYPE);

    @Test
    void aNamedPartyCountsOnceAndAllItsCallsAreReleased() {
        Reply first = barrier.send("await", 2, "ada", 0);
        Reply again = barrier.send("await", 2, "ada", 0);
        assertThat(again.isWaiting()).isTrue();
        assertThat(barrier.call("await", 2, "bob", 0)).isEqualTo(0L);
        assertThat(first.value()).isEqualTo(0L);
        assertThat(again.result).isSameAs(first.result);
    }

    @Test
    void anExtraPartyIsRefused() {
        barrier.send("await", 2, "ada", 0);
        barrier.send("await", 2, "bob", 0);
        barrier.assertRefused(Status.FAILED, "round 0 opened without 'cyd'", "await", 2, "cyd", 0);
        barrier.assertRefused(Status.BAD_ARGUMENT, "below PARTIES", "await", 2, 2, 1);
    }

    @Test
    void aPartyWhosePlaceWasTakenIsTold() {
        barrier.send("await", 2, "ada", 0);
        barrier.send("await", 2, "bob", 0);
        barrier.send("await", 2, "ada", 1);
        assertThat(barrier.call("await", 2, "cyd", 1)).isEqualTo(1L);
        barrier.reload();
        barrier.assertRefused(Status.FAILED, "round 1 opened without 'bob'", "await", 2, "bob", 1);
        assertThat(barrier.call("await", 2, "bob", 0)).isEqualTo(0L);
        assertThat(((Map<?, ?>) barrier.call("status")).get("missing")).isEqualTo(List.of("ada", "cyd"));
    }

    @Test
    void entriesOfVersion1KeepTheirFixedFleet() {
        barrier.rules = LogRules.VERSION_1;
        barrier.send("await", 2, "ada", 0);
        barrier.send("await", 2, "bob", 0);
        barrier.assertRefused(Status.FAILED, "not one of the barrier's 2 parties", "await", 2, "cyd", 1);
        barrier.assertRefused(Status.FAILED, "the barrier has 2 parties, not 3", "await", 3);
    }

    @Test
    void eachRoundHasItsOwnCount() {
        assertThat(barrier.call("await", 1, "ada", 0)).isEqualTo(0L);
        Reply ada = barrier.send("await", 3, "ada", 1);
        assertThat(barrier.call("await", 1, "ada", 0)).isEqualTo(0L);
        barrier.assertRefused(Status.FAILED, "round 1 of the barrier has 3 parties, not 2", "await", 2, "bob", 1);
        barrier.send("await", 3, "bob", 1);
        assertThat(ada.isWaiting()).isTrue();
        barrier.send("await", 3, "cyd", 1);
        assertThat(ada.value()).isEqualTo(1L);
    }

    @Test
    void arrivalsNeedNotWaitAndWaitersNeedNotArrive() {
        Reply first = barrier.send("await-round", 0);
        Reply second = barrier.send("await-round", 1);
        Reply anonymous = barrier.send("await", 4);
        assertThat(barrier.call("arrive", 4)).isEqualTo(0L);
        assertThat(barrier.call("arrive", 4, "ada", 0)).isEqualTo(0L);
        assertThat(barrier.call("arrive", 4, "ada", 0)).isEqualTo(0L);
        barrier.reload();
        assertThat(first.isWaiting()).isTrue();

        assertThat(barrier.call("arrive", 4)).isEqualTo(0L);
        assertThat(first.value()).isEqualTo(0L);
        assertThat(anonymous.value()).isEqualTo(0L);
        assertThat(barrier.call("await-round", 0)).isEqualTo(0L);
        assertThat(second.isWaiting()).isTrue();

        barrier.call("abort");
        assertThat(second.status()).isEqualTo(Status.ABORTED);
        barrier.assertRefused(Status.ABORTED, "round 1", "await-round", 1);
    }

    @Test
    void partiesThatHaveLeftAreNotKeptForEver() {
        for (int round = 0; round < 200_000; round++) {
            barrier.call("arrive", 1, "worker-" + round, round);
        }
        assertThat(barrier.object.bytes()).isLessThan(10 << 20);
        assertThat(barrier.call("await", 1, "worker-134464", 134_464)).isEqualTo(134_464L);
        barrier.assertRefused(Status.FAILED, "too old", "await", 1, "worker-0", 0);
    }

    @Test
    void anArrivalForAFinishedRoundAddsNothingToTheNext() {
        barrier.send("await", 2, 0, 0);
        barrier.send("await", 2, 1, 0);
        Reply next = barrier.send("await", 2, 0, 1);
        assertThat(barrier.call("await", 2, 1, 0)).isEqualTo(0L);
        assertThat(next.isWaiting()).isTrue();
        assertThat(barrier.call("status"))
                .isEqualTo(Map.of(
                        "round", 1L, "parties", 2L, "waiting", 1L, "arrived", List.of(0L), "missing", List.of(1L)));
    }

    @Test
    void aFutureRoundOrAnotherCountIsRefused() {
        barrier.assertRefused(Status.FAILED, "in round 0, not yet in 1", "await", 2, 0, 1);
        barrier.assertRefused(Status.BAD_ARGUMENT, "ROUND is missing", "await", 2, 0);
        barrier.assertRefused(Status.BAD_ARGUMENT, "from 1 to 1000000", "await", 1_000_001);
        barrier.send("await", 3);
        barrier.assertRefused(Status.FAILED, "has 3 parties, not 2", "await", 2);
    }

    @Test
    void onlyAnAnonymousArrivalIsWithdrawn() {
        barrier.withdraw(barrier.send("await", 2).waiter);
        barrier.withdraw(barrier.send("await", 2, "ada", 0).waiter);
        assertThat(barrier.call("await", 2, "bob", 0)).isEqualTo(0L);
        assertThat(barrier.call("await", 2, "ada", 0)).isEqualTo(0L);
    }

    @Test
    void anAbortedRoundIsNeverTakenForAReleasedOne() {
        barrier.send("await", 2, 0, 0);
        barrier.send("await", 2, 1, 0);
        Reply waiter = barrier.send("await", 2, 0, 1);
        assertThat(barrier.call("abort", "bad data")).isEqualTo(1L);
        assertThat(waiter.status()).isEqualTo(Status.ABORTED);

        barrier.send("await", 2);
        assertThat(barrier.call("await", 2)).isEqualTo(1L);
        barrier.reload();
        barrier.assertRefused(Status.ABORTED, "round 1: bad data", "await", 2, 0, 1);
        barrier.assertRefused(Status.ABORTED, "round 1: bad data", "await", 2, 1, 2);
        assertThat(barrier.call("await", 2, 1, 0)).isEqualTo(0L);
    }

    @Test
    void waitersAreReleasedByARestoredBarrier() {
        int parties = 50_000;
        List<Reply> waiters = IntStream.range(1, parties)
                .mapToObj(party -> barrier.send("await", parties, party, 0))
                .toList();
        assertThat(barrier.parts()).hasSizeGreaterThan(1);
        barrier.reload();
        assertThat(waiters).allMatch(Reply::isWaiting);
        byte[] release = barrier.send("await", parties, 0, 0).result;
        assertThat(release).isEqualTo(Values.result(0));
        assertThat(waiters).allMatch(waiter -> waiter.result == release);
    }

    @Test
    void theLastPartiesToLeaveAreRememberedAndNoForgottenOneIsToldThatItPassed() {
        FakeHost fleet = new FakeHost(LiveBarrier.TYPE);
        int parties = 6000;
        for (int round = 0; round < 20; round++) {
            for (int party = 0; party < parties; party++) {
                fleet.call("arrive", parties, round + "-" + party, round);
            }
            for (int left = Math.max(0, round - 65_536 / parties); left < round; left++) {
                assertThat(fleet.call("arrive", parties, left + "-0", left)).isEqualTo((long) left);
                assertThat(fleet.send("arrive", parties, left + "-0", left + 1).status())
                        .isEqualTo(Status.FAILED);
            }
        }
        fleet.reload();
        assertThat(fleet.send("arrive", parties, "0-0", 1).message()).contains("too old");
        assertThat(fleet.send("arrive", parties, "0-0", 19).message()).contains("opened without");
    }
}
