package io.muster.simulation.model;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/** A vector of longs that compares by its elements. */
public record Vector(long[] elements) {
    /** Two vectors cannot be combined. */
    static final class OtherLength extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    public static Vector of(long... elements) {
        return new Vector(elements);
    }

    public Vector combine(Vector other, LongBinaryOperator operator) {
        if (elements.length != other.elements.length) {
            throw new OtherLength();
        }
        long[] combined = new long[elements.length];
        Arrays.setAll(combined, i -> operator.applyAsLong(elements[i], other.elements[i]));
        return new Vector(combined);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Vector vector && Arrays.equals(elements, vector.elements);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(elements);
    }

    @Override
    public String toString() {
        return elements.length <= 8
                ? Arrays.toString(elements)
                : "[" + elements.length + " longs #" + Integer.toHexString(hashCode()) + "]";
    }
}
