package io.muster.state.core;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.logged;
import static io.muster.state.Caller.named;
import static io.muster.state.LeaseHolder.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Inbox;
import io.muster.state.LeaseHolder;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomTest {
    private static final int MIB = 1 << 20;
    private static final long PLENTY = 1L << 40;
    private static final NdArray ONE_MIB = Replica.bulky(MIB);
    private static final SparseLongs ONE_ELEMENT = new SparseLongs(MIB / Long.BYTES, new int[] {0}, new long[] {1});
    private static final Room FULL = new Room(PLENTY, -1, MIB, false);
    private static final Room RESERVE_NEARLY_SPENT = new Room(PLENTY, -8 * MIB, MIB / 2, false);

    private final Replica group = new Replica();

    @Test
    void smallCallsThatUnpackStopAtTheCeilingAndRunOnceWhenItRises() {
        List<CallView> merges = IntStream.range(0, 100)
                .mapToObj(i -> named("w" + i, 1).call("map", "m", "merge", "k" + i, ONE_MIB))
                .toList();
        allow(new Room(10 * MIB, PLENTY, PLENTY, false));

        assertThat(merges.stream().map(group::call)).contains(Status.LATER);
        long prepaid = 2L * merges.getFirst().bytes().length;
        assertThat(group.state.view().bytes()).isLessThan(10 * (MIB + prepaid));
        assertThat(group.state.view().charges().total()).isBetween(9L * MIB, 10L * MIB);
        assertThat(group.state.view().charges().putOff()).isGreaterThan(90 * (MIB - prepaid));

        allow(Room.UNLIMITED);
        assertThat(merges.stream().map(group::call)).doesNotContain(Status.LATER);
        assertThat(group.call(Caller.reader().call("map", "m", "size"))).isEqualTo(100L);
    }

    @Test
    void callsThatAddNoMoreThanTheirOwnSizeNeedNoCeiling() {
        group.send(named("w", 1).call("map", "m", "merge", "k", ONE_ELEMENT));
        allow(new Room(0, PLENTY, PLENTY, false));

        assertThat(group.call(named("w", 2).call("map", "m", "set", "other", new byte[MIB])))
                .isEqualTo(true);
        assertThat(group.call(named("w", 3).call("map", "m", "merge", "k", new long[MIB / Long.BYTES])))
                .isNull();
    }

    @Test
    void aCallThatIsLargerThanTheRoomIsRefusedWhileSmallerOnesRun() {
        allow(new Room(PLENTY, MIB / 2, MIB / 2, false));

        assertThat(group.call(generated(1, 1).call("map", "m", "merge", "k", ONE_MIB)))
                .isEqualTo(Status.FULL);
        assertThat(group.call(named("w", 1).call("queue", "q", "put", (Object) new byte[MIB])))
                .isEqualTo(Status.NO_ROOM);
        assertThat(group.call(named("w", 1).call("queue", "q", "put", (Object) new byte[100])))
                .isEqualTo(1L);
        assertThat(group.state.view().objectCount()).isEqualTo(1);
    }

    @Test
    void aFullNodeRecordsResultsThatItHoldsOrThatFitItsReserve() {
        for (int key = 0; key < 3; key++) {
            group.send(generated(1, key).call("map", "m", "set", "k" + key, new byte[key == 0 ? 1000 : key * MIB]));
        }
        group.send(named("first", 1).call("map", "m", "get", "k1"));
        allow(FULL);

        assertThat(group.call(named("w", 1).call("map", "m", "get", "k0"))).isInstanceOf(byte[].class);
        assertThat(group.call(named("w", 2).call("map", "m", "get", "k1"))).isInstanceOf(byte[].class);
        assertThat(group.call(named("w", 3).call("map", "m", "get", "k2"))).isEqualTo(Status.NO_ROOM);
        assertThat(group.call(Caller.reader().call("map", "m", "get", "k2"))).isInstanceOf(byte[].class);
    }

    @Test
    void theLastOfTheReserveIsForCallsThatFreeRoom() {
        group.send(generated(1, 1).call("map", "m", "set", "k", "value"));
        group.send(generated(1, 2).add("n"));
        allow(RESERVE_NEARLY_SPENT);

        assertThat(group.call(named("w", 1).add("n"))).isEqualTo(Status.NO_ROOM);
        assertThat(group.call(named("w", 1).call("map", "m", "remove", "k"))).isEqualTo("value");
        assertThat(group.call(named("w", 2).call("checkpoint", "w", "save", 2, new byte[100])))
                .isNull();

        allow(new Room(0, -13 * MIB, -5 * MIB, false));
        assertThat(group.call(named("w", 3).call("map", "m", "remove", "k"))).isEqualTo(Status.NO_ROOM);
        assertThat(group.call(generated(1, 3).call("map", "m", "remove", "k"))).isNull();
        assertThat(group.call(named("w", 3).call("map", "m", "delete"))).isEqualTo(true);
    }

    @Test
    void anOpenSnapshotCountsTheOldValuesThatItKeeps() {
        IntStream.range(0, 50)
                .forEach(key -> group.send(generated(1, key).call("map", "m", "set", "k" + key, new byte[100_000])));
        GroupState.Snapshot snapshot = group.state.freeze();
        IntStream.range(0, 20).forEach(key -> group.send(generated(2, key).call("map", "m", "set", "k" + key, 1)));

        assertThat(snapshot.keptBytes()).isBetween(2_000_000L, 2_500_000L);
        Replica.drain(snapshot);
        assertThat(snapshot.keptBytes()).isZero();
    }

    @Test
    void aSnapshotOfAnIdleGroupKeepsNothingHoweverLargeItsItems() {
        group.send(generated(1, 1).call("map", "sums", "merge", "k", ones(MIB)));
        for (int i = 1; i <= 12; i++) {
            group.send(generated(2, i).call("allreduce", "rounds", "contribute", 2, 0, i - 1, "sum", ONE_MIB));
            group.send(generated(3, i).call("value", "v", "set", new byte[MIB + i]));
            group.send(named("reader", i).call("value", "v", "get"));
        }
        assertThat(group.state.view().bytes()).isGreaterThan(20 * MIB);

        GroupState.Snapshot snapshot = group.state.freeze();
        while (snapshot.nextChunk() != null) {
            assertThat(snapshot.keptBytes()).isZero();
        }
    }

    @Test
    void aSnapshotCountsAllThatPassesThroughASmallQueue() {
        group.send(generated(1, 1).call("queue", "q", "put", 1));
        GroupState.Snapshot snapshot = group.state.freeze();
        for (int i = 1; i <= 20; i++) {
            group.send(generated(2, i).call("queue", "q", "put", new byte[100_000]));
            take(100 + i);
        }
        assertThat(snapshot.keptBytes()).isGreaterThan(1_900_000L);
    }

    @Test
    void aSnapshotDoesNotCountWhatItSharesWithAChangedAllreduceOrClient() {
        group.send(generated(1, 1).call("allreduce", "rounds", "keep-from", 0));
        for (int i = 1; i <= 8; i++) {
            group.send(generated(2, i)
                    .call(
                            "allreduce",
                            "rounds",
                            "contribute",
                            1,
                            0,
                            i - 1,
                            "sum",
                            new SplittableRandom(i).longs(MIB / Long.BYTES).toArray()));
            group.send(generated(3, i).call("value", "v", "set", new byte[MIB + i]));
            group.send(named("reader", i).call("value", "v", "get"));
        }
        GroupState.Snapshot snapshot = group.state.freeze();
        group.send(generated(2, 9).call("allreduce", "rounds", "contribute", 1, 0, 8, "sum", ONE_MIB));
        group.send(named("reader", 9).call("counter", "c", "add", 1));
        assertThat(snapshot.keptBytes()).isLessThan(MIB);

        group.send(generated(1, 2).call("allreduce", "rounds", "keep-from", 8));
        assertThat(snapshot.keptBytes()).isGreaterThan(7 * MIB);
    }

    @Test
    void aDeletedObjectIsKeptOnlyIfTheSnapshotHasYetToWriteIt() {
        group.send(generated(1, 1).call("map", "old", "set", "k", new byte[MIB]));
        GroupState.Snapshot snapshot = group.state.freeze();
        group.send(generated(1, 2).call("map", "new", "set", "k", new byte[MIB]));
        group.send(generated(1, 3).call("map", "new", "delete"));
        assertThat(snapshot.keptBytes()).isLessThan(MIB / 2);
        group.send(generated(1, 4).call("map", "old", "delete"));
        assertThat(snapshot.keptBytes()).isGreaterThan(MIB);
    }

    @Test
    void aValueThatIsPartlyWrittenIsKeptOnlyOnceItsOwnKeyChanges() {
        group.send(generated(1, 1).call("map", "sums", "merge", "k", ones(MIB)));
        GroupState.Snapshot snapshot = group.state.freeze();
        snapshot.nextChunk();

        group.send(generated(1, 2).call("map", "sums", "merge", "other", 1));
        assertThat(snapshot.keptBytes()).isLessThan(MIB);
        group.send(generated(1, 3).call("map", "sums", "remove", "k"));
        assertThat(snapshot.keptBytes()).isGreaterThan(4 * MIB);
    }

    @Test
    void aPartyThatFindsNoRoomFailsItsRoundForTheOthers() {
        long waiting = group.send(generated(1, 1).call("allreduce", "a", "allgather", 3, 0, 0, 1));
        allow(new Room(PLENTY, MIB / 2, MIB / 2, false));
        assertThat(group.call(generated(2, 1).call("allreduce", "a", "allgather", 3, 1, 0, new byte[MIB])))
                .isEqualTo(Status.FULL);

        assertThat(group.answer(waiting)).isEqualTo(Status.ABORTED);
        assertThat(group.restored().message(generated(3, 1).call("allreduce", "a", "allgather", 3, 2, 0, 1)))
                .contains("party 1 was refused", "short of memory");
    }

    @Test
    void theVeryFirstPartyThatFindsNoRoomFailsTheRoundUnlessTheReserveIsSpent() {
        allow(new Room(PLENTY, MIB / 2, MIB / 2, false));
        assertThat(group.call(generated(1, 1).call("allreduce", "a", "allgather", 2, 1, 0, new byte[MIB])))
                .isEqualTo(Status.FULL);
        assertThat(group.call(generated(1, 2).call("value", "v", "set", new byte[MIB])))
                .isEqualTo(Status.FULL);
        assertThat(group.restored().message(generated(2, 1).call("allreduce", "a", "allgather", 2, 0, 0, 1)))
                .contains("party 1 was refused", "short of memory");

        allow(new Room(PLENTY, 0, MIB / 2, false));
        assertThat(group.call(generated(1, 3).call("allreduce", "b", "allgather", 2, 1, 0, 1)))
                .isEqualTo(Status.FULL);
        allow(Room.UNLIMITED);
        assertThat(group.message(generated(2, 2).call("allreduce", "b", "allgather", 2, 0, 0, 1)))
                .contains("party 1 was refused");

        allow(new Room(0, -25 * MIB, -17 * MIB, false));
        assertThat(group.call(generated(1, 4).call("allreduce", "c", "allgather", 2, 1, 0, 1)))
                .isEqualTo(Status.FULL);
        assertThat(group.state.view().objectCount()).isEqualTo(2);
    }

    @Test
    void aMalformedContributionFailsItsRoundExceptInOldEntries() {
        SparseLongs rising = new SparseLongs(100, new int[] {11, 22}, new long[] {1, 1});
        for (LogRules rules : List.of(LogRules.VERSION_3, LogRules.CURRENT)) {
            allow(Room.UNLIMITED.under(rules));
            long client = rules.version();
            long waiting =
                    group.send(generated(client, 1).call("allreduce", "a", "reduce", 2, 0, client, "sum", rising));
            CallView unsorted = generated(client, 2).call("allreduce", "a", "reduce", 2, 1, client, "sum", rising);
            int lastIndex = new String(unsorted.bytes(), ISO_8859_1).lastIndexOf(22);
            unsorted.bytes()[lastIndex] = 0;

            assertThat(group.message(unsorted)).contains("indices must rise");
            assertThat(group.answer(waiting)).isEqualTo(rules == LogRules.CURRENT ? Status.ABORTED : Inbox.WAITING);
        }
    }

    @Test
    void onceACallHasPassedTheCeilingOnlyCallsThatFreeRoomStart() {
        group.send(generated(1, 1).call("map", "m", "merge", "k", ONE_MIB));
        group.send(generated(1, 2).call("queue", "q", "put", (Object) new byte[2 * MIB]));
        group.send(generated(1, 3).call("queue", "q", "put", "small"));
        group.send(generated(1, 4).call("queue", "q", "put", (Object) new byte[MIB]));
        Room tight = new Room(group.state.view().charges().total() + 1000, PLENTY, PLENTY, false);
        allow(tight);
        assertThat(take(3)).isEqualTo(new byte[2 * MIB]);

        assertThat(group.call(named("w", 1).add("n"))).isEqualTo(Status.LATER);
        Replica restored = group.restored();
        restored.state.allow(tight);
        assertThat(restored.call(named("w", 1).add("n"))).isEqualTo(Status.LATER);
        assertThat(takeAs(named("w", 1))).isEqualTo("small");
        assertThat(group.call(named("w", 2).call("checkpoint", "w", "save", 3, 1)))
                .isNull();
        assertThat(group.call(named("w", 3).call("map", "m", "delete"))).isEqualTo(true);

        // A long result may take more than the item did, so it waits its turn. But it needs no grant.
        assertThat(take(2)).isEqualTo(Status.LATER);
        allow(new Room(group.state.view().charges().total(), -25 * MIB, -17 * MIB, false));
        assertThat(take(2)).isEqualTo(new byte[MIB]);
    }

    @Test
    void aNamespaceThatIsFarOverItsQuotaTakesOnlySmallCheckpointsAndThenOnlyThoseThatAddNothing() {
        group.send(logged().call("$range", "0", "over-quota", new long[] {7}));
        assertThat(checkpoint(group, "a", 1, MIB)).isEqualTo(true);

        group.send(logged().call("$range", "0", "over-quota", new long[] {7, 7}));
        assertThat(checkpoint(group.restored(), "b", 1, MIB)).isEqualTo(Status.FULL);
        assertThat(checkpoint(group, "b", 1, 100)).isEqualTo(true);

        group.send(logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));
        assertThat(checkpoint(group.restored(), "c", 1, 100)).isEqualTo(Status.FULL);
        assertThat(checkpoint(group, "a", 200, MIB)).isEqualTo(true);
    }

    @Test
    void onlyAnUnnamedClientCanDrainAQueueThatIsOverItsQuota() {
        group.call(generated(1, 1).in(7).call("queue", "q", "put", 5));
        group.send(logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));

        assertThat(group.call(generated(1, 2).in(7).call("queue", "q", "receive", new byte[16])))
                .isEqualTo(List.of(1L, 5L));
        assertThat(group.call(Caller.step("w", "job-0").in(7).call("queue", "q", "confirm-take", 1)))
                .isEqualTo(Status.NO_ROOM);
        assertThat(group.call(generated(1, 3).in(7).call("queue", "q", "confirm", 1)))
                .isEqualTo(true);
    }

    @Test
    void theClaimsOfTakesKeepNearTheQuota() {
        group.send(logged().call("$range", "0", "over-quota", new long[] {7, 7, 7}));

        assertThat(IntStream.range(0, 50_000).anyMatch(job -> claimForTake(job) == Status.NO_ROOM))
                .isTrue();
    }

    /** The call that a relay makes before a step's take. */
    private Object claimForTake(int job) {
        return group.call(Caller.step("claimant", "job-" + job).in(7).call("counter", "absent", "delete"));
    }

    private static Object checkpoint(Replica replica, String worker, long sequence, int bytes) {
        return replica.call(generated(worker.hashCode(), sequence)
                .in(7)
                .call("checkpoint", worker, "store", sequence, 1, new byte[0], new byte[bytes]));
    }

    @Test
    void takersThatVanishLeaveAFullNodeWithinWhatItCanBear() {
        int items = 40;
        for (int i = 0; i < items; i++) {
            group.send(generated(1, i + 1).floor(i).call("queue", "q", "put", i + "x".repeat(MIB / 2)));
        }
        long limit = group.state.view().bytes();

        for (int taker = 0; taker < items; taker++) {
            long free = limit - group.state.view().bytes();
            allow(new Room(group.state.view().charges().total(), free, free + limit / 16, false));
            group.send(receive(2 + taker));
        }
        assertThat(group.state.view().bytes()).isLessThan(limit * 14 / 10);
        assertThat(group.restored().state.view().bytes()).isLessThan(limit * 14 / 10);
        assertThat(group.restored().call(receive(9))).isEqualTo(List.of(8L, 7 + "x".repeat(MIB / 2)));
    }

    @Test
    void aNamedPartyWhoseVectorNoReplicaCouldEverHoldFailsItsRound() {
        SparseLongs longest = new SparseLongs(8 * MIB, new int[] {0}, new long[] {1});
        // What an empty heap of 256 MiB offers.
        allow(new Room(PLENTY, 82 * MIB, 82 * MIB, false).withCapacity(110 * MIB));
        long waiting = group.send(generated(1, 1).call("allreduce", "a", "total", 0));
        group.send(named("w", 1).call("allreduce", "a", "reduce", 2, 0, 0, "sum", longest));

        assertThat(group.answer(waiting)).isEqualTo(Status.ABORTED);
    }

    @Test
    void aNamedPartyWhoseVectorMayFitLaterLeavesItsRoundOpen() {
        CallView contribution = named("w", 1).call("allreduce", "a", "contribute", 1, 0, 0, "sum", ONE_MIB);
        allow(new Room(PLENTY, MIB, 2 * MIB, false).withCapacity(110 * MIB));
        assertThat(group.call(contribution)).isEqualTo(Status.NO_ROOM);

        allow(new Room(PLENTY, 82 * MIB, 82 * MIB, false).withCapacity(110 * MIB));
        assertThat(group.call(contribution)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSnapshotGivesUpRatherThanKeepASecondCopyOfAFullNode(boolean inOneCall) {
        Map<String, SparseLongs> update = new HashMap<>();
        List<CallView> merges = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            String map = inOneCall ? "m" : "m" + i;
            group.send(generated(3, i + 1).call("map", map, "set", "k" + i, new long[ONE_ELEMENT.length()]));
            group.send(generated(1, i + 1).call("map", map, "merge", "k" + i, ONE_ELEMENT));
            update.put("k" + i, ONE_ELEMENT);
            merges.add(generated(2, i + 1).call("map", map, "merge", "k" + i, ONE_ELEMENT));
        }
        allow(new Room(PLENTY, MIB, 2 * MIB, false));
        GroupState.Snapshot snapshot = group.state.freeze();

        (inOneCall ? List.of(generated(2, 1).call("map", "m", "merge-all", update)) : merges)
                .forEach(call -> assertThat(group.call(call)).isNull());

        assertThat(snapshot.isSpoilt()).isTrue();
        assertThat(snapshot.keptBytes()).isLessThan(MIB);
        snapshot.abandon();
        assertThat(group.restored().digest()).isEqualTo(group.digest());
    }

    @Test
    void theLongestFloat32VectorFitsAnEmptyHeapOfOneGibibyte() {
        long offered = (512 - 24) * (long) MIB * 17 / 16 * 3 / 4;
        float[] vector = ones(16 * MIB);
        allow(new Room(PLENTY, offered - 64 * MIB, offered - 64 * MIB, false));

        assertThat(group.call(generated(1, 1).call("map", "m", "merge", "k", vector)))
                .isNull();
    }

    @Test
    void anAllreduceLetsGoOfOldTotalsBeforeTheyFillANode() {
        double[] vector = new SplittableRandom(1).doubles(MIB / Double.BYTES).toArray();
        for (int round = 0; round < 100; round++) {
            long free = 24 * MIB - group.state.view().bytes();
            allow(new Room(PLENTY, free, free, false));
            assertThat(group.call(
                            generated(1, round + 1).call("allreduce", "a", "contribute", 1, 0, round, "sum", vector)))
                    .isNull();
        }
        assertThat(group.call(generated(2, 1).call("allreduce", "a", "total", 97)))
                .isEqualTo(vector);
        assertThat(group.call(generated(2, 2).call("allreduce", "a", "total", 80)))
                .isEqualTo(Status.FAILED);
    }

    @Test
    void aMergeOfManyKeysAsksForAllItsRoomAtOnce() {
        Map<String, NdArray> vectors = new HashMap<>();
        IntStream.range(0, 20).forEach(key -> vectors.put("k" + key, ONE_MIB));
        CallView merge = named("w", 1).call("map", "m", "merge-all", vectors);
        allow(new Room(MIB, PLENTY, PLENTY, false));
        assertThat(group.call(merge)).isEqualTo(Status.LATER);

        allow(new Room(group.state.view().charges().putOff(), PLENTY, PLENTY, false));
        assertThat(group.call(merge)).isNull();
    }

    @Test
    void aNamedClientCanFreeRoomAfterABurstHasOverdrawnTheReserve() {
        group.send(generated(1, 1).call("queue", "q", "put", "item"));
        allow(new Room(0, -9 * MIB, -MIB, false));
        assertThat(takeAs(named("w", 1))).isEqualTo("item");
        assertThat(group.call(named("w", 2).call("checkpoint", "w", "save", 3, new byte[MIB])))
                .isNull();

        allow(new Room(0, -17 * MIB, -9 * MIB, false));
        assertThat(group.call(named("v", 1).call("checkpoint", "v", "save", 2, new byte[MIB])))
                .isEqualTo(Status.NO_ROOM);
        assertThat(group.call(named("v", 1).call("checkpoint", "v", "save", 2, new byte[1])))
                .isNull();

        allow(new Room(0, -25 * MIB, -17 * MIB, false));
        assertThat(group.call(named("u", 1).call("checkpoint", "u", "save", 2, new byte[1])))
                .isEqualTo(Status.NO_ROOM);
    }

    @Test
    void aDenseMergeThatWidensAnExactSumNeedsRoomForThat() {
        double[] vector = new double[MIB / Double.BYTES];
        int sequence = 0;
        Object result = null;
        for (int exponent = -1000; exponent < 1000 && result == null; exponent += 100) {
            allow(new Room(PLENTY, 10 * MIB - group.state.view().bytes(), PLENTY, false));
            Arrays.fill(vector, Math.scalb(Math.PI, exponent));
            result = group.call(generated(1, ++sequence).call("map", "m", "merge", "k", vector));
            assertThat(group.state.view().bytes()).isLessThanOrEqualTo(10 * MIB);
        }
        assertThat(result).isEqualTo(Status.FULL);
        assertThat(sequence).isGreaterThan(2);
    }

    @Test
    void aReceiveThatMustWaitNeedsRoom() {
        assertThat(group.call(generated(1, 1).call("queue", "q", "put", 7))).isEqualTo(1L);
        allow(new Room(0, -25 * MIB, -17 * MIB, false));
        assertThat(take(2)).isEqualTo(7L);
        assertThat(take(3)).isEqualTo(Status.FULL);

        allow(FULL);
        group.send(receive(4));
        assertThat(group.state.view().waiterCount()).isEqualTo(1);
    }

    @Test
    void inEntriesOfVersion3AWaitNeedsNoRoomAndAReleaseDoes() {
        group.under(LogRules.VERSION_3);
        group.call(generated(1, 1).call("queue", "q", "poll"));
        group.call(generated(1, 2).call("semaphore", "s", "init", 1));
        Object lease = group.call(generated(1, 3).call("semaphore", "s", "acquire", 1));
        allow(new Room(0, -47 * MIB, -40 * MIB, false).under(LogRules.VERSION_3));

        group.send(generated(1, 4).call("queue", "q", "take"));
        assertThat(group.state.view().waiterCount()).isEqualTo(1);
        assertThat(group.call(generated(1, 5).call("semaphore", "s", "release", lease)))
                .isEqualTo(Status.FULL);
    }

    @Test
    void aLowDiskOnOneReplicaExcusesNoCallFromTheHeapOfAnother() {
        Room lowDisk = new Room(PLENTY, -2 * MIB, -MIB, true);
        Room spentHeap = new Room(PLENTY, -9 * MIB, -MIB, false).withExcess(MIB);
        group.send(generated(1, 1).call("value", "v", "await"));
        allow(lowDisk);
        group.send(generated(2, 1).call("value", "v", "await"));
        assertThat(group.state.view().waiterCount()).isEqualTo(2);

        allow(Room.read(new ByteReader(lowDisk.least(spentHeap.withoutCeiling())
                .write(new ByteWriter())
                .toArray())));
        assertThat(group.call(generated(3, 1).call("value", "v", "await"))).isEqualTo(Status.FULL);
    }

    @Test
    void anOverfullNodeRecordsOnlyTheOldestRefusalsOfEachClient() {
        allow(new Room(0, -47 * MIB, -40 * MIB, false).withCapacity(110 * MIB).withExcess(40 * MIB));
        long before = group.state.view().bytes();
        List<Object> ends = IntStream.rangeClosed(1, 10_000)
                .mapToObj(i -> group.call(generated(1, i).floor(1).call("counter", "c", "add", 1)))
                .toList();

        assertThat(ends).startsWith(Status.FULL).endsWith(Status.LATER);
        assertThat(group.state.view().bytes()).isLessThan(before + 20_000);
        assertThat(group.call(generated(1, 10_000).floor(9_999).call("counter", "c", "add", 1)))
                .isEqualTo(Status.FULL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, CallHeader.WITHDRAW})
    void theRecordsOfFreeingCallsAndWithdrawalsHaveABound(int flags) {
        group.call(generated(2, 1).call("queue", "q", "try-receive", key(0)));
        Room overfull = new Room(0, -47 * MIB, -40 * MIB, false).withCapacity(110 * MIB);
        allow(overfull.withExcess(42 * MIB));
        IntFunction<Object> poll = sequence -> {
            byte[] call = generated(1, sequence)
                    .floor(1)
                    .call("queue", "q", "try-receive", key(sequence))
                    .bytes();
            call[0] |= (byte) flags;
            return group.call(new CallView().wrap(call, 0, call.length));
        };
        long before = group.state.view().bytes();
        List<Object> ends = IntStream.rangeClosed(1, 10_000).mapToObj(poll).toList();

        assertThat(ends.indexOf(Status.LATER)).isEqualTo(128);
        assertThat(group.state.view().bytes()).isLessThan(before + 20_000);
        allow(overfull.withExcess(36 * MIB));
        assertThat(poll.apply(10_000)).isEqualTo(flags == 0 ? null : Status.WITHDRAWN);
        allow(overfull.withExcess(42 * MIB));
        assertThat(group.call(generated(1, 10_001).floor(1).call("queue", "q", "delete")))
                .isEqualTo(true);
    }

    @Test
    void onlyAReleaseThatEndsALeaseIsRecordedWithoutBound() {
        group.call(generated(2, 1).call("semaphore", "s", "init", 2));
        Object first = group.call(generated(2, 2).call("semaphore", "s", "acquire", key(1), 1));

        allow(new Room(0, -47 * MIB, -40 * MIB, false).withCapacity(110 * MIB).withExcess(42 * MIB));
        assertThat(group.call(generated(1, 500).floor(1).call("semaphore", "s", "release", first, 1, 2)))
                .isEqualTo(Status.LATER);
        assertThat(group.call(generated(1, 501).floor(1).call("semaphore", "s", "release", first)))
                .isEqualTo(true);
        assertThat(group.call(generated(1, 502).floor(1).call("semaphore", "s", "release", first)))
                .isEqualTo(Status.LATER);
        assertThat(group.call(generated(1, 502).floor(502).call("semaphore", "s", "release", first)))
                .isEqualTo(Status.LEASE_LOST);
    }

    private static CallView receive(long client) {
        return LeaseHolder.ofQueue("q", client).receive();
    }

    /** The item, or the status of a receive that got none. */
    private Object take(long client) {
        Object answer = group.call(receive(client));
        if (!(answer instanceof List<?> grant)) {
            return answer;
        }
        assertThat(group.call(generated(client, 2).call("queue", "q", "confirm", grant.getFirst())))
                .isEqualTo(true);
        return grant.getLast();
    }

    private Object takeAs(Caller named) {
        group.send(receive(99));
        return ((List<?>) group.call(named.call("queue", "q", "confirm-take", key(99)))).getLast();
    }

    private static float[] ones(int length) {
        float[] ones = new float[length];
        Arrays.fill(ones, 1);
        return ones;
    }

    private void allow(Room room) {
        group.state.allow(room);
        group.full = room.isFull();
        group.pass(1);
    }
}
