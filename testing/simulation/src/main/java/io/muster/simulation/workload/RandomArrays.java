package io.muster.simulation.workload;

import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Values;
import io.muster.simulation.kernel.Dice;
import java.util.List;
import java.util.stream.IntStream;

/** Draws arrays of one type and shape, whose floating sums would show any rounding on the way. */
final class RandomArrays {
    private static final List<Double> AWKWARD =
            List.of(-0.0, Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE, Double.POSITIVE_INFINITY, Double.NaN);

    private final Dice dice;
    private final ElementType type;
    private final Layout layout;
    private final int length;
    private final int widestExponent;
    private final double negativeZeroShare;
    private final boolean hasZeros;

    /** @param length an even number of elements */
    RandomArrays(Dice dice, int length) {
        this.dice = dice;
        this.length = length;
        type = dice.chance(0.4) ? ElementType.FLOAT64 : dice.pick(List.of(ElementType.values()));
        int[] shape = type == ElementType.INT64 || dice.chance(0.3) ? new int[] {2, length / 2} : new int[] {length};
        Layout usual = Layout.of(type, shape);
        layout = dice.chance(0.5) ? usual.inBlocksOf(dice.oneOf(4, 32, 64)) : usual;
        hasZeros = dice.chance(0.6);
        widestExponent = dice.oneOf(1, 40, 120);
        negativeZeroShare = dice.chance(0.3) ? 0.9 : 0;
    }

    /** One of the ways that these arrays can be merged. */
    String op() {
        return type.hasSum() && dice.chance(0.8) ? "sum" : dice.pick(List.of("min", "max"));
    }

    /** As {@link #dense}, or sometimes a sparse vector. */
    Object operand() {
        if (layout.tag() != Values.DOUBLES || dice.chance(0.7)) {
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
        double share = 1;
        for (int i = 0; i < length; i++) {
            if (hasZeros && i % layout.blockLength() == 0) {
                share = dice.oneOf(0, 3, 30, 100) / 100.0; // One for each form of a block.
            }
            if (!dice.chance(share)) {
                continue;
            }
            switch (flat) {
                case boolean[] truths -> truths[i] = dice.chance(0.3);
                case byte[] bytes -> bytes[i] = (byte) dice.nextLong(-largest, largest);
                case short[] shorts -> shorts[i] = (short) dice.nextLong(-largest, largest);
                case int[] ints -> ints[i] = (int) dice.nextLong(-largest, largest);
                case long[] longs -> longs[i] = dice.nextLong(-largest, largest);
                case float[] floats -> floats[i] = (float) floating();
                default -> ((double[]) flat)[i] = floating();
            }
        }
        return NdArray.withLayout(layout, flat);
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
