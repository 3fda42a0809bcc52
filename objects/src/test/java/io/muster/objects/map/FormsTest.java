package io.muster.objects.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.MergeModel;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.CombinerTest;
import io.muster.objects.core.Partial;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ElementType;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a key holds must not depend on how its value came there, on how calls were combined, or on reloads. */
class FormsTest {
    private static final int[][] SHAPES = {{1}, {2}, {2}, {63}, {64}, {2, 3}, {1030}};

    private final Random random = new Random(Long.getLong("seed", 1));

    @ParameterizedTest
    @EnumSource
    void everyWayOfMergingGivesWhatThePlainModelDoes(ElementType type) {
        for (int trial = 0; trial < Integer.getInteger("trials", 200); trial++) {
            int[] shape = SHAPES[random.nextInt(SHAPES.length)];
            FakeHost map = new FakeHost(LiveMap.TYPE);
            MergeModel model = null;
            for (int step = 0; step < 10; step++) {
                if (random.nextInt(4) == 0) {
                    map.reload();
                }
                model = random.nextInt(6) == 0 ? put(map, type, shape) : merge(map, type, shape, model);
                assertThat(FakeHost.packedResult(map.call("get", "k")))
                        .as("trial %d, step %d", trial, step)
                        .isEqualTo(FakeHost.packedResult(model.value()));
            }
        }
    }

    private MergeModel put(FakeHost map, ElementType type, int[] shape) {
        Object value = operand(type, shape);
        map.call("put", "k", value);
        return new MergeModel(type, shape, value);
    }

    private MergeModel merge(FakeHost map, ElementType type, int[] shape, MergeModel before) {
        String op = List.of("min", "max", "sum").get(random.nextInt(type.hasSum() ? 3 : 2));
        String method = random.nextBoolean() ? "merge" : "merge-all";
        boolean combines = random.nextBoolean();
        map.isStaged = random.nextBoolean();
        MergeModel model = before;
        List<Partial> partials = new ArrayList<>();
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            Object operand = operand(type, shape);
            // A long neighbour keeps a short value off its quick way.
            Object[] arguments = method.equals("merge")
                    ? new Object[] {"k", operand, op}
                    : new Object[] {Map.of("k", operand, "neighbour", new double[100]), op};
            if (!combines) {
                map.call(method, arguments);
            } else if (partials.isEmpty() || !partials.get(0).absorb(CombinerTest.partial(method, arguments))) {
                partials.add(CombinerTest.partial(method, arguments));
            }
            if (model == null) {
                model = new MergeModel(type, shape, operand);
            } else {
                model.merge(op, operand);
            }
        }
        partials.forEach(total ->
                map.sendEncoded(Combiner.METHOD, CombinerTest.write(total)).value());
        return model;
    }

    /** A third are all zeros. The others have one sign, so that zeros often win. */
    private Object operand(ElementType type, int[] shape) {
        int length = Arrays.stream(shape).reduce(1, (a, b) -> a * b);
        boolean isSigned = type.isFloating() || type.min() < 0;
        int sign = random.nextInt(3) == 0 ? 0 : isSigned && random.nextBoolean() ? -1 : 1;
        if (sign == 0 && shape.length == 1 && type.width() == Long.BYTES && random.nextBoolean()) {
            return type.isFloating()
                    ? new SparseDoubles(length, new int[0], new double[0])
                    : new SparseLongs(length, new int[0], new long[0]);
        }
        Number[] elements = new Number[length];
        for (int i = 0; i < length; i++) {
            long element = (long) sign * random.nextInt(type == ElementType.BOOL ? 2 : 100);
            elements[i] = type.isFloating() ? (Number) (element / 10.0) : (Number) element;
        }
        return MergeModel.valueOf(type, shape, elements);
    }
}
