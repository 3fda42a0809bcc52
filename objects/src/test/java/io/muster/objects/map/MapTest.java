package io.muster.objects.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Canonical;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MapTest {
    private final FakeHost map = new FakeHost(LiveMap.TYPE);

    @Test
    void putsReturnWhatWasThere() {
        assertThat(map.call("put", "k", "a")).isNull();
        assertThat(map.call("put-if-absent", "k", "b")).isEqualTo("a");
        assertThat(map.call("put", "k", "c")).isEqualTo("a");
        assertThat(map.call("set", "k", "d")).isEqualTo(false);
        assertThat(map.call("compare-and-set", "é", null, 1)).isEqualTo(true);
        assertThat(map.call("all")).isEqualTo(Map.of("k", "d", "é", 1L));
        assertThat(map.call("compare-and-set", "é", 1, null)).isEqualTo(true);
        assertThat(map.call("remove", "k")).isEqualTo("d");
        assertThat(map.call("size")).isEqualTo(0L);
    }

    @Test
    void aLargeVectorThatWasFarFromOverflowIsCheckedAgainOnceItMayNotBe() {
        long[] ones = new long[100];
        Arrays.fill(ones, 1);
        long[] huge = new long[100];
        huge[7] = Long.MAX_VALUE - 3;
        for (String operator : List.of("sum", "max")) {
            for (int i = 0; i < 3; i++) {
                map.call("merge", operator, ones);
            }
            map.call("merge", operator, huge, operator);
        }
        map.assertRefused(Status.OVERFLOW, "element 7", "merge", "sum", ones);
        for (int i = 0; i < 3; i++) {
            map.call("merge", "max", ones);
        }
        map.assertRefused(Status.OVERFLOW, "element 7", "merge", "max", ones);
    }

    @Test
    void aMergeTooWideToUnpackStillMergesEveryKeyOrNone() {
        Map<String, Long> counts = new HashMap<>();
        IntStream.range(0, 20_000).forEach(key -> counts.put("k" + key, (long) key));
        map.call("merge-all", counts);
        map.call("merge-all", counts);
        map.call("set", "last", Long.MAX_VALUE);
        counts.put("last", 1L);
        map.assertRefused(Status.OVERFLOW, "last", "merge-all", counts);

        counts.replaceAll((key, count) -> key.equals("last") ? Long.MAX_VALUE : 2 * count);
        assertThat(map.call("all")).isEqualTo(counts);
    }

    @Test
    void keysAreListedInOrderWithoutTheirValues() {
        assertThat(map.call("keys")).isEqualTo(List.of());
        map.call("set", "b", new byte[20 << 20]);
        map.call("merge-all", Map.of("c", 1, "a", 2));
        assertThat(map.call("keys")).isEqualTo(List.of("a", "b", "c"));
        assertThat(map.call("keys", null, 2)).isEqualTo(List.of("a", "b"));
        assertThat(map.call("keys", "b", 2)).isEqualTo(List.of("c"));
        assertThat(map.call("keys", "c", 2)).isEqualTo(List.of());

        IntStream.range(0, 17_000).forEach(key -> map.call("set", "k".repeat(1000) + key, 1));
        assertThat(map.send("keys").status()).isEqualTo(Status.TOO_LARGE);
        assertThat((List<?>) map.call("keys", null, 17_000)).hasSizeBetween(1000, 1100);
    }

    @Test
    void aCountWeighsWhatItsResultDoes() {
        for (int shift = 0; shift < 63; shift++) {
            for (long count : new long[] {(1L << shift) - 1, 1L << shift, -1L << shift, ~(1L << shift)}) {
                map.call("remove", "k");
                map.call("merge", "k", count);
                Object stored = ((Entries) map.object).get(new Key(new byte[] {'k'}, 0, 1));
                assertThat(StoredValues.weight(stored)).isEqualTo(Values.result(count).length);
            }
        }
    }

    @Test
    void mergesSumAtEveryWidth() {
        long[] expected = new long[100];
        Random random = new Random(1);
        for (long bound : new long[] {256, -30_000, -2_000_000_000, -(1L << 50), 256}) {
            long[] added =
                    random.longs(100, Math.min(bound, 0), Math.abs(bound)).toArray();
            Arrays.setAll(expected, i -> expected[i] + added[i]);
            map.call("merge", "k", added);
            assertThat(map.call("get", "k")).isEqualTo(expected);
        }
    }

    @Test
    void mergesNumbersAndDoubles() {
        map.call("put", "n", 5);
        assertThat(map.call("merge-and-get", "n", 3, "min")).isEqualTo(3L);
        map.call("merge-all", Map.of("n", -4, "x", 0.5, "v", new double[] {1, 2}));
        assertThat(map.call("get", "n")).isEqualTo(-1L);
        assertThat(map.call("merge-and-get", "x", 0.25)).isEqualTo(0.75);
        assertThat(map.call("merge-and-get", "v", new double[] {3, 0}, "max")).isEqualTo(new double[] {3, 2});
    }

    @Test
    void elementsThatASparseVectorLeavesOutAreZeros() {
        SparseLongs sparse = new SparseLongs(3, new int[] {1}, new long[] {7});
        assertThat(map.call("merge-and-get", "k", sparse)).isEqualTo(new long[] {0, 7, 0});
        map.call("merge", "k", new long[] {5, 1, -5});
        assertThat(map.call("merge-and-get", "k", sparse, "min")).isEqualTo(new long[] {0, 7, -5});
        map.call("put", "d", new SparseDoubles(2, new int[] {0}, new double[] {1.5}));
        assertThat(map.call("merge-and-get", "d", new double[] {1, 1})).isEqualTo(new double[] {2.5, 1});
    }

    @Test
    void aRefusedMergeChangesNothing() {
        map.call("merge", "b", new long[] {1, Long.MAX_VALUE});
        map.call("put", "text", "x");
        map.call("merge", "small", new long[] {-1});
        map.assertRefused(Status.OVERFLOW, "key 'small'", "merge", "small", new long[] {Long.MIN_VALUE});
        map.assertRefused(Status.OVERFLOW, "element 1 of key 'b'", "merge", "b", new long[] {1, 1});
        map.assertRefused(Status.OVERFLOW, "key 'b'", "merge", "b", new SparseLongs(2, new int[] {1}, new long[] {1}));
        map.assertRefused(Status.OVERFLOW, "key 'b'", "merge-all", Map.of("a", 1, "b", new long[] {1, 1}));
        map.assertRefused(Status.BAD_ARGUMENT, "holds a vector of 2 longs", "merge", "b", new long[3]);
        map.assertRefused(Status.BAD_ARGUMENT, "a vector of 2 doubles", "merge", "b", new double[2]);
        map.assertRefused(Status.BAD_ARGUMENT, "holds text", "merge-all", Map.of("b", new long[] {1, 0}, "text", 1));
        map.assertRefused(Status.BAD_ARGUMENT, "sum, min or max", "merge", "c", 1, "mean");
    }

    @Test
    void compareAndSetComparesValuesNotEncodings() {
        map.call("put", "k", Map.of("a", new long[] {1}, "b", 2));
        ByteWriter call =
                new ByteWriter().raw(FakeHost.encode("k")).u8(Values.MAP).varint(2);
        call.text("b").u8(Values.LONG).u8(0x84).u8(0);
        call.text("a").u8(Values.LONGS).varint(1).u8(8).i64(1);
        assertThat(map.sendEncoded("compare-and-set", call.u8(Values.TRUE).toArray())
                        .value())
                .isEqualTo(true);
    }

    @Test
    void readersShareALargeResultUntilItChanges() {
        long[] counts = IntStream.range(0, 2048).asLongStream().toArray();
        map.call("merge", "k", counts);
        byte[] first = map.send("get", "k").result;
        assertThat(map.send("get", "k").result).isSameAs(first);
        assertThat(map.send("all").result).isSameAs(map.send("all").result);
        map.call("merge", "k", new SparseLongs(2048, new int[] {0}, new long[] {1}));
        assertThat((long[]) map.call("get", "k")).startsWith(1);
        assertThat((long[]) ((Map<?, ?>) map.call("all")).get("k")).startsWith(1);
        assertThat(first).isEqualTo(FakeHost.packedResult(counts));
    }

    @Test
    void theLargestValueCanBeReadEveryWay() {
        String key = "k".repeat(Limits.MAX_NAME_BYTES);
        map.call("put", key, new byte[Canonical.MAX_VALUE_BYTES - 6]);
        assertThat(map.send("all").status()).isEqualTo(Status.OK);
        map.call("put", "z", new byte[1 << 20]);
        assertThat(map.send("all").status()).isEqualTo(Status.TOO_LARGE);
        FakeHost.Reply page = map.send("page", null, 10);
        assertThat(page.result.length).isLessThanOrEqualTo(Limits.MAX_PAYLOAD_BYTES);
        assertThat(((List<?>) page.value()).get(1)).isEqualTo(key);
        assertThat(map.send("put", "k", new byte[Canonical.MAX_VALUE_BYTES]).status())
                .isEqualTo(Status.TOO_LARGE);
        assertThat(map.send("get", key + "k").status()).isEqualTo(Status.TOO_LARGE);
    }

    @Test
    void theDeepestValueCanBeReadInAPage() {
        Object nested = 1L;
        for (int depth = 0; depth < Canonical.MAX_NESTING; depth++) {
            nested = List.of(nested);
        }
        map.call("put", "k", nested);
        assertThat(map.call("page", null, 1)).isEqualTo(Arrays.asList(Map.of("k", nested), null));
        map.assertRefused(Status.TOO_LARGE, "nested", "put", "k", List.of(nested));
    }

    @Test
    void aMergeAllTakesVectorsOf256MibCountedAsDense() {
        var vector = new SparseLongs(Limits.MAX_VECTOR_LENGTH, new int[] {7}, new long[] {1});
        map.call("merge-all", Map.of("a", vector, "b", vector, "c", vector, "d", vector));
        assertThat(map.call("size")).isEqualTo(4L);
    }

    @Test
    void aSmallCallCannotUnpackToGigabytes() {
        Map<String, Object> huge = new TreeMap<>();
        for (int i = 0; i < 100; i++) {
            huge.put("k" + i, new SparseLongs(Limits.MAX_VECTOR_LENGTH, new int[0], new long[0]));
        }
        map.assertRefused(Status.TOO_LARGE, "2 GiB", "merge-all", huge);
        map.rules = LogRules.VERSION_4;
        map.assertRefused(Status.TOO_LARGE, "256 MiB", "merge-all", huge);
    }

    @Test
    void aFullMapRefusesGrowthButNotRemoval() {
        byte[] shared = Values.result(new byte[(1 << 20) - 16]);
        for (int i = 0; i < 2048; i++) {
            byte[] key = Integer.toString(i).getBytes(StandardCharsets.UTF_8);
            ((LiveMap) map.object).replace(new Key(key, 0, key.length), null, shared);
        }
        assertThat(map.send("merge", "k", new long[8192]).status()).isEqualTo(Status.TOO_LARGE);
        assertThat(map.send("set", "k", new byte[1 << 16]).status()).isEqualTo(Status.TOO_LARGE);
        map.call("remove", "0");
        assertThat(map.call("set", "k", new byte[1 << 16])).isEqualTo(true);
    }

    @Test
    void pagesShowEachLastingKeyOnceWhileOthersComeAndGo() {
        List<String> lasting =
                IntStream.range(0, 3000).mapToObj(i -> i + "!").sorted().toList();
        lasting.forEach(key -> map.call("set", key, 1));
        Random random = new Random(2);
        List<Object> seen = new ArrayList<>();
        Object after = null;
        do {
            List<?> page = (List<?>) map.call("page", after, 37);
            seen.addAll(((Map<?, ?>) page.get(0)).keySet());
            after = page.get(1);
            for (int i = 0; i < 100; i++) {
                map.call("set", "" + random.nextInt(3000), 1);
                map.call("remove", "" + random.nextInt(3000));
            }
        } while (after != null);
        assertThat(seen.stream().filter(key -> key.toString().endsWith("!")).toList())
                .isEqualTo(lasting);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_4", "CURRENT"})
    void aSnapshotIsTheStateAtItsStartWhateverFollows(LogRules rules) {
        map.rules = rules;
        Random random = new Random(3);
        Map<String, long[]> model = new TreeMap<>();
        for (int removalPercent : new int[] {0, 0, 50, 100, 100, 20}) {
            FakeHost fresh = new FakeHost(LiveMap.TYPE);
            model.forEach((key, value) -> fresh.call("set", key, value));
            // An old sum of longs is saved as if it had been set.
            List<byte[]> expected = rules == LogRules.CURRENT ? map.parts() : fresh.parts();
            List<byte[]> parts = FakeHost.partsOf(map.object.save(), () -> {
                for (int i = 0; i < 4000; i++) {
                    change(model, random, random.nextInt(100) < removalPercent);
                }
            });
            assertThat(parts).containsExactlyElementsOf(expected);
            FakeHost restored = new FakeHost(LiveMap.TYPE);
            parts.forEach(part -> restored.object.restore(new ByteReader(part)));
            assertThat(Values.result(restored.call("all"))).isEqualTo(Values.result(fresh.call("all")));
            assertThat(Values.result(map.call("all"))).isEqualTo(Values.result(model));
        }
        model.keySet().forEach(key -> map.call("remove", key));
        assertThat(map.object.bytes()).isEqualTo(LiveMap.TYPE.create().bytes());
    }

    private void change(Map<String, long[]> model, Random random, boolean remove) {
        int number = random.nextInt(5000);
        String key = "key" + number;
        if (remove) {
            assertThat(map.call("remove", key)).isEqualTo(model.remove(key));
            return;
        }
        long[] added = random.longs(number % 100, 0, 200).toArray();
        long[] sum = model.computeIfAbsent(key, absent -> new long[added.length]);
        Arrays.setAll(sum, i -> sum[i] + added[i]);
        map.call("merge", key, added);
        assertThat(map.call("get", key)).isEqualTo(sum);
    }
}
