package io.muster.objects.core;

import static io.muster.objects.core.CombinerTest.partial;
import static io.muster.objects.core.CombinerTest.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.muster.objects.compat.LogRules;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.Limits;
import io.muster.protocol.SparseArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedSumsTest {
    private static final int BLOCK = 1 << 16;

    private final Random random = new Random(1);
    private final FakeHost map = new FakeHost(LiveMap.TYPE);
    private final FakeHost allreduce = new FakeHost(LiveAllreduce.TYPE);

    private static SparseArray one(int length, int place, int value) {
        return SparseArray.of(new int[] {place}, new int[] {value}, length);
    }

    @Test
    void aFewBytesThatClaimAHugeShapeStayAFewBytes() {
        int length = Limits.MAX_NARROW_ARRAY_LENGTH;
        for (int party = 0; party < 3; party++) {
            SparseArray floats = SparseArray.of(new int[] {party << 22}, new float[] {0.5f}, length);
            map.call("merge", "counts", one(length, party << 22, 1));
            map.call("merge", "most", one(length, party << 22, 1), "max");
            map.call("merge", "weights", floats);
            allreduce.call("contribute", 3, party, 0, "sum", floats);
        }
        assertThat(map.reserved + allreduce.reserved).isLessThan(20_000);
        assertThat(map.object.bytes() + allreduce.object.bytes()).isLessThan(20_000);
        assertThat(map.parts().get(0)).hasSizeLessThan(500);
        assertThat(map.send("all").result).hasSizeLessThan(1000);
        assertThat(allreduce.send("total", 0).result).hasSizeLessThan(400);
    }

    @Test
    void aKeyThatGetsTermsForEverTakesNoMoreThanItsElementsWould() {
        int[] expected = new int[2 * BLOCK];
        for (int i = 0; i < 10_000; i++) {
            int place = random.nextInt(expected.length);
            expected[place]++;
            map.call("merge", "k", one(expected.length, place, 1));
            assertThat(map.object.bytes()).isLessThan(9L * expected.length);
        }
        assertThat(map.call("get", "k")).isEqualTo(expected);
    }

    @Test
    void aBlockThatIsLeftOutCountsAsZerosInMinAndMax() {
        map.call("merge", "k", SparseArray.of(new int[] {0, 1}, new int[] {5, -5}, 2 * BLOCK));
        assertThat((int[]) map.call("merge-and-get", "k", one(2 * BLOCK, BLOCK, -1), "max"))
                .startsWith(5, 0)
                .doesNotContain(-1);
        assertThat((int[]) map.call("merge-and-get", "k", one(2 * BLOCK, BLOCK, 1), "min"))
                .isEqualTo(new int[2 * BLOCK]);
    }

    @Test
    void termsThatHaveYetToBeAddedUpAreRefusedWhenTheyWouldOverflow() {
        map.call("merge", "k", one(2 * BLOCK, BLOCK + 7, Integer.MAX_VALUE - 2));
        map.call("merge", "k", one(2 * BLOCK, BLOCK + 8, Integer.MAX_VALUE));
        map.call("merge", "k", one(2 * BLOCK, BLOCK + 7, 2));
        map.reload();
        map.assertRefused(Status.OVERFLOW, "element " + (BLOCK + 7), "merge", "k", one(2 * BLOCK, BLOCK + 7, 1));
        assertThat(((int[]) map.call("get", "k"))[BLOCK + 7]).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void aTotalOutgrowsItsTypeAndIsTakenOnlyWhereTasksMakeItFit() {
        Partial total = partial("merge", "k", one(100, 7, Integer.MAX_VALUE));
        assertThat(total.absorb(partial("merge", "k", one(100, 7, 10)))).isTrue();
        for (boolean isStaged : List.of(false, true)) {
            map.isStaged = isStaged;
            assertThat(map.sendEncoded(Combiner.METHOD, write(total)).status()).isEqualTo(Status.OVERFLOW);
        }
        map.call("merge", "k", one(100, 7, -11));
        map.sendEncoded(Combiner.METHOD, write(total)).value();
        assertThat(((int[]) map.call("get", "k"))[7]).isEqualTo(Integer.MAX_VALUE - 1);
    }

    @Test
    void aRoundOfKeptTermsFailsOnlyIfItsTotalDoesNotFit() {
        for (int round = 0; round < 2; round++) {
            int party = 0;
            for (int given : new int[] {Integer.MAX_VALUE, 10, round - 10}) {
                allreduce.call("contribute", 3, party++, round, "sum", one(2 * BLOCK, BLOCK, given));
                allreduce.reload();
            }
        }
        assertThat(((int[]) allreduce.call("total", 0))[BLOCK]).isEqualTo(Integer.MAX_VALUE);
        assertThat(allreduce.send("total", 1).status()).isEqualTo(Status.OVERFLOW);
    }

    @Test
    void sumsOfVersion4GoOnAlikeWhetherOrNotTheyWereSaved() {
        int length = BLOCK + 100;
        double[] tenths = new double[length];
        Arrays.fill(tenths, 0.1);
        Map<String, Object> sparse = Map.of(
                "longs", new SparseLongs(length, new int[] {BLOCK}, new long[] {1}),
                "plain", new SparseDoubles(length, new int[] {BLOCK}, new double[] {1e30}),
                "layered", new SparseDoubles(length, new int[] {BLOCK}, new double[] {1e30}));
        FakeHost restored = new FakeHost(LiveMap.TYPE);
        for (FakeHost host : List.of(map, restored)) {
            host.rules = LogRules.VERSION_4;
            host.call("merge-all", sparse);
            host.call("merge", "layered", tenths);
            host.rules = LogRules.CURRENT;
        }
        restored.reload();
        List<byte[]> before = map.parts();
        LiveObject.Saved snapshot = map.object.save();
        for (FakeHost host : List.of(map, restored)) {
            host.call("merge-all", sparse);
            host.call("merge", "layered", new SparseDoubles(length, new int[] {BLOCK}, new double[] {-2e30}));
        }
        assertThat(FakeHost.partsOf(snapshot, () -> {})).containsExactlyElementsOf(before);
        assertThat(restored.parts()).containsExactlyElementsOf(map.parts());
        assertThat(restored.reserved).isEqualTo(map.reserved);
        assertThat(((double[]) map.call("get", "layered"))[BLOCK]).isEqualTo(0.1);
        assertThat(((long[]) map.call("get", "longs"))[BLOCK]).isEqualTo(2);
    }

    @Test
    void aPartyThatCountedUnpackedIsKnownWhenItRepeatsPacked() {
        int[] whole = new int[100];
        whole[7] = 3;
        allreduce.rules = LogRules.VERSION_4;
        allreduce.call("contribute", 2, 0, 0, "sum", whole);
        allreduce.call("broadcast", 1, 0, 1, 0, whole);
        allreduce.rules = LogRules.CURRENT;

        assertThat(allreduce.call("broadcast", 1, 0, 1, 0, one(100, 7, 3))).isEqualTo(whole);
        allreduce.call("contribute", 2, 0, 0, "sum", one(100, 7, 3));
        allreduce.assertRefused(Status.FAILED, "something else", "contribute", 2, 0, 0, "sum", one(100, 7, 4));
        assertThat(((int[]) allreduce.call("reduce", 2, 1, 0, "sum", one(100, 7, 4)))[7])
                .isEqualTo(7);
    }

    @Test
    void denseTermsLoseNothingOnEitherSideOfWhatTwoLayersHold() {
        for (int gap = 20; gap < 70; gap++) {
            double[] small = random.doubles(200, 1, 2).toArray();
            double[] large = random.doubles(200, Math.scalb(1.0, gap), Math.scalb(2.0, gap))
                    .toArray();
            map.call("merge", "k", small);
            for (double[] term :
                    List.of(large, Arrays.stream(large).map(x -> -x).toArray())) {
                IntStream.range(0, 5).forEach(i -> map.call("merge", "k", term));
            }
            assertThat(map.call("remove", "k")).as("%d bits apart", gap).isEqualTo(small);
        }
    }

    @Test
    void applyingADenseTotalOfDoublesLeavesNextToNoGarbage() {
        Partial total = partial("merge", "k", random.doubles(BLOCK).toArray());
        total.absorb(partial("merge", "k", random.doubles(BLOCK).toArray()));
        byte[] written = write(total);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long garbage = 0;
        for (int i = 0; i < 3; i++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            map.sendEncoded(Combiner.METHOD, written);
            garbage = threads.getCurrentThreadAllocatedBytes() - before;
        }
        assertThat(garbage).isLessThan(written.length / 20);
    }

    @Test
    void aSumThatHasBeenSavedIsNotCopiedAtItsNextMerge() {
        byte[] term = write(partial("merge", "k", random.doubles(BLOCK).toArray()));
        IntStream.range(0, 3).forEach(i -> map.sendEncoded(Combiner.METHOD, term));
        assertThat(map.parts()).hasSizeGreaterThan(1);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        map.sendEncoded(Combiner.METHOD, term);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(term.length / 20);
    }

    @Test
    void aSumThatChangesAfterAnyPartIsSavedAsItWas() {
        double[] term = random.doubles(BLOCK + 100).toArray();
        IntStream.range(0, 3).forEach(i -> map.call("merge", "k", term));
        for (int quietParts = 0; quietParts < map.parts().size(); quietParts++) {
            List<byte[]> before = map.parts();
            int[] left = {quietParts};
            List<byte[]> saved = FakeHost.partsOf(map.object.save(), () -> {
                map.call("get", "k");
                if (left[0]-- <= 0) {
                    map.call("merge", "k", term);
                }
            });
            assertThat(saved).hasSizeGreaterThan(2).containsExactlyElementsOf(before);
        }
    }
}
