package io.muster.objects.simple;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.CombinerTest;
import io.muster.objects.core.Partial;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ByteReader;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredValuesTest {
    private final FakeHost map = new FakeHost(LiveMap.TYPE);
    private final Random random = new Random(6);

    @Test
    void arraysKeepTheirTypeAndShape() {
        for (Object array : List.of(
                new boolean[] {true, false},
                new int[] {1, -1},
                new float[] {0.1f, Float.NaN},
                NdArray.of(new long[] {1, 2, 3, 4, 5, 600}, 2, 3),
                NdArray.of(new double[] {7}),
                NdArray.of(new float[0], 4, 0))) {
            map.call("put", "k", array);
            assertThat(map.call("get", "k")).isEqualTo(array);
        }
    }

    @Test
    void anArrayEqualsItsPackedForm() {
        FakeHost value = new FakeHost(LiveValue.TYPE);
        double[] whole = new double[70_000];
        whole[69_999] = -0.0;
        int[] last = {69_999};
        Object packed = SparseArray.of(last, new double[] {-0.0}, whole.length);
        value.call("set", Map.of("a", List.of(whole, 1L)));

        for (Object other : List.of(
                Map.of("a", List.of(SparseArray.of(last, new double[] {0}, whole.length), 1L)),
                Map.of("a", List.of(new SparseDoubles(whole.length, last, new double[] {-0.0}), 1L)),
                Map.of("a", List.of(packed, 2L)),
                Map.of("b", List.of(packed, 1L)))) {
            assertThat(value.call("compare-and-set", other, "no")).isEqualTo(false);
        }
        assertThat(value.call("compare-and-set", Map.of("a", List.of(packed, 1L)), packed))
                .isEqualTo(true);
        assertThat(value.call("compare-and-set", whole, "yes")).isEqualTo(true);
    }

    @Test
    void onlyArraysOfOneTypeAndShapeAreMerged() {
        map.call("put", "k", NdArray.of(new float[6], 2, 3));
        String held = "holds an array of float32 with the shape [2, 3]";
        map.assertRefused(Status.BAD_ARGUMENT, held, "merge", "k", NdArray.of(new float[6], 3, 2));
        map.assertRefused(Status.BAD_ARGUMENT, held, "merge", "k", NdArray.of(new double[6], 2, 3));
        map.assertRefused(Status.BAD_ARGUMENT, "bool has no sum", "merge", "mask", new boolean[2]);
    }

    @Test
    void version1RoundsAfterEverySumAndLeavesOutWhatASparseVectorDoes() {
        for (int length : new int[] {3, 2000}) {
            map.rules = LogRules.VERSION_1;
            double[] expected = random.doubles(length).toArray();
            expected[0] = -0.0;
            map.call("put", "k", expected);
            for (int i = 0; i < 20; i++) {
                double[] added = random.doubles(length, -1e9, 1e9).toArray();
                added[0] = -0.0;
                map.call("merge", "k", added);
                map.call("merge", "k", new SparseDoubles(length, new int[] {1}, new double[] {0.1}));
                Arrays.setAll(expected, place -> expected[place] + added[place]);
                expected[1] += 0.1;
            }
            FakeHost stored = new FakeHost(LiveMap.TYPE);
            stored.call("put", "k", expected);
            assertThat(map.parts()).containsExactlyElementsOf(stored.parts());
        }
    }

    @Test
    void aLongSumIsSavedInSmallPartsAsItWasWhenTheSnapshotBegan() {
        int length = 50_000;
        for (String key : List.of("a", "b", "a", "b")) {
            map.call("merge", key, random.doubles(length).toArray());
        }
        List<byte[]> before = map.parts();
        byte[] value = map.send("all").result;
        List<byte[]> parts = FakeHost.partsOf(map.object.save(), () -> {
            map.call("merge", "a", random.doubles(length).toArray());
            map.call("merge", "b", new SparseDoubles(length, new int[] {length - 1}, new double[] {1}), "max");
        });
        assertThat(parts).hasSizeGreaterThan(10).containsExactlyElementsOf(before);
        assertThat(parts).allMatch(part -> part.length < 2 * RecordRuns.PART_BYTES);

        map.object = LiveMap.TYPE.create();
        parts.forEach(part -> map.object.restore(new ByteReader(part)));
        assertThat(map.send("all").result).isEqualTo(value);
    }

    @Test
    void largeValuesTakeLittleMoreThanTheirBytesAndAreReservedFirst() {
        byte[] mebibyte = new byte[1 << 20];
        random.nextBytes(mebibyte);
        assertHolds(mebibyte, new FakeHost(LiveValue.TYPE), "set", "get");
        assertHolds(mebibyte, new FakeHost(LiveQueue.TYPE), "put", "peek");
        map.call("set", "k", mebibyte);
        assertThat(map.send("all").result).isEqualTo(Values.result(Map.of("k", mebibyte)));
        assertReserved(map, mebibyte.length);
    }

    @Test
    void aLargeValueIsSavedInTheSameSmallPartsHoweverItIsHeld() {
        long[] counts = random.longs(500_001, -1L << 40, 1L << 40).toArray();
        FakeHost value = new FakeHost(LiveValue.TYPE);
        FakeHost merged = new FakeHost(LiveMap.TYPE);
        merged.rules = LogRules.VERSION_4;
        value.call("set", counts);
        for (FakeHost host : List.of(map, merged)) {
            host.call(host == map ? "set" : "merge", "k", counts);
            host.call("set", "later", 1);
        }
        assertThat(merged.parts()).containsExactlyElementsOf(map.parts());
        for (FakeHost host : List.of(value, merged)) {
            assertThat(host.parts()).allSatisfy(part -> assertThat(part.length).isLessThan(300_000));
            host.reload();
        }
        assertThat(value.send("get").result).isEqualTo(Values.result(counts));
        assertThat(merged.send("all").result).isEqualTo(map.send("all").result);
    }

    @Test
    void aLargeSumIsSavedInSmallParts() {
        long[] counts = random.longs(500_001, -1L << 40, 1L << 40).toArray();
        map.call("merge", "k", counts);

        assertThat(map.parts()).allSatisfy(part -> assertThat(part.length).isLessThan(300_000));
        map.reload();
        assertThat(map.call("get", "k")).isEqualTo(counts);
    }

    @Test
    void aSmallSparseMergeOfVersion4ReservesWhatItUnpacksTo() {
        map.rules = LogRules.VERSION_4;
        int length = 1 << 17;
        map.call("merge", "k", new SparseDoubles(length, new int[] {0}, new double[] {1}));
        assertReserved(map, 8L * length);
        map.call("remove", "k");
        assertThat(map.object.bytes()).isEqualTo(LiveMap.TYPE.create().bytes());
    }

    @Test
    void sparseTermsOfAnyRangeAddNoMoreThanTheyReserve() {
        int[] everyChunk = IntStream.range(0, 128).map(i -> i << 10).toArray();
        map.call("merge", "k", new double[1 << 17]);
        for (int members : new int[] {1, 1, 1, 1, 40, 100, 1}) {
            Partial total = null;
            for (int member = 0; member < members; member++) {
                double[] weights =
                        random.doubles(128).map(x -> Math.exp(-700 * x)).toArray();
                Partial next = CombinerTest.partial("merge", "k", new SparseDoubles(1 << 17, everyChunk, weights));
                assertThat(total == null || total.absorb(next)).isTrue();
                total = total == null ? next : total;
            }
            long slack = map.reserved - map.object.bytes();
            map.sendEncoded(Combiner.METHOD, CombinerTest.write(total)).value();
            assertThat(map.reserved - map.object.bytes()).isGreaterThanOrEqualTo(slack);
        }
        assertThat(map.object.bytes()).isBetween(16L << 17, 19L << 17);
    }

    @Test
    void version2ReservesALayerForEachChunkThatASparseTermDeepens() {
        map.rules = LogRules.VERSION_2;
        map.call("set", "k", new double[1 << 17]);
        map.reserved = 0;
        for (double value : new double[] {1, 0x1p-100, 0x1p-200, 0x1p-200}) {
            map.call("merge", "k", new SparseDoubles(1 << 17, new int[] {0}, new double[] {value}));
        }
        assertThat(map.reserved).isEqualTo(2 * (24 + 8 * 1024));
    }

    @Test
    void aCallThatOnlyTheLimitsOfVersion2RefusedIsReplayedAsRefused() {
        int most = 2 << 20;
        Object tooLong = new SparseDoubles(most + 1, new int[] {0}, new double[] {1});
        map.rules = LogRules.VERSION_2;
        map.assertRefused(Status.BAD_ARGUMENT, "at most", "merge", "k", tooLong);
        map.assertRefused(Status.BAD_ARGUMENT, "at most", "merge-all", Map.of("a", 1, "k", tooLong));
        map.assertRefused(Status.BAD_ARGUMENT, "at most", "put", "k", List.of("text", new boolean[most + 1]));
        map.assertRefused(Status.TOO_LARGE, "the limit", "put", "k", new byte[(16 << 20) + (32 << 10)]);
        assertThat(map.call("merge", "full", new long[most])).isNull();

        map.rules = LogRules.CURRENT;
        assertThat(map.call("merge", "k", tooLong)).isNull();
    }

    private static void assertHolds(byte[] value, FakeHost host, String write, String read) {
        host.call(write, value);
        host.reload();
        assertThat(host.call(read)).isEqualTo(value);
        assertThat(host.send(read).result).isSameAs(host.send(read).result);
        assertReserved(host, value.length);
    }

    private static void assertReserved(FakeHost host, long bytes) {
        assertThat(host.object.bytes()).isBetween(bytes, bytes + bytes / 50);
        // A large array may take up twice its size in the collector's regions.
        assertThat(host.reserved).isBetween(2 * (bytes - 16), 2 * (bytes + bytes / 50));
    }
}
