package io.muster.objects.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.MergeModel;
import io.muster.objects.map.LiveMap;
import io.muster.objects.values.FakeHost;
import io.muster.objects.vectors.Pages;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.ElementType;
import io.muster.protocol.NdArray;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
public class CombinerTest {
    private static final Combiner COMBINER = LiveMap.TYPE.combiner();
    private static final int TRIALS = Integer.getInteger("trials", 150);
    private static final int[][] SHAPES = {null, {}, {0}, {1}, {5}, {63}, {64}, {3, 0}, {7, 11}, {200}, {1030}};

    private final Random random = new Random(Long.getLong("seed", 5));
    private final FakeHost map = new FakeHost(LiveMap.TYPE);

    /** One map gets the calls one by one, one in random groups, and a third the same groups between restores. */
    @ParameterizedTest
    @EnumSource(names = {"BOOL", "INT32", "INT64", "FLOAT32", "FLOAT64"})
    void anyOrderAndGroupingGivesTheExactResultRoundedOnce(ElementType type) {
        for (int trial = 0; trial < TRIALS; trial++) {
            int[] drawn = SHAPES[random.nextInt(SHAPES.length)];
            int[] shape = drawn == null && type.width() < Long.BYTES ? new int[] {2} : drawn;
            DoubleSupplier numbers = numbers(type);
            FakeHost oneByOne = new FakeHost(LiveMap.TYPE);
            FakeHost grouped = new FakeHost(LiveMap.TYPE);
            FakeHost restored = new FakeHost(LiveMap.TYPE);
            MergeModel model = null;
            if (random.nextBoolean()) {
                Object first = operand(type, shape, numbers);
                Stream.of(oneByOne, grouped, restored).forEach(host -> host.call("put", "k", first));
                model = new MergeModel(type, shape, first);
            }
            for (int phase = 0; phase < 5; phase++) {
                String op = type != ElementType.BOOL && random.nextInt(4) > 0
                        ? "sum"
                        : random.nextBoolean() ? "min" : "max";
                List<Partial> partials = new ArrayList<>();
                for (int left = 1 + random.nextInt(6); left > 0; left--) {
                    Object operand = operand(type, shape, numbers);
                    oneByOne.call("merge", "k", operand, op);
                    partials.add(partial("merge", "k", operand, op));
                    if (model == null) {
                        model = new MergeModel(type, shape, operand);
                    } else {
                        model.merge(op, operand);
                    }
                }
                for (Partial group : group(partials)) {
                    byte[] written = write(group);
                    restored.reload();
                    assertThat(grouped.sendEncoded(Combiner.METHOD, written).value())
                            .isNull();
                    restored.sendEncoded(Combiner.METHOD, written);
                }
                byte[] expected = FakeHost.packedResult(model.value());
                assertThat(oneByOne.send("get", "k").result)
                        .as("trial %d", trial)
                        .isEqualTo(expected);
                assertThat(grouped.send("get", "k").result)
                        .as("trial %d", trial)
                        .isEqualTo(expected);
                assertThat(restored.parts()).containsExactlyElementsOf(grouped.parts());
                assertThat(restored.reserved).isEqualTo(grouped.reserved);
            }
        }
    }

    /** Blocks of all lengths and densities pass through every form: none, kept terms, and folded. */
    @ParameterizedTest
    @EnumSource(ElementType.class)
    void packedArraysAreMergedExactlyWithinTheirRoomAndAlikeAfterARestore(ElementType type) {
        Pages pages = new Pages(1 << 20);
        for (int trial = 0; trial < TRIALS / 3; trial++) {
            int blockLength = 2 << random.nextInt(11);
            int[] shape = {1 + random.nextInt(3), 1 + random.nextInt(blockLength)};
            DoubleSupplier numbers = type.hasSum() ? numbers(type) : () -> random.nextLong(type.min(), type.max() + 1);
            FakeHost grouped = new FakeHost(LiveMap.TYPE);
            FakeHost restored = new FakeHost(LiveMap.TYPE);
            MergeModel model = null;
            if (random.nextInt(4) == 0) {
                Object first = packed(type, shape, blockLength, numbers);
                Stream.of(grouped, restored).forEach(host -> host.call("put", "k", first));
                model = new MergeModel(type, shape, first);
            }
            for (int phase = 0; phase < 5; phase++) {
                String op = type.hasSum() && random.nextInt(4) > 0 ? "sum" : random.nextBoolean() ? "min" : "max";
                List<Partial> partials = new ArrayList<>();
                for (int left = 1 + random.nextInt(6); left > 0; left--) {
                    Object operand = packed(type, shape, blockLength, numbers);
                    partials.add(partial("merge", "k", operand, op));
                    partials.get(random.nextInt(partials.size())).retain(pages);
                    if (model == null) {
                        model = new MergeModel(type, shape, operand);
                    } else {
                        model.merge(op, operand);
                    }
                }
                List<byte[]> before = grouped.parts();
                LiveObject.Saved snapshot = grouped.object.save();
                for (Partial group : group(partials)) {
                    byte[] written = write(group);
                    assertThat((long) written.length).isLessThanOrEqualTo(group.mostEncodedBytes());
                    group.release();
                    restored.reload();
                    for (FakeHost host : List.of(grouped, restored)) {
                        long slack = host.reserved - host.object.bytes();
                        assertThat(host.sendEncoded(Combiner.METHOD, written).value())
                                .isNull();
                        // A call's place in the log has paid for so much.
                        assertThat(host.reserved - host.object.bytes())
                                .as("trial %d", trial)
                                .isGreaterThanOrEqualTo(slack - (type.isFloating() ? 128 + 2L * written.length : 0));
                    }
                }
                assertThat(FakeHost.partsOf(snapshot, () -> {})).containsExactlyElementsOf(before);
                assertThat(grouped.send("get", "k").result)
                        .as("trial %d", trial)
                        .isEqualTo(FakeHost.packedResult(
                                NdArray.from(model.value()).inBlocksOf(blockLength)));
                assertThat(restored.parts()).containsExactlyElementsOf(grouped.parts());
                assertThat(restored.reserved).isEqualTo(grouped.reserved);
            }
            grouped.call("remove", "k");
            assertThat(grouped.object.bytes()).isEqualTo(LiveMap.TYPE.create().bytes());
        }
    }

    private NdArray packed(ElementType type, int[] shape, int blockLength, DoubleSupplier numbers) {
        Number[] elements = new Number[shape[0] * shape[1]];
        for (int i = 0, oneIn = 1; i < elements.length; i++) {
            oneIn = i % blockLength == 0 ? 1 << random.nextInt(12) : oneIn;
            elements[i] = numberOf(type, random.nextInt(oneIn) == 0 ? numbers : () -> 0);
        }
        return NdArray.from(MergeModel.valueOf(type, shape, elements)).inBlocksOf(blockLength);
    }

    /** Short values take a way of their own, unless one of them is near overflow. */
    @ParameterizedTest
    @EnumSource(names = {"INT32", "INT64", "FLOAT32", "FLOAT64"})
    void manyKeysAreMergedExactlyAloneAndInGroups(ElementType type) {
        for (int trial = 0; trial < TRIALS; trial++) {
            DoubleSupplier numbers = numbers(type);
            FakeHost alone = new FakeHost(LiveMap.TYPE);
            FakeHost grouped = new FakeHost(LiveMap.TYPE);
            FakeHost restored = new FakeHost(LiveMap.TYPE);
            Map<String, MergeModel> models = new HashMap<>();
            for (int phase = 0; phase < 4; phase++) {
                String op = random.nextInt(4) > 0 ? "sum" : random.nextBoolean() ? "min" : "max";
                List<byte[]> before = alone.parts();
                LiveObject.Saved snapshot = alone.object.save();
                List<Map<String, Object>> calls = Stream.generate(() -> shortValues(type, numbers))
                        .limit(1 + random.nextInt(4))
                        .toList();
                Partial total = null;
                boolean together = true;
                for (Map<String, Object> values : calls) {
                    alone.call("merge-all", values, op);
                    values.forEach((key, value) -> {
                        if (models.putIfAbsent(key, new MergeModel(type, shapeOf(type, key), value)) != null) {
                            models.get(key).merge(op, value);
                        }
                    });
                    byte[] sent = write(partial("merge-all", values, op));
                    Partial next = COMBINER.read(sent, 0, sent.length);
                    together &= total == null || total.absorb(next);
                    total = total == null ? next : total;
                }
                assertThat(FakeHost.partsOf(snapshot, () -> {})).containsExactlyElementsOf(before);
                restored.reload();
                for (FakeHost host : List.of(grouped, restored)) {
                    if (together) {
                        host.sendEncoded(Combiner.METHOD, write(total)).value();
                    } else {
                        calls.forEach(values -> host.call("merge-all", values, op));
                    }
                }
                Map<String, Object> expected = new TreeMap<>();
                models.forEach((key, model) -> expected.put(key, model.value()));
                assertThat(alone.send("all").result).isEqualTo(Values.result(expected));
                assertThat(grouped.send("all").result).isEqualTo(Values.result(expected));
                assertThat(restored.parts()).containsExactlyElementsOf(grouped.parts());
                assertThat(restored.reserved).isEqualTo(grouped.reserved);
            }
            models.keySet().forEach(key -> alone.call("remove", key));
            assertThat(alone.object.bytes()).isEqualTo(LiveMap.TYPE.create().bytes());
        }
    }

    private Map<String, Object> shortValues(ElementType type, DoubleSupplier numbers) {
        Map<String, Object> values = new HashMap<>();
        for (int left = random.nextInt(150); left > 0; left--) {
            String key = "feature-".repeat(random.nextInt(3) * 5) + random.nextInt(60);
            Number[] elements = new Number[shapeOf(type, key) == null ? 1 : shapeOf(type, key)[0]];
            Arrays.setAll(elements, i -> numberOf(type, numbers));
            values.put(key, MergeModel.valueOf(type, shapeOf(type, key), elements));
        }
        return values;
    }

    private static int[] shapeOf(ElementType type, String key) {
        int length = Math.floorMod(key.hashCode(), 4);
        return length == 0 && type.width() == Long.BYTES ? null : new int[] {Math.max(1, length)};
    }

    private static Number numberOf(ElementType type, DoubleSupplier numbers) {
        double number = numbers.getAsDouble();
        return type.isFloating() ? (Number) number : (Number) (long) number;
    }

    @Test
    void manyKeysThatCouldOverflowInSomeOrderAreNotCombined() {
        Partial cancelling = partial("merge-all", Map.of("a", 1, "k", 1L << 62));
        assertThat(cancelling.absorb(partial("merge-all", Map.of("k", -1L << 61))))
                .isTrue();
        assertThat(cancelling.absorb(partial("merge-all", Map.of("k", -1L << 61))))
                .isFalse();
        map.call("put", "k", 1L << 62);
        assertRefused(Status.OVERFLOW, cancelling);
        map.isStaged = true;
        map.sendEncoded(Combiner.METHOD, write(cancelling)).value();
        assertThat(map.call("all")).isEqualTo(Map.of("a", 1L, "k", 3L << 61));

        Partial ints = partial("merge-all", Map.of("i", new int[] {1 << 30}));
        assertThat(ints.absorb(partial("merge-all", Map.of("i", new int[] {1 << 30}))))
                .isFalse();
    }

    @Test
    void callsOfMergeAllGoTogetherWhateverTheirKeys() {
        Partial all = partial("merge-all", Map.of("b", new long[] {1, -2}, "d", 0.1));
        assertThat(all.absorb(partial("merge-all", Map.of("a", 7, "b", new long[] {10, 20}))))
                .isTrue();
        assertThat(all.absorb(partial("merge-all", Map.of("a", 1, "d", 1)))).isFalse();
        assertThat(all.absorb(partial("merge-all", Map.of("a", 1), "max"))).isFalse();
        assertThat(all.absorb(partial("merge-all", Map.of("e", 1, "d", 0.2)))).isTrue();
        assertThat(all.members()).isEqualTo(3);

        map.call("put", "e", "text");
        assertRefused(Status.BAD_ARGUMENT, all);
        map.call("remove", "e");
        map.sendEncoded(Combiner.METHOD, write(all));
        assertThat(map.send("all").result)
                .isEqualTo(Values.result(Map.of("a", 7, "b", new long[] {11, 18}, "d", 0.1 + 0.2, "e", 1)));
    }

    @Test
    void sumsThatCouldOverflowInSomeOrderAreNotCombined() {
        long large = 1L << 60;
        Partial cancelling = partial("merge", "k", new long[] {large});
        assertThat(cancelling.absorb(partial("merge", "k", new long[] {-large})))
                .isTrue();
        assertThat(cancelling.absorb(partial("merge", "k", new long[] {Long.MIN_VALUE})))
                .isFalse();
        map.call("put", "k", new long[] {Long.MAX_VALUE - 5});
        assertRefused(Status.OVERFLOW, cancelling);

        Partial ints = partial("merge", "i", new int[] {1 << 28});
        assertThat(ints.absorb(partial("merge", "i", new int[] {1 << 28}))).isTrue();
        map.call("put", "i", new int[] {Integer.MAX_VALUE - 5});
        assertRefused(Status.OVERFLOW, ints);
        map.assertRefused(Status.OVERFLOW, "does not fit 32 bits", "merge", "i", new int[] {6});
        assertThat(map.call("merge-and-get", "i", new int[] {5})).isEqualTo(new int[] {Integer.MAX_VALUE});
    }

    /** Neither fits by itself, so no order of the two calls would succeed, though their total is zero. */
    @ParameterizedTest
    @ValueSource(ints = {2, 100, 200_000})
    void intsThatOverflowInEveryOrderAreRefusedThoughTheyCancel(int length) {
        int[] ends = {0, length - 1};
        int most = Integer.MAX_VALUE;
        for (String method : List.of("put", "merge")) {
            map.call(method, method, SparseArray.of(ends, new int[] {5, 5}, length));
            Partial total = partial("merge", method, SparseArray.of(ends, new int[] {most, -most}, length));
            total.absorb(partial("merge", method, SparseArray.of(ends, new int[] {-most, most}, length)));
            assertRefused(Status.OVERFLOW, total);
        }
    }

    @Test
    void aBoundThatHasGrownStaleDoesNotRefuse() {
        long[] large = new long[100];
        for (int i = 0; i < 20; i++) {
            large[0] = i % 2 == 0 ? 1L << 59 : -(1L << 59);
            Partial pair = partial("merge", "k", large);
            assertThat(pair.absorb(partial("merge", "k", large))).isTrue();
            assertThat(map.sendEncoded(Combiner.METHOD, write(pair)).status()).isEqualTo(Status.OK);
        }
    }

    @Test
    void onlyGoodMergesForOneKeyAndKindAreCombined() {
        assertThat(partial("get", "k")).isNull();
        assertThat(partial("merge-and-get", "k", 1)).isNull();
        assertThat(partial("merge", "k", "text")).isNull();
        assertThat(partial("merge", "k", 1, "mean")).isNull();
        assertThat(partial("merge", "k", new boolean[1])).isNull();
        Partial first = partial("merge", "k", 1);
        assertThat(partial("merge", "k", 2, "sum").target()).isEqualTo(first.target());
        for (Partial other :
                List.of(partial("merge", "j", 1), partial("merge", "k", 1.0), partial("merge", "k", 1, "min"))) {
            assertThat(other.target()).isNotEqualTo(first.target());
            assertThat(first.absorb(other)).isFalse();
        }
    }

    @Test
    void aPartialResultIsSmall() {
        int length = 4096;
        Partial sum = partial("merge", "k", gaussians(length));
        assertThat(write(sum).length).isLessThan(8 * length + 16);
        for (int i = 0; i < 15; i++) {
            sum.absorb(partial("merge", "k", gaussians(length)));
        }
        assertThat(write(sum).length).isBetween(12 * length, 12 * length + 200);

        Partial sparse = partial("merge", "k", new SparseDoubles(1 << 20, new int[] {5}, new double[] {1}));
        sparse.absorb(partial("merge", "k", new SparseDoubles(1 << 20, new int[] {1 << 19}, new double[] {1})));
        assertThat(sparse.bytes()).isLessThan(1500);
        assertThat(write(sparse)).hasSizeLessThan(100);
    }

    private double[] gaussians(int length) {
        return IntStream.range(0, length)
                .mapToDouble(i -> random.nextGaussian())
                .toArray();
    }

    private void assertRefused(Status status, Partial partial) {
        List<byte[]> before = map.parts();
        assertThat(map.sendEncoded(Combiner.METHOD, write(partial)).status()).isEqualTo(status);
        assertThat(map.parts()).containsExactlyElementsOf(before);
    }

    /** Joins partial results at random, of which some have crossed a link. */
    private List<Partial> group(List<Partial> partials) {
        for (int left = random.nextInt(partials.size()); left > 0; left--) {
            Collections.shuffle(partials, random);
            Partial last = partials.remove(partials.size() - 1);
            byte[] sent = write(last);
            assertThat(partials.get(0).absorb(random.nextBoolean() ? last : COMBINER.read(sent, 0, sent.length)))
                    .isTrue();
            partials.get(0).retain(Pages.FRESH);
            Arrays.fill(sent, (byte) -1);
        }
        return partials;
    }

    private DoubleSupplier numbers(ElementType type) {
        if (!type.isFloating()) {
            int bits = type == ElementType.INT64 ? random.nextInt(50) : random.nextInt(24);
            return type == ElementType.BOOL
                    ? () -> random.nextInt(2)
                    : () -> (long) Math.scalb(random.nextGaussian(), bits);
        }
        boolean isFloat = type == ElementType.FLOAT32;
        double most = isFloat ? Float.MAX_VALUE : Double.MAX_VALUE;
        double least = isFloat ? Float.MIN_VALUE : Double.MIN_VALUE;
        double halfUlp = isFloat ? 0x1p-24 : 0x1p-53;
        return switch (random.nextInt(7)) {
            case 0 -> random::nextGaussian;
            case 1 ->
                () -> isFloat ? Float.intBitsToFloat(random.nextInt()) : Double.longBitsToDouble(random.nextLong());
            case 2 -> signed(1, halfUlp, 2 * halfUlp, halfUlp * halfUlp / 64, least, 0x1p100);
            case 3 -> signed(most, most / 2, most * halfUlp / 2, most / 16, least, 1);
            case 4 -> () -> random.nextInt(20) == 0 ? random.nextInt(3) - 1 : -0.0;
            case 5 -> () -> least * random.nextInt(-5, 6) * (1 << random.nextInt(30));
            default -> () -> random.nextInt(20) > 0 ? random.nextGaussian() : random.nextInt(-3, 4) / 0.0;
        };
    }

    private DoubleSupplier signed(double... choices) {
        return () -> choices[random.nextInt(choices.length)] * (random.nextBoolean() ? 1 : -1);
    }

    private Object operand(ElementType type, int[] shape, DoubleSupplier numbers) {
        int length = shape == null ? 1 : Arrays.stream(shape).reduce(1, (a, b) -> a * b);
        if (shape != null && shape.length == 1 && type.width() == Long.BYTES && random.nextBoolean()) {
            int oneIn = 1 << random.nextInt(12);
            int[] indices = IntStream.range(0, length)
                    .filter(i -> random.nextInt(oneIn) == 0)
                    .toArray();
            double[] values = Arrays.stream(indices)
                    .mapToDouble(i -> numbers.getAsDouble())
                    .toArray();
            return type.isFloating()
                    ? new SparseDoubles(length, indices, values)
                    : new SparseLongs(
                            length,
                            indices,
                            Arrays.stream(values)
                                    .mapToLong(value -> (long) value)
                                    .toArray());
        }
        Number[] elements = new Number[length];
        Arrays.setAll(elements, i -> numberOf(type, numbers));
        return MergeModel.valueOf(type, shape, elements);
    }

    public static Partial partial(String method, Object... arguments) {
        ByteWriter call = new ByteWriter().u8(0).varint(0).varint(0);
        Operation.begin(call, "map", "m", method).raw(FakeHost.encode(arguments));
        return COMBINER.of(new CallView().wrap(call.array(), 0, call.size()));
    }

    public static byte[] write(Partial partial) {
        ByteWriter out = new ByteWriter();
        partial.writeTo(out);
        return out.toArray();
    }
}
