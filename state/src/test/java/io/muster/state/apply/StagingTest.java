package io.muster.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.api.AbandonedBatch;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StagingTest extends StagingStory {
    @Test
    void stagedWritesAreUnseenAndFollowTheirObjectThroughASplitAndAnSnapshot() {
        Object ticket = stage(write("counter", "set", 5), write("counter", "add", 1));
        assertThat(stage(write("counter", "set", 5), write("counter", "add", 1)))
                .isEqualTo(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(0L);
        replica = new Replica(replica.state.splitOff(Slots.COUNT / 2)).restored();
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(6L);
        assertThat(replica.state.view().objectCount()).isEqualTo(1);
    }

    @Test
    void aDeletedSetIsNeverBegunAgainAndCommitsNoBatch() {
        Object[] grant = {2, 7, true, 3, "ada", 1000, 1, false, null};
        assertThat(callSet(replica, 1, "grant", grant)).isNotInstanceOf(Status.class);
        assertThat(callSet(replica, 2, "delete")).isEqualTo(true);

        for (Replica each : List.of(replica.restored(), replica)) {
            assertThat(callSet(each, 3, "delete")).isEqualTo(false);
            assertThat(callSet(each, 4, "grant", grant)).isEqualTo(Status.DELETED);
            assertThat(callSet(each, 5, "decide", 2, BATCH, new long[] {0}, new long[] {0, 1, 1}, 0))
                    .isEqualTo(Status.DELETED);
        }
    }

    @Test
    void aFullNodeGivesAWorkerItsNextTask() {
        callSet(replica, 1, "grant", 3, 7, true, 3, "ada", 1000, 1, false, null);
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 0, 1 << 20, false));
        replica.full = true;
        Object[] grant = {3, 8, true, 3, "bob", 1000, 1, true, null};
        assertThat(callSet(replica, 2, "grant-next", grant)).isEqualTo(new long[] {1, 1, TaskCalls.toAnnounce(1)});
        assertThat(callSet(replica, 3, "grant", grant)).isInstanceOf(Status.class);
    }

    private static Object callSet(Replica group, long sequence, String method, Object... arguments) {
        return group.call(Caller.named("node", sequence).call("tasks", "level", method, arguments));
    }

    @Test
    void lateCopiesOfBothStepsMakeNothingTwiceAndAreReported() {
        Object ticket = stage(write("counter", "add", 1));
        apply(ticket);
        stage(write("counter", "add", 1));
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        assertThat(replica.state.view().abandonedBatches()).isEmpty();
        replica.pass(StagedWrites.PATIENCE_MILLIS);
        assertThat(replica.restored().state.view().abandonedBatches())
                .map(AbandonedBatch::batch)
                .containsExactly(BATCH);
    }

    @Test
    void alignedReplicasGiveTheSameTicketThoughOneHasALeftoverPieceWhoseTimerRings() {
        Replica sound = replica.restored();
        stage(write("counter", "add", 1));
        List<Object> tickets = Stream.of(replica, sound)
                .map(each -> {
                    replica = each;
                    replica.call(Caller.logged().call("$range", SLOT, OperatorMethods.ALIGN_NUMBERS));
                    replica.pass(StagedWrites.PATIENCE_MILLIS);
                    replica.call(Caller.logged().call("$range", SLOT, Staging.DISCARD, BATCH, 0));
                    return stage(write("counter", "add", 2));
                })
                .toList();
        assertThat(tickets.getFirst()).isInstanceOf(Long.class).isEqualTo(tickets.getLast());
    }

    @Test
    void roomIsTakenWhenStagingSoAFullNodeStillApplies() {
        Room none = new Room(0, 0, 0, false);
        replica.state.allow(none);
        assertThat(stage(write("value", "set", new byte[100_000]))).isEqualTo(Status.FULL);
        replica.state.allow(Room.UNLIMITED);
        Object ticket = stage(write("value", "set", new byte[100_000]));
        assertThat(replica.state.view().bytes()).isGreaterThan(100_000);
        replica.state.allow(none);
        replica.full = true;
        assertThat(apply(ticket)).isNull();
        assertThat((byte[]) replica.call(write("value", "get"))).hasSize(100_000);
    }

    @Test
    void aSparseMergeTakesTheRoomOfItsBytesAndNotOfItsShape() {
        SparseLongs one = new SparseLongs(1_000_000, new int[] {7}, new long[] {1});
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 1 << 20, 2 << 20, false));

        for (int i = 0; i < 2; i++) {
            assertThat(apply(stage(write("map", "merge", "k", one)))).isNull();
        }
        assertThat(((long[]) replica.call(write("map", "get", "k")))[7]).isEqualTo(2);
        assertThat(replica.state.view().bytes()).isLessThan(100_000);
        assertThat(stage(write("map", "merge", "bulky", Replica.bulky(1 << 20))))
                .isEqualTo(Status.FULL);
    }

    @Test
    void aTotalThatVersion4StagedIsAppliedAfterTheUpgrade() {
        ByteWriter out = new ByteWriter().raw(write("map", "merge").bytes());
        // A sum of two members into one key, with no magnitude and two terms.
        out.u8(0).varint(2).bool(false).text("k").varint(0).varint(2);
        Values.write(out, new SparseDoubles(100, new int[] {7}, new double[] {1e30}));
        Values.write(out, new SparseDoubles(100, new int[] {7}, new double[] {0.1}));
        stagesTotals = true;
        replica.state.allow(Room.UNLIMITED.under(LogRules.VERSION_4));
        Object ticket = stage(new CallView().wrap(out.array(), 0, out.size()));

        replica = replica.restored();
        replica.state.allow(Room.UNLIMITED);
        SparseDoubles later = new SparseDoubles(100, new int[] {7}, new double[] {-1e30});
        replica.call(Caller.generated(1, 1).call("map", NAME, "merge", "k", later));
        assertThat(apply(ticket)).isNull();
        assertThat(((double[]) replica.call(write("map", "get", "k")))[7]).isEqualTo(0.1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 12, 200})
    void soAreContributionsThatVersion3Combined(int parties) {
        ByteWriter out = new ByteWriter().raw(write("allreduce", "contribute").bytes());
        // A sum for round 0 that does not wait, with two parties' fingerprints, no magnitude and two terms.
        out.u8(0).varint(0).varint(parties).bool(false).varint(2);
        out.varint(0).i64(10).varint(1).i64(11).varint(0).varint(2);
        Values.write(out, new double[] {1});
        Values.write(out, new double[] {2});
        stagesTotals = true;
        replica.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        Object ticket = stage(new CallView().wrap(out.array(), 0, out.size()));

        replica = replica.restored();
        replica.state.allow(Room.UNLIMITED);
        assertThat(apply(ticket)).isNull();
        for (int party = 2; party < parties; party++) {
            replica.call(Caller.generated(party, 1)
                    .call("allreduce", NAME, "contribute", parties, party, 0, "sum", new double[] {1}));
        }
        assertThat(replica.call(Caller.generated(1, 1).call("allreduce", NAME, "total", 0)))
                .isEqualTo(new double[] {parties + 1});
    }

    private static SparseDoubles scattered(int length, int given, double scale) {
        int[] places = IntStream.range(0, given).map(i -> i * (length / given)).toArray();
        return new SparseDoubles(
                length,
                places,
                IntStream.of(places).mapToDouble(i -> scale * (i + 0.1)).toArray());
    }

    private static Map<String, Object> keys(int count, IntFunction<Object> value) {
        return IntStream.range(0, count).boxed().collect(Collectors.toMap(i -> "k" + i, value::apply));
    }

    static Stream<List<CallView>> writesThatOutgrowTheirBytes() {
        return Stream.of(
                List.of(write("map", "merge-all", keys(3000, _ -> scattered(2000, 1, 1)))),
                List.of(write("map", "merge-all", keys(30_000, i -> i == 0 ? new double[100] : 1))),
                List.of(write("map", "merge-all", keys(30_000, _ -> 1))),
                List.of(write("map", "merge-and-get", "k", Replica.bulky(1 << 20))),
                List.of(write("allreduce", "contribute", 1_000_000, 0, 0, "sum", new double[4])),
                List.of(write("allreduce", "contribute", 1, 0, 0, "sum", Replica.bulky(1 << 20))),
                DoubleStream.of(1, 1e-20, 1e-40, 1e-60)
                        .mapToObj(scale -> write("map", "merge-all", keys(50, _ -> scattered(4000, 600, scale))))
                        .toList());
    }

    @ParameterizedTest
    @MethodSource("writesThatOutgrowTheirBytes")
    void writesAreRefusedWhenStagedOrElseTakeNoMoreThanWasCounted(List<CallView> writes) {
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 1 << 20, 2 << 20, false));
        assertThat(stage(writes.toArray(CallView[]::new))).isEqualTo(Status.FULL);
        replica.state.allow(Room.UNLIMITED);
        Object ticket = stage(writes.toArray(CallView[]::new));
        replica = replica.restored();
        long counted = replica.state.view().bytes();
        replica.state.allow(new Room(0, -1, -1, false));
        assertThat(apply(ticket)).isNull();
        assertThat(replica.state.view().bytes()).isLessThan(counted + counted / 10);
    }

    @Test
    void aMergeWhoseKeyHasChangedSinceItWasStagedWaitsForRoom() {
        Object ticket = stage(write("map", "merge", "k", scattered(1_000_000, 100, 1)));
        replica.call(Caller.generated(1, 1).call("map", NAME, "set", "k", new double[1_000_000]));
        replica.state.allow(new Room(Long.MAX_VALUE / 2, 1 << 20, 2 << 20, false));
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        replica.state.allow(Room.UNLIMITED);
        assertThat(apply(ticket)).isNull();
        assertThat(((double[]) replica.call(write("map", "get", "k")))[0]).isEqualTo(0.1);
    }

    /** The clock ran during a pause in version 5. */
    @Test
    void aBatchThatBecameOverdueDuringABackupIsFoundThoughACallResetsItsTimer() {
        replica.state.allow(Room.UNLIMITED.under(LogRules.VERSION_5));
        callSet(replica, 1, "grant", 1, 7, true, 3, "ada", 60_000, 1, false, null);
        callSet(replica, 2, "decide", 1, BATCH, new long[] {0}, new long[] {0, 1, 1}, 0);
        assertThat(replica.state.view().abandonedBatches()).isEmpty();
        replica.range("pause", 7);
        replica.pass(300);
        replica.range("resume", 7);
        assertThat(callSet(replica, 3, "release", 8)).isNull();
        assertThat(replica.state.view().abandonedBatches())
                .map(AbandonedBatch::batch)
                .containsExactly(BATCH);
    }

    @Test
    void aRefusalIsToldToEveryDriverAndStopsTheWritesBehindIt() {
        Object ticket = stage(write("counter", "add", 1), write("counter", "add", "x"), write("counter", "add", 1));
        assertThat(apply(ticket)).asString().contains("counter", "N must be an integer");
        replica = replica.restored();
        assertThat(apply(ticket)).asString().contains("N must be an integer");
        assertThat(replica.counter(NAME)).isEqualTo(1L);
    }

    @Test
    void aWriteThatCannotFitAsksForNoRoomUntilItCan() {
        Object ticket = stage(write("map", "merge", "k", scattered(1_000_000, 100, 1)));
        replica.call(Caller.generated(1, 1).call("map", NAME, "set", "k", new double[1_000_000]));
        replica.state.allow(new Room(0, 1 << 20, 2 << 20, false));
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        assertThat(replica.state.view().charges().putOff()).isZero();

        replica.state.allow(new Room(0, 1 << 30, 1 << 30, false));
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        assertThat(replica.state.view().charges().putOff()).isPositive();
    }

    @Test
    void anOverfullNodeRenewsAndReleasesALeaseOnTasks() {
        callSet(replica, 1, "grant", 3, 7, true, 1, "ada", 1000, 1, false, null);
        replica.state.allow(
                new Room(0, -40 << 20, -30 << 20, false).withCapacity(100 << 20).withExcess(30 << 20));
        replica.full = true;
        // One open task alone would give true without a lease.
        assertThat(replica.call(Caller.generated(1, 1).call("tasks", "level", "renew", 7, new long[] {0, 1})))
                .isEqualTo(true);
        assertThat(replica.call(Caller.generated(1, 2).call("tasks", "level", "release", 7)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.VERSION_6, Versions.CURRENT})
    void sinceVersion7AnOverfullNodeRecordsAFailedAttemptWithoutItsTraceback(int version) {
        LogRules rules = LogRules.served(version);
        Replica full =
                new Replica(new GroupStates(BuiltInTypes.all(), 60_000).empty(0, Slots.COUNT, version)).under(rules);
        callSet(full, 1, "grant", 3, 7, true, 1, "ada", 1000, 1, false, null);
        full.state.allow(new Room(0, -40 << 20, -30 << 20, false)
                .withCapacity(100 << 20)
                .withExcess(30 << 20)
                .under(rules));
        full.full = true;

        Object result = full.call(Caller.generated(1, 1).call("tasks", "level", "fail", 7, 0, "bad", new byte[8000]));
        full.under(rules);
        full.full = false;
        if (version == Versions.VERSION_6) {
            assertThat(result).isEqualTo(Status.FULL);
        } else {
            assertThat(callSet(full, 2, "failures"))
                    .isEqualTo(List.of(
                            Map.of("task", 0L, "failures", 1L, "holder", "ada", "error", "bad", "traceback", "")));
        }
    }
}
