package io.muster.simulation.workload;

import io.muster.protocol.ElementType;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.simulation.kernel.Dice;
import java.util.List;
import java.util.stream.IntStream;

/** Draws arrays of one type and shape, whose floating sums would show any rounding on the way. */
final class RandomArrays {
    private static final List<Double> AWKWARD =
            List.of(-0.0, Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE, Double.POSITIVE_INFINITY, Double.NaN);

    private final Dice dice;
    private final ElementType type;
    private final int[] shape;
    private final int length;
    private final int widestExponent;
    private final double negativeZeroShare;

    /** @param length an even number of elements */
    RandomArrays(Dice dice, int length) {
        this.dice = dice;
        this.length = length;
        type = dice.chance(0.4)
                ? ElementType.FLOAT64
                : dice.pick(List.of(ElementType.values()).subList(0, 5));
        shape = type == ElementType.INT64 || dice.chance(0.3) ? new int[] {2, length / 2} : new int[] {length};
        widestExponent = dice.oneOf(1, 40, 120);
        negativeZeroShare = dice.chance(0.3) ? 0.9 : 0;
    }

    /** One of the ways that these arrays can be merged. */
    String op() {
        return type != ElementType.BOOL && dice.chance(0.8) ? "sum" : dice.pick(List.of("min", "max"));
    }

    /** As {@link #dense}, or sometimes a sparse vector. */
    Object operand() {
        if (type != ElementType.FLOAT64 || shape.length > 1 || dice.chance(0.7)) {
            return dense();
        }
        double share = dice.nextDouble(0, 0.3);
        int[] indices =
                IntStream.range(0, length).filter(_ -> dice.chance(share)).toArray();
        return new SparseDoubles(
                length,
                indices,
                IntStream.of(indices).mapToDouble(_ -> floating()).toArray());
    }

    NdArray dense() {
        Object flat = type.newArray(length);
        int largest = dice.chance(0.1) ? Integer.MAX_VALUE : 1000;
        for (int i = 0; i < length; i++) {
            switch (flat) {
                case boolean[] truths -> truths[i] = dice.chance(0.3);
                case int[] ints -> ints[i] = (int) dice.nextLong(-largest, largest);
                case long[] longs -> longs[i] = dice.nextLong(-largest, largest);
                case float[] floats -> floats[i] = (float) floating();
                default -> ((double[]) flat)[i] = floating();
            }
        }
        return NdArray.of(flat, shape);
    }

    private double floating() {
        if (dice.chance(negativeZeroShare)) {
            return -0.0;
        }
        return dice.chance(0.01)
                ? dice.pick(AWKWARD)
                : Math.scalb(dice.nextDouble(-1, 1), dice.nextInt(-widestExponent, widestExponent));
    }
}
