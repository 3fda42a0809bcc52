package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.simple.LiveValue;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ElementType;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What fitted a node must fit it after a restart or a restore. {@link FakeHost#reload} checks that nothing weighs more. */
@Tag("slow")
class LoadedWeightTest {
    private static final List<ElementType> TYPES = List.of(ElementType.values());
    private static final int[] LENGTHS = {1, 2, 3, 8, 63, 64, 65, 1030, 9000, 70_000};

    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void noValueOfAMapWeighsMoreOnceLoaded(LogRules rules) {
        for (int trial = 0; trial < 300; trial++) {
            FakeHost map = new FakeHost(LiveMap.TYPE);
            map.rules = rules;
            Supplier<Object> values = valuesOfOneShape();
            for (int step = 0; step < 4; step++) {
                switch (random.nextInt(5)) {
                    case 0 -> map.send("put", "k", values.get());
                    case 1, 2 -> map.send("merge", "k", values.get(), operation());
                    default -> map.send("merge-all", Map.of("k", values.get()), operation());
                }
                reloadSometimes(map);
            }
            map.reload();
        }
    }

    @Test
    void norOfAnAllreduce() {
        for (int trial = 0; trial < 400; trial++) {
            FakeHost allreduce = new FakeHost(LiveAllreduce.TYPE);
            Supplier<Object> values = valuesOfOneShape();
            String operation = operation();
            for (int party = 0; party < 3; party++) {
                allreduce.send("contribute", 3, party, 0, operation, values.get());
                allreduce.send("allgather", 3, party, 1, values.get());
                reloadSometimes(allreduce);
            }
            allreduce.reload();
        }
    }

    @Test
    void norOfAValueOrAQueue() {
        for (int trial = 0; trial < 200; trial++) {
            Object given = valuesOfOneShape().get();
            FakeHost value = new FakeHost(LiveValue.TYPE);
            FakeHost queue = new FakeHost(LiveQueue.TYPE);
            value.call("set", given);
            queue.call("put", given);
            value.reload();
            queue.reload();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_5", "CURRENT"})
    void aLoadedCountReadsAndMergesAsBefore(LogRules rules) {
        for (long count : new long[] {0, -1, 300, 1L << 41, Long.MIN_VALUE, Long.MAX_VALUE - 1}) {
            FakeHost map = new FakeHost(LiveMap.TYPE);
            map.rules = rules;
            map.call("merge", "k", count);
            long dataBytes = map.object.dataBytes();

            map.reload();

            assertThat(map.object.dataBytes()).isEqualTo(dataBytes);
            assertThat(map.call("get", "k")).isEqualTo(count);
            assertThat(map.call("merge-and-get", "k", 1)).isEqualTo(count + 1);
        }
    }

    private void reloadSometimes(FakeHost host) {
        if (random.nextInt(3) == 0) {
            host.reload();
        }
    }

    private String operation() {
        return List.of("sum", "sum", "min", "max").get(random.nextInt(4));
    }

    private Supplier<Object> valuesOfOneShape() {
        int length = LENGTHS[random.nextInt(LENGTHS.length)];
        ElementType type = TYPES.get(random.nextInt(TYPES.size()));
        return switch (random.nextInt(10)) {
            case 0 -> () -> integer(1 + random.nextInt(62));
            case 1 -> () -> floating(random.nextInt(100));
            case 2 -> () -> random.nextBoolean() ? "x".repeat(length) : new byte[20 * length];
            case 3 -> () -> new SparseLongs(length, new int[] {random.nextInt(length)}, new long[] {integer(60)});
            case 4 -> () -> new SparseDoubles(length, new int[] {random.nextInt(length)}, new double[] {floating(99)});
            case 5, 6 -> () -> array(ElementType.INT64, length);
            case 7 -> () -> array(ElementType.FLOAT64, length);
            default -> () -> array(type, length);
        };
    }

    private Object array(ElementType type, int length) {
        int bits = type == ElementType.BOOL ? 1 : 1 + random.nextInt(Byte.SIZE * type.width() - 3);
        int oneIn = 1 << (3 * random.nextInt(3));
        boolean isWhole = random.nextBoolean();
        Number[] elements = new Number[length];
        Arrays.setAll(elements, i -> {
            long integer = random.nextInt(oneIn) == 0 ? integer(bits) : 0;
            return !type.isFloating() ? (Number) integer : (Number) (isWhole ? integer : integer * floating(bits / 4));
        });
        return MergeModel.valueOf(type, new int[] {length}, elements);
    }

    private long integer(int bits) {
        return random.nextLong() >>> (Long.SIZE - bits);
    }

    private double floating(int spread) {
        return Math.scalb(random.nextGaussian(), random.nextInt(-spread, spread + 1));
    }
}
