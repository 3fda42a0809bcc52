package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Partial;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseArray;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call allocates and keeps no more than its elements and its room warrant, whatever its arrays' lengths and widths. */
@Tag("slow")
class CallCostsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int LENGTH = 1 << 21;
    private static final int BLOCK = 1 << 16;

    /** For a thread's scratch arrays, and the loading of classes. */
    private static final int FIXED_BYTES = 8 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void narrowDenseTermsBesideWideSparseOnesKeepWhatWasPaidForAndCostATwinTheSame(int seed) {
        Random random = new Random(seed);
        boolean isRound = seed % 2 == 0;
        FakeHost host = new FakeHost(isRound ? LiveAllreduce.TYPE : LiveMap.TYPE);
        FakeHost twin = new FakeHost(host.object.type());
        int parties = 4;
        for (int call = 0; call < 3 * parties; call++) {
            boolean isDense = random.nextInt(3) == 0;
            long outlier =
                    (random.nextBoolean() ? 1L : -1L) << List.of(9, 17, 33, 62).get(random.nextInt(4));
            Object term = isDense
                    ? random.longs(LENGTH, -random.nextInt(2), 100).toArray()
                    : inEveryBlock(random.nextInt(2), outlier);
            String method = isRound ? "contribute" : "merge";
            byte[] arguments = isRound
                    ? FakeHost.encode(parties, call % parties, call / parties, "sum", term)
                    : FakeHost.encode("k" + call / parties, term);
            long unpaidBefore = host.object.bytes() - host.reserved;

            long allocated = allocatedBy(() -> host.sendEncoded(method, arguments));
            twin.reload();
            twin.sendEncoded(method, arguments);

            // A call's place in the log pays for twice its length.
            assertThat(host.object.bytes() - host.reserved - unpaidBefore)
                    .isLessThan(2L * arguments.length + (16 << 10));
            long totalBytes = isRound && call % parties == parties - 1 ? 8L * LENGTH : 0;
            assertThat(allocated).isLessThan(FIXED_BYTES + 64L * arguments.length + 5 * totalBytes);
            assertThat(twin.reserved).isEqualTo(host.reserved);
        }
        assertThat(Arrays.deepEquals(twin.parts().toArray(), host.parts().toArray()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"number", "bytes", "list", "array"})
    void aCallOfTheMostItemsAllocatesInProportionToItsLength(String kind) {
        Object item = switch (kind) {
            case "number" -> 1L << 40;
            case "bytes" -> new byte[100];
            case "list" -> List.of("a", Map.of("b", 1.5));
            default -> new long[] {1, 2, 3};
        };
        int most = LeaseCalls.MOST_ITEMS;
        byte[] items = FakeHost.encode(Collections.nCopies(most, item).toArray());
        long allowed = FIXED_BYTES + 2048L * most;
        FakeHost queue = new FakeHost(LiveQueue.TYPE);

        assertThat(allocatedBy(() -> queue.sendEncoded("put-all", items).value()))
                .isLessThan(allowed);
        assertThat(allocatedBy(() -> LiveQueue.roomToPutAll(new ByteReader(items), LogRules.CURRENT)))
                .isLessThan(allowed);
        assertThat(allocatedBy(() -> queue.call("try-receive-many", new byte[LeaseCalls.KEY_BYTES], most)))
                .isLessThan(allowed);
        assertThat(queue.call("size")).isEqualTo((long) most);
    }

    @Test
    void aCallOfManyKeysAllocatesInProportionToItsLength() {
        Map<String, long[]> values = new TreeMap<>();
        IntStream.range(0, 10_000).forEach(key -> values.put("k" + key, new long[] {key, 1}));
        long allowed = FIXED_BYTES + 4096L * values.size();
        FakeHost map = new FakeHost(LiveMap.TYPE);

        assertThat(allocatedBy(() -> map.call("merge-all", values))).isLessThan(allowed);
        assertThat(allocatedBy(() -> map.call("get-all", values.keySet().toArray())))
                .isLessThan(allowed);
    }

    @Test
    void sparseMergesOfLargeIntegersUnpackNoBlocksAndStillFindOverflow() {
        FakeHost map = new FakeHost(LiveMap.TYPE);
        long allocated = allocatedBy(() ->
                IntStream.range(0, 20).forEach(place -> map.call("merge", "ids", inEveryBlock(place, 1L << 62))));

        assertThat(allocated).isLessThan(4L * FIXED_BYTES);
        map.assertRefused(Status.OVERFLOW, "element 7 ", "merge", "ids", inEveryBlock(7, 1L << 62));
    }

    @Test
    void aSumThatAloneOverfillsAPageIsCopiedOnce() {
        FakeHost map = new FakeHost(LiveMap.TYPE);
        map.call("merge", "k", new Random(1).longs(2 * LENGTH, 1, 1L << 40).toArray());
        byte[] sum = map.send("get", "k").result;

        assertThat(allocatedBy(() -> map.send("all"))).isLessThan(FIXED_BYTES + sum.length);
        assertThat(allocatedBy(() -> map.send("page", null, 9))).isLessThan(FIXED_BYTES + sum.length);
        assertThat(((Map<?, ?>) map.call("all")).get("k")).isEqualTo(Values.read(CommonResults.valueOf(sum)));
    }

    @Test
    void aLostCompareAndSetUnpacksNoSparseBlocks() {
        FakeHost map = new FakeHost(LiveMap.TYPE);
        Object row = packed(inEveryBlock(3, 9));
        map.call("set", "table", List.of(row, row, 2));

        assertThat(allocatedBy(() -> map.call("compare-and-set", "table", List.of(row, row, 1), 0)))
                .isLessThan(FIXED_BYTES);
        for (Object other : List.of(packed(inEveryBlock(4, 9)), packed(inEveryBlock(3, 8)), row)) {
            assertThat(map.call("compare-and-set", "table", List.of(row, other, 2), 0))
                    .isEqualTo(other == row);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "max"})
    void aPileIsNoLongerOnceItIsEncoded(String operation) {
        long[] counts = new Random(1).longs(LENGTH, 1, 100).toArray();
        byte[] narrow = FakeHost.encode("k", counts, operation);
        byte[] wide = FakeHost.encode("k", inEveryBlock(5, 1L << 40), operation);
        Partial pile = combine(LiveMap.TYPE, "merge", narrow, wide);
        byte[] encoded = encode(pile);

        assertThat(pile.mostEncodedBytes()).isBetween((long) encoded.length, pile.bytes() + 1024);
        FakeHost together = new FakeHost(LiveMap.TYPE);
        together.sendEncoded(Combiner.METHOD, encoded).value();
        FakeHost apart = new FakeHost(LiveMap.TYPE);
        List.of(narrow, wide).forEach(arguments -> apart.sendEncoded("merge", arguments));
        assertThat(Arrays.mismatch(together.send("get", "k").result, apart.send("get", "k").result))
                .isEqualTo(-1);
    }

    @Test
    void combinedIdsThatNeverMeetTakeNoRoomForCarries() {
        FakeHost allreduce = new FakeHost(LiveAllreduce.TYPE);
        allreduce.call("contribute", 4, 0, 0, "sum", inEveryBlock(0, 3L << 61));
        Partial pile = combine(
                LiveAllreduce.TYPE,
                "contribute",
                FakeHost.encode(4, 1, 0, "sum", inEveryBlock(1, 1L << 61)),
                FakeHost.encode(4, 2, 0, "sum", inEveryBlock(2, 1L << 61)));

        allreduce.sendEncoded(Combiner.METHOD, encode(pile)).value();

        assertThat(allreduce.reserved).isLessThan(100_000);
        assertThat(allreduce.object.bytes()).isLessThan(100_000);
    }

    private static Partial combine(DeclaredType type, String method, byte[] first, byte[] second) {
        Partial pile = partialOf(type, method, first);
        assertThat(pile.absorb(partialOf(type, method, second))).isTrue();
        return pile;
    }

    private static Partial partialOf(DeclaredType type, String method, byte[] arguments) {
        ByteWriter call = new ByteWriter();
        CallHeader.unrecorded(call, 0, 0);
        Operation.begin(call, type.name(), "a", method).raw(arguments);
        return type.combiner().of(new CallView().wrap(call.array(), 0, call.size()));
    }

    private static byte[] encode(Partial pile) {
        ByteWriter out = new ByteWriter();
        pile.writeTo(out);
        return out.toArray();
    }

    private static SparseLongs inEveryBlock(int place, long value) {
        int[] places = IntStream.range(0, LENGTH / BLOCK)
                .map(block -> block * BLOCK + place)
                .toArray();
        return new SparseLongs(
                LENGTH, places, Arrays.stream(places).mapToLong(any -> value).toArray());
    }

    private static SparseArray packed(SparseLongs vector) {
        return SparseArray.of(vector.indices(), vector.values(), LENGTH);
    }

    private static long allocatedBy(Runnable action) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        action.run();
        return THREADS.getCurrentThreadAllocatedBytes() - before;
    }
}
