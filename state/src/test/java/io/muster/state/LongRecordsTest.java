package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.state.core.Room;
import io.muster.state.snapshot.SnapshotSummary;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever small calls can make long is held within the room of those calls, and is saved and restored in short pieces. */
@Tag("slow")
class LongRecordsTest {
    private static final int LONGEST = Limits.MAX_VECTOR_LENGTH;

    private final Replica source = new Replica();
    private long sequence;

    enum Kind {
        TOTAL,
        WIDENED_TOTAL,
        CARRIES,
        OPEN_GATHER,
        FINISHED_GATHER,
        RECORDED_READ,
        RECORDED_REMOVAL,
        RECORDED_TOTAL
    }

    @ParameterizedTest
    @EnumSource
    void theLongestRecordOfEachKindIsSavedAndRestoredInPieces(Kind kind) {
        CallView probe = make(kind);
        SnapshotSummary summary = new SnapshotSummary();
        for (byte[] chunk : Replica.drain(source.state.freeze())) {
            assertThat(chunk.length).isLessThan(2 << 20);
            summary.add(chunk);
        }
        List<byte[]> pieces = Pieces.of(source.state);
        Replica target = new Replica();
        target.state.allow(new Room(1L << 40, 40 << 20, 40 << 20, false));

        // The first attempt is cut short, and the replica restarts.
        load(target, 1, summary, pieces.subList(0, pieces.size() / 2));
        target.reload();
        load(target, 2, summary, pieces);
        assertThat(range(target, "restore-finish", 2)).isInstanceOf(Map.class);

        assertThat(target.state.view().bytes()).isLessThan(source.state.view().bytes() / 10 * 11);
        assertThat(target.restored().digest()).isEqualTo(target.digest());
        byte[] expected = resultOf(source, probe);
        assertThat(Status.of(expected[0])).isEqualTo(Status.OK);
        assertThat(Arrays.mismatch(resultOf(target, probe), expected)).isEqualTo(-1);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_5", "CURRENT"})
    void wideTotalsTheirRecordsAndCarriesTakeAboutTheRoomOfTheirTerms(LogRules rules) {
        source.under(rules);
        List.of(Kind.WIDENED_TOTAL, Kind.RECORDED_REMOVAL, Kind.RECORDED_TOTAL, Kind.CARRIES)
                .forEach(this::make);
        Replica restarted = source.restored();

        assertThat(source.state.view().bytes()).isLessThan(5L * LONGEST);
        assertThat(restarted.state.view().bytes()).isLessThan(5L * LONGEST);
        assertThat(restarted.digest()).isEqualTo(source.digest());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedContributionLeavesTheTotalsThatFitAndAtLeastTwo(boolean isNodeFull) {
        IntStream.range(0, 10).forEach(round -> change("allreduce", "a", "contribute", 1, 0, round, "sum", round));
        source.state.allow(isNodeFull ? new Room(0, 0, 0, false) : Room.NONE);
        change("allreduce", "a", "contribute", 2, 0, 10, "sum", new long[100]);
        source.state.allow(Room.UNLIMITED);

        long oldest = isNodeFull ? 8 : 0;
        assertThat(source.call(Caller.named("ada", 1).call("allreduce", "a", "total", 10)))
                .isEqualTo(Status.ABORTED);
        assertThat(source.call(Caller.named("ada", 2).call("allreduce", "a", "total", oldest)))
                .isEqualTo(oldest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovedSumNeverTakesMoreRoomInARestoreThanItDid(boolean isSigned) {
        long[] bytes = LongStream.range(0, LONGEST).map(place -> place % 256).toArray();
        change("map", "m", "merge", "k", isSigned ? bytes : narrow());
        change("map", "m", "merge", "k", isSigned ? outliers(-300) : outliers());
        CallView removal = Caller.named("ada", 1).call("map", "m", "remove", "k");
        byte[] expected = resultOf(source, removal);
        Replica target = new Replica();

        range(target, "restore-begin", 1, "b", 0);
        List<byte[]> pieces = Pieces.of(source.state);
        for (int i = 0; i < pieces.size(); i++) {
            assertThat(range(target, "restore-load", 1, i + 1, pieces.get(i), true))
                    .isInstanceOf(Map.class);
            assertThat(target.state.view().bytes())
                    .isLessThan(source.state.view().bytes() / 10 * 11);
            target.reload();
        }
        range(target, "restore-finish", 1);

        assertThat(Arrays.mismatch(resultOf(target, removal), expected)).isEqualTo(-1);
    }

    /** Returns a call whose result shows all of it. */
    private CallView make(Kind kind) {
        String name = kind.name();
        Caller worker = Caller.named(name, 1);
        switch (kind) {
            case TOTAL, WIDENED_TOTAL -> {
                change("allreduce", name, "contribute", 2, 0, 0, "sum", kind == Kind.TOTAL ? wide() : narrow());
                change("allreduce", name, "contribute", 2, 1, 0, "sum", outliers());
                return worker.call("allreduce", name, "total", 0);
            }
            case CARRIES -> {
                change("allreduce", name, "contribute", 3, 0, 0, "sum", oneCount(1_500_000_000));
                change("allreduce", name, "contribute", 3, 1, 0, "sum", oneCount(1_500_000_000));
                return worker.call("allreduce", name, "reduce", 3, 2, 0, "sum", oneCount(-1_000_000_000));
            }
            case OPEN_GATHER, FINISHED_GATHER -> {
                change("allreduce", name, "allgather", 2, 0, 0, Arrays.copyOf(wide(), LONGEST / 2));
                CallView last = worker.call(
                        "allreduce", name, "allgather", 2, 1, 0, Arrays.copyOfRange(wide(), LONGEST / 2, LONGEST));
                return kind == Kind.OPEN_GATHER ? last : recorded(last);
            }
            case RECORDED_READ, RECORDED_REMOVAL -> {
                change("map", name, "merge", "k", kind == Kind.RECORDED_READ ? wide() : narrow());
                change("map", name, "merge", "k", outliers());
                CallView read = recorded(worker.call("map", name, kind == Kind.RECORDED_READ ? "get" : "remove", "k"));
                change("map", name, "delete");
                return read;
            }
            default -> {
                CallView first = recorded(worker.call("allreduce", name, "reduce", 2, 0, 0, "sum", narrow()));
                change("allreduce", name, "contribute", 2, 1, 0, "sum", outliers());
                return first;
            }
        }
    }

    private void change(String type, String name, String method, Object... arguments) {
        source.send(Caller.generated(1, ++sequence).call(type, name, method, arguments));
    }

    private CallView recorded(CallView call) {
        resultOf(source, call);
        return call;
    }

    private static byte[] resultOf(Replica replica, CallView call) {
        return replica.inbox.results.remove(replica.send(call));
    }

    private static void load(Replica target, int attempt, SnapshotSummary summary, List<byte[]> pieces) {
        assertThat(range(
                        target,
                        "restore-begin",
                        attempt,
                        "b",
                        summary.largestItems().values().stream().reduce(0, Math::max)))
                .isInstanceOf(Map.class);
        for (int i = 0; i < pieces.size(); i++) {
            assertThat(pieces.get(i).length).isLessThan(4 << 20);
            assertThat(range(target, "restore-load", attempt, i + 1, pieces.get(i), true))
                    .isInstanceOf(Map.class);
        }
    }

    private static Object range(Replica replica, String method, Object... arguments) {
        return replica.call(Caller.logged().call("$range", "0", method, arguments));
    }

    private static long[] wide() {
        return LongStream.range(1L << 40, (1L << 40) + LONGEST).toArray();
    }

    private static long[] narrow() {
        return LongStream.range(0, LONGEST).map(place -> 1 + place % 99).toArray();
    }

    private static SparseLongs outliers() {
        return outliers(5_000_000_000L);
    }

    private static SparseLongs outliers(long value) {
        int[] places = IntStream.range(0, LONGEST / 50_000).map(i -> 50_000 * i).toArray();
        return new SparseLongs(
                LONGEST, places, Arrays.stream(places).mapToLong(_ -> value).toArray());
    }

    private static NdArray oneCount(int count) {
        int[] counts = new int[Limits.MAX_NARROW_ARRAY_LENGTH];
        counts[100_005] = count;
        return NdArray.from(counts).inBlocksOf(1 << 15);
    }
}
