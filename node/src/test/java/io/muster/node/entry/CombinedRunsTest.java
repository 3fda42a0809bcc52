package io.muster.node.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.combine.HomePiles;
import io.muster.node.combine.Totals;
import io.muster.node.pile.PileMemory;
import io.muster.node.wire.CombinedView;
import io.muster.node.wire.Envelopes;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Payload;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.apply.Turns;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CombinedRunsTest {
    private static final int LENGTH = 300;
    private static final int ORIGIN = Envelopes.origin(1, 0);
    private static final long FIRST_SENDER_TAG = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> calls = new ArrayList<>();
    private long senderTag = FIRST_SENDER_TAG;

    @ParameterizedTest
    @ValueSource(strings = {"sum", "min", "max"})
    void combinedMergesTakeLittleLogAndEndAsTheyWouldSingly(String op) {
        for (int i = 0; i < 400; i++) {
            merge("longs", random.longs(LENGTH, -1L << 40, 1L << 40).toArray(), op);
            merge("doubles", random.doubles(LENGTH, -1, 1).toArray(), op);
        }
        byte[] combined = atPrimary(atHome(calls.subList(0, 300)), atHome(calls.subList(300, 800)));
        byte[] singly = singly(calls);
        assertThat(combined.length).isLessThan(singly.length / 20);
        call("get", "longs");
        call("get", "doubles");
        byte[] reads = singly(calls.subList(800, 802));
        Outcome outcome = new Outcome(List.of(combined, reads));
        outcome.answers.keySet().removeIf(tag -> tag >= FIRST_SENDER_TAG);
        assertThat(outcome.answers).hasSize(802).isEqualTo(new Outcome(List.of(singly, reads)).answers);
    }

    @Test
    void combinedSumsOfLongsLeaveTheVeryStateThatTheyWouldSingly() {
        IntStream.range(0, 400).forEach(i -> merge("key" + i % 2, counts()));
        byte[] untilFolded = singly(calls.subList(0, 40));
        byte[] combined = atPrimary(atHome(calls.subList(40, 150)), atHome(calls.subList(150, 400)));
        assertThat(new Outcome(List.of(untilFolded, combined)).digest)
                .isEqualTo(new Outcome(List.of(singly(calls))).digest);
    }

    @Test
    void aMemberThatHasRunIsAnsweredAndTheOthersAreRecalled() {
        IntStream.range(0, 3).forEach(_ -> merge("k", counts()));
        Outcome outcome = new Outcome(List.of(singly(calls.subList(1, 2)), atHome(calls)));
        assertThat(outcome.statuses()).containsExactly(Status.RESEND, Status.OK, Status.RESEND, Status.OK);
    }

    @Test
    void aTotalDoesNotApplyIfAMemberHasLostItsTurn() {
        ByteWriter raise = new ByteWriter();
        CallHeader.unrecorded(raise, CallHeader.LOGGED, 0);
        Operation.begin(raise, Operation.RANGE_TYPE, "0", Turns.RAISE);
        List.of(Slots.COUNT, new byte[] {2}, 2, 1, 0).forEach(argument -> Values.write(raise, argument));
        byte[] takeover = raise.toArray();
        for (byte worker = 1; worker <= 2; worker++) {
            ByteWriter call = new ByteWriter();
            CallHeader.numbered(
                    call, 0, 0, CallHeader.NO_WAIT_LIMIT, new byte[] {worker}, new CallNumber(worker, 1, 1, false, 0));
            Operation.begin(call, "map", "m", "merge");
            List.of("k", counts()).forEach(argument -> Values.write(call, argument));
            calls.add(call.toArray());
        }

        Outcome outcome = new Outcome(List.of(singly(List.of(takeover)), atHome(calls)));

        assertThat(outcome.statuses()).containsExactly(Status.OK, Status.RESEND, Status.NOT_YOURS, Status.OK);
        assertThat(outcome.digest).isEqualTo(new Outcome(List.of(singly(List.of(takeover)))).digest);
    }

    @Test
    void membersOfATotalThatFailsAreRecalledToComeAlone() {
        merge("k", new long[LENGTH + 1]);
        IntStream.range(0, 2).forEach(_ -> merge("k", counts()));
        Outcome outcome = new Outcome(List.of(singly(calls.subList(0, 1)), atHome(calls.subList(1, 3))));
        assertThat(outcome.statuses()).containsExactly(Status.OK, Status.RESEND_ALONE, Status.RESEND_ALONE, Status.OK);
    }

    @Test
    void aRefusalAtThePrimaryGoesBackOnlyAsFarAsTheRelays() {
        IntStream.range(0, 4).forEach(_ -> merge("k", counts()));
        byte[] combined = atPrimary(atHome(calls.subList(0, 2)), atHome(calls.subList(2, 4)));
        Outcome outcome = new Outcome(List.of(singly(calls.subList(0, 1)), combined));
        assertThat(outcome.statuses()).containsExactly(Status.OK, Status.RESEND_ALONE, Status.RESEND_ALONE);
    }

    @Test
    void aPileIsWantedOnlyIfNoneOfItsMembersHasRun() {
        IntStream.range(0, 2).forEach(_ -> merge("k", counts()));
        byte[] probe = Totals.probe(pileUp(calls));

        assertThat(new Outcome(List.of(probe)).statuses()).containsExactly(Status.RESEND);
        assertThat(new Outcome(List.of(singly(calls.subList(0, 1)), probe)).statuses())
                .containsExactly(Status.OK, Status.RESEND, Status.OK);
    }

    @Test
    void aGroupThatCannotLookForRecordsDoesNotSettleAPile() {
        merge("k", counts());
        byte[] probe = Totals.probe(pileUp(calls));
        GroupState elsewhere = new GroupStates(BuiltInTypes.all(), 1000).empty(0, 1);
        Outcome told = new Outcome(List.of());

        new CallRuns().run(elsewhere, probe, 0, probe.length, told);
        assertThat(told.statuses()).containsExactly(Status.LATER);
    }

    @Test
    void aCombinedCallThatComesTwiceRunsOnce() {
        IntStream.range(0, 3).forEach(_ -> merge("k", counts()));
        byte[] combined = atHome(calls);
        assertThat(new Outcome(List.of(combined, combined)))
                .usingRecursiveComparison()
                .isEqualTo(new Outcome(List.of(combined)));
    }

    @Test
    void noDamageToACombinedCallStopsAReplicaOrSpoilsItsSnapshot() {
        IntStream.range(0, 4).forEach(_ -> merge("k", counts()));
        byte[] entry = atHome(calls);
        for (int at = 0; at < entry.length; at++) {
            for (int flipped : new int[] {1, 2, 0x80, 0xFF}) {
                byte[] damaged = entry.clone();
                damaged[at] ^= (byte) flipped;
                assertThat(new Outcome(List.of(damaged)).answers).hasSizeLessThanOrEqualTo(5);
            }
        }
    }

    @Test
    void sparseTotalsDoNotBecomeDenseWithoutRoom() {
        List<byte[]> runs = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            call(
                    "merge-all",
                    IntStream.range(0, 32).boxed().collect(Collectors.toMap(key -> "leaf" + key, _ -> histogram())));
            runs.add(atHome(calls.subList(i, i + 1)));
        }
        PileMemory memory = new PileMemory(16 << 20);
        AtomicLong given = new AtomicLong();
        Totals.addUp(
                runs,
                memory,
                () -> assertThat(memory.heldBytes()).isLessThan(2 * given.addAndGet(runs.getFirst().length)));
        assertThat(memory.heldBytes()).isZero();
    }

    @Test
    void widelySpreadNumbersAreNotAddedUpToMoreThanCanBeLogged() {
        for (int i = 0; i < 2; i++) {
            call(
                    "merge-all",
                    IntStream.range(0, 8).boxed().collect(Collectors.toMap(key -> "layer" + key, _ -> spread())));
        }
        byte[] logged = atPrimary(atHome(calls.subList(0, 1)), atHome(calls.subList(1, 2)));
        int members = 0;
        for (Envelopes totals = new Envelopes().wrap(logged, 0, logged.length); totals.next(); ) {
            for (Envelopes each = new Envelopes()
                            .wrap(CombinedView.read(totals.body()).members());
                    each.next(); ) {
                members++;
            }
        }
        assertThat(members).isEqualTo(2);
    }

    private SparseDoubles histogram() {
        int[] places =
                IntStream.range(0, 2500).map(i -> 100 * i + random.nextInt(100)).toArray();
        return new SparseDoubles(250_000, places, random.doubles(places.length).toArray());
    }

    private float[] spread() {
        float[] numbers = new float[500_000];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = (float) Math.pow(10, random.nextDouble(-30, 0));
        }
        return numbers;
    }

    private byte[] atHome(List<byte[]> members) {
        return Payload.join(Totals.close(pileUp(members))).toArray();
    }

    private HomePiles pileUp(List<byte[]> members) {
        HomePiles home = Totals.newHome(Envelopes.nodeOf(ORIGIN), senderTag);
        for (byte[] call : members) {
            CallView view = new CallView().wrap(call, 0, call.length);
            Totals.add(home, ORIGIN, view.sequence(), view);
        }
        senderTag += members.size();
        return home;
    }

    private static byte[] atPrimary(byte[]... runs) {
        return Totals.addUp(List.of(runs), new PileMemory(1L << 30), () -> {});
    }

    private static byte[] singly(List<byte[]> calls) {
        ByteWriter out = new ByteWriter();
        calls.forEach(call -> envelope(out, call, call.length));
        return out.toArray();
    }

    /** Its tag is the call's number. */
    private static ByteWriter envelope(ByteWriter out, byte[] call, int length) {
        CallView view = new CallView().wrap(call, 0, call.length);
        return out.i32(length)
                .i32(ORIGIN)
                .i64(view.sequence())
                .i64(Envelope.fingerprintOf(view))
                .raw(call, 0, length);
    }

    private long[] counts() {
        return random.longs(LENGTH, 0, 256).toArray();
    }

    private void merge(Object... arguments) {
        call("merge", arguments);
    }

    private void call(String method, Object... arguments) {
        ByteWriter call = new ByteWriter();
        CallHeader.named(
                call,
                0,
                0,
                CallHeader.NO_WAIT_LIMIT,
                new byte[] {(byte) ('a' + calls.size() % 20)},
                calls.size() + 1,
                0);
        Operation.begin(call, "map", "m", method);
        Arrays.stream(arguments).forEach(argument -> Values.write(call, argument));
        calls.add(call.toArray());
    }

    /** What a new state answers to these entries, and the digest of its snapshot, which must be one that restores. */
    private static final class Outcome implements Replies {
        final Map<Long, String> answers = new TreeMap<>();

        final long digest;

        Outcome(List<byte[]> entries) {
            GroupStates states = new GroupStates(BuiltInTypes.all(), 1000);
            GroupState state = states.empty(0, Slots.COUNT);
            entries.forEach(entry -> new CallRuns().run(state, entry, 0, entry.length, this));
            // What calls are charged goes by their bytes in the log, so it alone may differ.
            ((StateMachine) state).namespaces().clocks.charged = 0;
            GroupState.Snapshot snapshot = state.freeze();
            GroupState.Restorer restorer = states.restorer();
            for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
                restorer.add(chunk);
            }
            restorer.finish();
            digest = snapshot.digest();
        }

        /** Those of the calls in order, and then those of the senders. */
        List<Status> statuses() {
            return answers.values().stream()
                    .map(hex -> Status.of(HexFormat.fromHexDigits(hex, 0, 2)))
                    .toList();
        }

        @Override
        public void send(int origin, long tag, byte[] result) {
            answers.put(tag, HexFormat.of().formatHex(result));
        }

        @Override
        public void send(int origin, long tag, long value) {
            send(origin, tag, Values.result(value));
        }
    }
}
