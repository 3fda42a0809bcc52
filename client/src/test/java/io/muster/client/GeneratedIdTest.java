package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratedIdTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);
    private final Counter trees = muster.counter("trees");

    @Test
    void aRetryKeepsItsIdNumberAndStamp_s2_andANewCallTakesTheNewConnectionsId() {
        cluster.run(100);
        var first = trees.incrementAndGetAsync();
        Received original = cluster.next();
        cluster.run(1000);
        original.connection().breakOff();
        Received retry = cluster.next();
        trees.incrementAndGetAsync();

        assertThat(original.call().view().isRetry()).isFalse();
        assertThat(retry.call().view().isRetry()).isTrue();
        assertThat(retry.call().identity())
                .isEqualTo(original.call().identity())
                .isEqualTo("id1#1");
        assertThat(retry.call().view().stamp()).isEqualTo(100);
        assertThat(cluster.next().call().identity()).isEqualTo("id2#1");
        retry.answer(1);
        assertThat(first).isCompletedWithValue(1L);
    }

    @Test
    void aLargeResultIsNamedInAReceiptThoughAnOlderCallHoldsTheFloor() {
        trees.incrementAndGetAsync();
        muster.map("jobs").removeAsync("first");
        cluster.next();
        cluster.next().answer(new byte[20_000]);

        CallView receipt = cluster.next().call().view();
        assertThat(receipt.name()).hasToString("jobs");
        assertThat(receipt.method()).hasToString("$receipt");
        assertThat(receipt.floor()).isEqualTo(1);
        assertThat(Values.read(receipt.arguments())).isEqualTo(2L);
    }

    @Test
    void smallerResultsThatTheFloorHoldsUpShareAReceipt() {
        trees.incrementAndGetAsync();
        cluster.next();
        for (int i = 0; i < 2; i++) {
            muster.map("jobs").removeAsync("first");
            cluster.next().answer(new byte[10_000]);
        }

        ByteReader numbers = cluster.next().call().view().arguments();
        assertThat(new Object[] {Values.read(numbers), Values.read(numbers)}).containsExactly(2L, 3L);
    }

    @Test
    void aSmallerResultGetsItsReceiptWhenTheClientCloses() {
        muster.map("jobs").removeAsync("first");
        cluster.next().answer(new byte[1000]);
        trees.incrementAndGetAsync();
        cluster.next().answer(1);
        muster.close();

        CallView receipt = cluster.next().call().view();
        assertThat(receipt.name()).hasToString("jobs");
        assertThat(receipt.floor()).isEqualTo(3);
    }

    @Test
    void theFloorIsTheLowestUnansweredNumber() {
        trees.incrementAndGetAsync();
        trees.incrementAndGetAsync();
        Received one = cluster.next();
        cluster.next().answer(1);
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().view().floor()).isEqualTo(1);
        one.answer(2);
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().view().floor()).isEqualTo(3);
    }

    @Test
    void readsAreUnrecorded() {
        trees.getAsync();
        assertThat(cluster.next().call().view().isRead()).isTrue();
    }

    @Test
    void aCallThatWasTurnedBackIsRestampedAtOnceAndThenBacksOff() {
        trees.incrementAndGetAsync();
        Received first = cluster.next();
        cluster.run(50);
        first.refuse(Status.NOT_SENT);
        Received second = cluster.next();
        assertThat(second.call().view().stamp()).isEqualTo(50);
        assertThat(second.call().view().isRetry()).isFalse();

        second.refuse(Status.NOT_SENT);
        cluster.assertNothingSent();
        cluster.run(10);
        assertThat(cluster.next().call().identity()).isEqualTo("id1#1");
    }

    @Test
    void aRetryThatWasTurnedBackIsNotRestamped() {
        trees.incrementAndGetAsync();
        cluster.next().connection().breakOff();
        cluster.run(50);
        cluster.next().refuse(Status.NOT_SENT);
        SeenCall third = cluster.next().call();
        assertThat(third.view().stamp()).isZero();
        assertThat(third.view().isRetry()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"MALFORMED", "DENIED"})
    void aRelaysRefusalSaysNothingOfAnEarlierCopy(Status status) {
        var once = trees.incrementAndGetAsync();
        cluster.next().refuse(status);
        assertDidNotHappen(once, status);

        var retried = trees.incrementAndGetAsync();
        cluster.next().connection().breakOff();
        cluster.next().refuse(status);
        assertUnknown(retried, status);
    }

    @Test
    void aRecordedFailureStandsAfterARetry_e2_andExpiryIsUnknown() {
        var overflowed = trees.incrementAndGetAsync();
        var expired = trees.incrementAndGetAsync();
        cluster.next();
        cluster.next().connection().breakOff();
        cluster.next().refuse(Status.OVERFLOW);
        cluster.next().refuse(Status.EXPIRED);
        assertDidNotHappen(overflowed, Status.OVERFLOW);
        assertUnknown(expired, Status.EXPIRED);
        cluster.assertNothingSent();
    }

    @Test
    void aDeadlineIsUnknownOnlyIfACopyWentOut() {
        var sent = trees.incrementAndGetAsync();
        Received copy = cluster.next();
        cluster.down.addAll(List.of("a:1", "b:1", "c:1"));
        copy.connection().breakOff();
        var unsent = trees.incrementAndGetAsync();
        cluster.run(29_999);
        assertThat(sent).isNotDone();
        cluster.run(1);
        assertUnknown(sent, Status.NO_ANSWER);
        assertDidNotHappen(unsent, Status.NOT_SENT);
        assertThat(failureOf(unsent)).hasMessageContainingAll("counter trees add", "Connection refused");
    }

    @Test
    void badCallsAreRefusedWithoutUsingANumber() {
        assertDidNotHappen(muster.value("v").setAsync(new byte[Limits.MAX_PAYLOAD_BYTES]), Status.TOO_LARGE);
        assertDidNotHappen(muster.value("v").setAsync(new long[Limits.MAX_VECTOR_LENGTH + 1]), Status.TOO_LARGE);
        assertDidNotHappen(muster.value("v").setAsync(new Object()), Status.BAD_ARGUMENT);
        assertDidNotHappen(muster.counter("").getAsync(), Status.BAD_ARGUMENT);
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("id1#1");
    }

    @Test
    void aCloneThatSeesOnlyTheWallClockJumpDoesNotUseTheIdThatItWokeWith() {
        trees.incrementAndGetAsync();
        Received before = cluster.next();
        before.answer(1);
        cluster.wallClockOffsetMillis = 60_000;
        trees.incrementAndGetAsync();
        before.connection().breakOff();
        assertThat(cluster.next().call().identity()).isEqualTo("id2#1");
    }

    @Test
    void aWaitOutlastsConnectionsAndHasNoDeadline() {
        var round = muster.barrier("step", 3).awaitAsync();
        for (int i = 0; i < 5; i++) {
            cluster.run(60_000);
            cluster.next().connection().breakOff();
        }
        assertThat(round).isNotDone();
        assertThat(cluster.next().call().identity()).isEqualTo("id1#1");
    }

    @Test
    void aWaitLimitIsLeftToTheCluster() {
        var opened = muster.latch("done").awaitAsync(Duration.ofSeconds(2));
        var round = muster.barrier("step", 3).awaitAsync(Duration.ofSeconds(2));
        Received latch = cluster.next();
        assertThat(latch.call().view().waitLimitMillis()).isEqualTo(2000);
        cluster.run(5000);
        assertThat(opened).isNotDone();
        latch.refuse(Status.WAIT_LIMIT);
        cluster.next().refuse(Status.WAIT_LIMIT);
        assertThat(opened).isCompletedWithValue(false);
        assertDidNotHappen(round, Status.WAIT_LIMIT);
    }

    @Test
    void aNamedPartysTimeoutIsOnlyADeadline() {
        var round = muster.barrier("step", 3).awaitAsync("ada", 0, Duration.ofSeconds(2));
        assertThat(cluster.next().call().view().waitLimitMillis()).isEqualTo(CallHeader.NO_WAIT_LIMIT);
        cluster.run(2000);
        assertUnknown(round, Status.NO_ANSWER);
    }

    @Test
    void aWaitThatNeverEndsDoesNotHoldUpResultsForever() {
        muster.latch("never").awaitAsync();
        cluster.next();
        for (int i = 0; i < (1 << 18) + 2; i++) {
            trees.incrementAndGetAsync();
            cluster.next().answer(i);
        }
        cluster.run(200);
        assertThat(cluster.next().call().identity()).isEqualTo("id1#1");
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("id2#1");
    }

    @Test
    void aLongWaitMovesASlowClientOnceAndKeepsItsOwnIdentity() {
        var round = muster.barrier("step", 3).awaitAsync();
        cluster.next();
        callFor(7_000, 1, 20);
        assertThat(cluster.connections).hasSize(1);
        List<Received> waits = callFor(300_000, 1, 20);

        assertThat(cluster.connections).hasSize(2);
        assertThat(waits).hasSize(1);
        assertThat(waits.get(0).call().identity()).isEqualTo("id1#1");
        assertThat(waits.get(0).call().view().isRetry()).isTrue();
        waits.get(0).answer(7);
        assertThat(round).isCompletedWithValue(7L);
    }

    @Test
    void shortWaitsNeverMoveAClient() {
        for (int i = 0; i < 20; i++) {
            muster.barrier("step", 3).awaitAsync();
            Received wait = cluster.next();
            callFor(4_000, 10, 20);
            wait.answer(i);
        }
        assertThat(cluster.connections).hasSize(1);
    }

    /** Answers the increments at once, and returns the other calls that came meanwhile. */
    private List<Received> callFor(long millis, int callsPerStep, long stepMillis) {
        List<Received> others = new ArrayList<>();
        for (long until = cluster.millis() + millis; cluster.millis() < until; cluster.run(stepMillis)) {
            for (int i = 0; i < callsPerStep; i++) {
                trees.incrementAndGetAsync();
                Received next = cluster.next();
                for (; next.call().view().isRetry(); next = cluster.next()) {
                    others.add(next);
                }
                next.answer(i);
            }
        }
        return others;
    }

    @Test
    void aThawedClientNeverPutsAStaleStampIntoADeadConnection() {
        trees.incrementAndGetAsync();
        Received before = cluster.next();
        before.answer(1);
        before.connection().dropped = true;
        cluster.freeze(600_000);

        trees.incrementAndGetAsync();
        cluster.assertNothingSent();
        cluster.run(1000);
        SeenCall after = cluster.next().call();
        assertThat(after.identity()).isEqualTo("id2#1");
        assertThat(after.view().isRetry()).isFalse();
        assertThat(after.view().stamp()).isGreaterThan(600_000);
    }

    @Test
    void closingTellsSentCallsFromLaterOnes() {
        var sent = trees.incrementAndGetAsync();
        Received copy = cluster.next();
        muster.close();
        assertUnknown(sent, Status.NO_ANSWER);
        assertDidNotHappen(trees.incrementAndGetAsync(), Status.NOT_SENT);
        assertThat(copy.connection().closed).isTrue();
    }

    @Test
    void aThreadThatCannotWaitIsRefusedWhenTheQueueIsFull() {
        SharedValue value = threeNodes().maxQueuedBytes(1000).build(cluster).value("v");
        assertThat(value.setAsync(new byte[5000])).isNotDone();
        assertDidNotHappen(value.setAsync(1), Status.NOT_SENT);
        cluster.next().answer(null);
        cluster.assertNothingSent();
        assertThat(value.setAsync(1)).isNotDone();
    }

    @Test
    void waitsThatHaveBeenSentLeaveRoomForTheCallsThatEndThem() {
        Barrier barrier = threeNodes().maxQueuedBytes(1000).build(cluster).barrier("step", 100);
        for (int party = 0; party < 100; party++) {
            assertThat(barrier.awaitAsync()).isNotDone();
            cluster.next();
        }
    }
}
