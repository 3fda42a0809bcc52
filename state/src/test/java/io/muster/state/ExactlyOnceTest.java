package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.step;
import static io.muster.state.Replica.FORGET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.SparseArray;
import io.muster.protocol.Status;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactlyOnceTest {
    private final Replica group = new Replica();

    @Test
    void aResultOfAnyLengthComesBackWholeAlsoFromAnSnapshot() {
        byte[] bytes = new byte[20];
        Arrays.fill(bytes, (byte) 0x9D);
        for (int length = 0; length < bytes.length; length++) {
            byte[] value = Arrays.copyOf(bytes, length);
            group.send(named("putter", length).call("value", "v", "set", (Object) value));
            CallView get = named("getter", length).call("value", "v", "get");
            assertThat(group.call(get)).isEqualTo(value);
            assertThat(group.call(get)).isEqualTo(value);
            assertThat(group.restored().call(get)).isEqualTo(value);
        }
    }

    @Test
    void retryReturnsTheOriginalResultFromTheLogARecordOrAnSnapshot() {
        List<CallView> calls = List.of(
                generated(1, 1).add("c"), named("w", 1).add("c"), step("w", "s").add("c"));
        assertThat(group.retry(calls.getFirst())).isZero();
        calls.forEach(group::send);

        for (Replica replica : List.of(group, group.restored())) {
            assertThat(calls.stream().map(replica::call)).containsExactly(1L, 2L, 3L);
            assertThat(calls.stream().map(replica::retry).map(replica::answer)).containsExactly(1L, 2L, 3L);
            assertThat(replica.counter("c")).isEqualTo(3L);
        }
    }

    @Test
    void resultsOfEveryLengthComeBackUnchanged() {
        for (int length = 0; length < 12; length++) {
            byte[] value = new byte[length];
            Arrays.fill(value, (byte) -length);
            group.send(generated(1, length).call("value", "v", "set", (Object) value));
            CallView read = named("w", length).call("value", "v", "get");
            group.send(read);
            group.send(generated(2, length).call("value", "v", "set", 0));

            assertThat(group.restored().call(read)).isEqualTo(value);
        }
    }

    @Test
    void aCallBelowTheFloorIsRefusedAndTheFloorNeverFalls() {
        group.send(generated(1, 1).add("c"));
        group.send(named("w", 1).add("c"));
        group.send(generated(1, 5).floor(5).add("c"));
        group.send(named("w", 5).floor(5).add("c"));
        group.send(generated(1, 6).floor(1).add("c"));

        assertThat(group.call(generated(1, 1).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.call(generated(1, 4).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.call(named("w", 1).add("c"))).isEqualTo(Status.SUPERSEDED);
        assertThat(group.counter("c")).isEqualTo(5L);
    }

    @Test
    void aForgottenClientsRetryIsRefusedEvenOnceItIsKnownAgain() {
        CallView old = generated(1, 1).stamp(10).add("c");
        group.send(old);
        group.idle();

        assertThat(group.call(old)).isEqualTo(Status.EXPIRED);
        assertThat(group.call(generated(1, 2).stamp(11).add("c"))).isEqualTo(2L);
        assertThat(group.call(old)).isEqualTo(Status.EXPIRED);
        assertThat(group.restored().call(old)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void aStepThatGaveAWholeArrayIsRepeatedByOneThatPacksIt() {
        for (int length : new int[] {100, 100_000}) {
            long[] longs = new long[length];
            float[] floats = new float[length];
            longs[length - 1] = 40_000;
            floats[length - 1] = -1;
            int[] last = {length - 1};
            Object packedFloats = SparseArray.of(last, new float[] {-1}, length);
            Object same = List.of(SparseArray.of(last, new long[] {40_000}, length), packedFloats, "end");
            Object other = List.of(SparseArray.of(last, new long[] {40_001}, length), packedFloats, "end");
            Caller step = step("w", "s" + length);

            assertThat(group.call(step.call("map", "m", "set", "k" + length, List.of(longs, floats, "end"))))
                    .isEqualTo(true);

            assertThat(group.call(step.call("map", "m", "set", "k" + length, same)))
                    .isEqualTo(true);
            assertThat(group.call(step.call("map", "m", "set", "k" + length, other)))
                    .isEqualTo(Status.CONFLICT);
        }
    }

    @Test
    void anIdUsedForAnotherCallIsAConflict() {
        group.send(named("w", 1).add("c"));
        group.send(step("w", "s").add("c"));

        assertThat(group.call(named("w", 1).call("counter", "c", "add", 2))).isEqualTo(Status.CONFLICT);
        assertThat(group.call(step("w", "s").add("other"))).isEqualTo(Status.CONFLICT);
        assertThat(group.call(named("w", 1).limit(5).add("c"))).isEqualTo(1L);
    }

    @Test
    void namespacesAndTheEndOfAClientsNameKeepIdsApart() {
        assertThat(group.call(step("ab", "c").add("c"))).isEqualTo(1L);
        assertThat(group.call(step("a", "bc").add("c"))).isEqualTo(2L);
        assertThat(group.call(step("a", "bc").in(4).add("c"))).isEqualTo(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rising", "falling", "shuffled"})
    void callsRunOnceInAnyOrderWithGaps(String order) {
        List<Long> numbers = new ArrayList<>(
                LongStream.range(0, 20_000).map(i -> 3 * i).boxed().toList());
        switch (order) {
            case "falling" -> Collections.reverse(numbers);
            case "shuffled" -> Collections.shuffle(numbers, new Random(1));
            default -> {}
        }
        numbers.forEach(number -> group.send(generated(1, number).add("c")));
        group.send(generated(1, 60_001).floor(30_001).add("c"));

        for (int i = 0; i < numbers.size(); i++) {
            assertThat(group.call(generated(1, numbers.get(i)).add("c")))
                    .isEqualTo(numbers.get(i) < 30_001 ? Status.EXPIRED : (Object) (i + 1L));
        }
    }

    @Test
    void aMethodsErrorIsRecorded() {
        group.send(generated(1, 1).call("counter", "c", "set", Long.MAX_VALUE));
        assertThat(group.call(generated(1, 2).add("c"))).isEqualTo(Status.OVERFLOW);
        group.send(generated(1, 3).call("counter", "c", "set", 0));

        assertThat(group.call(generated(1, 2).add("c"))).isEqualTo(Status.OVERFLOW);
    }

    @Test
    void aFullNodeRefusesGrowthAndRecordsThatOnlyForGeneratedClients() {
        group.send(generated(1, 1).add("old"));
        group.send(generated(1, 2).call("map", "m", "put", "k", 1));
        List<CallView> growing = List.of(
                generated(1, 3).add("new"),
                named("w", 1).call("map", "m", "put", "k", 2),
                step("w", "s").add("new"));

        group.full = true;
        assertThat(growing.stream().map(group::call)).containsExactly(Status.FULL, Status.NO_ROOM, Status.NO_ROOM);
        assertThat(group.call(generated(1, 4).add("old"))).isEqualTo(2L);
        assertThat(group.call(generated(1, 5).call("counter", "old", "delete"))).isEqualTo(true);
        assertThat(group.call(named("w", 2).call("checkpoint", "$checkpoint/w", "save", 1, new byte[1])))
                .isNull();

        group.full = false;
        assertThat(growing.stream().map(group::call)).containsExactly(Status.FULL, 1L, 1L);
    }

    @Test
    void vanishedClientsAreForgottenInAFewBatchesAndTheirMemoryReturns() {
        group.send(named("w", 1).add("c"));
        long before = group.state.view().bytes();
        for (int client = 0; client < 10_000; client++) {
            group.send(generated(client, 1).stamp(client).call("counter", "c", "claim", 1, Long.MAX_VALUE));
            group.pass(1);
        }
        assertThat(group.state.view().bytes()).isGreaterThan(before + 1_000_000);

        assertThat(group.idle()).isBetween(10, 12);
        assertThat(group.state.view().bytes()).isEqualTo(before);
        assertThat(group.call(named("w", 1).add("c"))).isEqualTo(1L);
    }

    @Test
    void aStampThatNoClockCouldReachLeavesNothingBehind() {
        assertThat(group.call(generated(1, 1).stamp(Long.MAX_VALUE).add("c"))).isEqualTo(Status.EXPIRED);
        assertThat(group.state.view().bytes()).isZero();

        // A cluster that restarts goes back to the time of its last entry, so an honest retry can be ahead.
        assertThat(group.call(generated(2, 1).stamp(10 * FORGET_MILLIS).add("c")))
                .isEqualTo(1L);
    }

    @Test
    void neitherClockAloneForgetsAClient() {
        CallView call = generated(1, 1).add("c");
        group.send(call);
        Replica stillGroup = group.restored();

        group.state.advance(100 * FORGET_MILLIS, FORGET_MILLIS - 1, group.inbox);
        stillGroup.state.advance(FORGET_MILLIS - 1, 100 * FORGET_MILLIS, group.inbox);

        assertThat(group.call(call)).isEqualTo(1L);
        assertThat(stillGroup.call(call)).isEqualTo(1L);
    }

    @Test
    void aWaiterIsNeverForgottenAndItsResultIsKeptFromItsRelease() {
        CallView wait = generated(1, 1).await("b", 2);
        group.send(wait);
        group.pass(10 * FORGET_MILLIS);
        group.pass(FORGET_MILLIS - 5);
        group.send(named("w", 1).await("b", 2));
        group.pass(FORGET_MILLIS - 1);

        assertThat(group.call(wait)).isEqualTo(0L);
        group.idle();
        assertThat(group.call(wait)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void recordsFloorsAndTheHorizonFollowASplit() {
        String low = Replica.nameIn(false, "c");
        String high = Replica.nameIn(true, "c");
        group.send(generated(9, 1).add(high));
        group.idle();
        group.send(named("w", 1).add(high));
        group.send(named("w", 2).floor(2).add(low));
        group.send(named("w", 3).add(high));
        group.send(step("w", "s").add(high));

        Replica child = new Replica(group.state.splitOff(Slots.COUNT / 2));

        assertThat(group.call(named("w", 3).add(high))).isEqualTo(Status.WRONG_GROUP);
        assertThat(group.counter(high)).isEqualTo(Status.WRONG_GROUP);
        assertThat(group.call(named("w", 2).add(low))).isEqualTo(1L);
        assertThat(child.call(named("w", 3).add(high))).isEqualTo(3L);
        assertThat(child.call(step("w", "s").add(high))).isEqualTo(4L);
        assertThat(child.call(named("w", 1).add(high))).isEqualTo(Status.SUPERSEDED);
        assertThat(child.call(generated(9, 1).add(high))).isEqualTo(Status.EXPIRED);
        assertThat(child.counter(high)).isEqualTo(4L);
    }

    @Test
    void equalResultsShareTheirBytesInMemoryAndInAnSnapshot() {
        group.send(generated(1, 1).call("map", "m", "put", "k", new byte[40_000]));
        for (int worker = 0; worker < 1000; worker++) {
            group.send(named("w" + worker, 1).call("map", "m", "get", "k"));
        }

        assertThat(group.state.view().bytes()).isLessThan(500_000);
        assertThat(group.restored().state.view().bytes()).isLessThan(500_000);
    }
}
