package io.muster.simulation.model;

import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import java.lang.reflect.Array;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A typed array that is merged into, in integer arithmetic that rounds only when it is read. */
record ExactArray(Layout layout, List<Element> elements) {
    /**
     * One element's sum.
     *
     * @param units of the finite terms, counted in the smallest double
     * @param special the ordinary sum of the other terms; if there are none, -0.0 while every term is
     */
    record Element(BigInteger units, double special) {
        static Element of(double value) {
            if (!Double.isFinite(value) || value == 0) {
                return new Element(BigInteger.ZERO, value);
            }
            int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT);
            long significand = (long) Math.scalb(value, 52 - exponent);
            return new Element(BigInteger.valueOf(significand).shiftLeft(exponent - Double.MIN_EXPONENT), 0);
        }

        Element plus(Element other) {
            return new Element(units.add(other.units), special + other.special);
        }

        double rounded(ElementType type) {
            if (!Double.isFinite(special) || units.signum() == 0) {
                return special;
            }
            // Java rounds a BigInteger correctly. Its leading bits, and whether any others are set, decide that.
            BigInteger magnitude = units.abs();
            int dropped = Math.max(0, magnitude.bitLength() - 100);
            BigInteger leading = magnitude.shiftRight(dropped);
            leading = magnitude.getLowestSetBit() < dropped ? leading.setBit(0) : leading;
            double nearest = type == ElementType.FLOAT32 ? leading.floatValue() : leading.doubleValue();
            double scaled = units.signum() * Math.scalb(nearest, dropped - 1074);
            return type == ElementType.FLOAT32 ? (float) scaled : scaled;
        }
    }

    static ExactArray of(Object value) {
        if (value instanceof ExactArray exact) {
            return exact;
        } else if (value instanceof SparseDoubles(int length, int[] indices, double[] given)) {
            double[] dense = new double[length];
            IntStream.range(0, indices.length).forEach(i -> dense[indices[i]] = given[i]);
            return of(dense);
        }
        NdArray array = NdArray.from(value);
        List<Element> elements = IntStream.range(0, array.layout().length())
                .mapToObj(i -> Element.of(numberAt(array, i)))
                .toList();
        return new ExactArray(array.layout(), elements);
    }

    private static double numberAt(NdArray array, int i) {
        return switch (array.type()) {
            case BOOL -> Array.getBoolean(array.elements(), i) ? 1 : 0;
            case UINT8 -> Array.getInt(array.elements(), i) & 0xFF;
            case UINT16 -> Array.getInt(array.elements(), i) & 0xFFFF;
            default -> Array.getDouble(array.elements(), i);
        };
    }

    ExactArray merge(ExactArray other, String op) {
        ElementType type = layout.type();
        if (!layout.equals(other.layout)) {
            throw new Vector.OtherLength();
        }
        List<Element> merged = new ArrayList<>(elements.size());
        for (int i = 0; i < elements.size(); i++) {
            Element own = elements.get(i);
            Element offered = other.elements.get(i);
            merged.add(
                    switch (op) {
                        case "min" -> Element.of(Math.min(own.rounded(type), offered.rounded(type)));
                        case "max" -> Element.of(Math.max(own.rounded(type), offered.rounded(type)));
                        default -> own.plus(offered);
                    });
            if (type == ElementType.INT32) {
                var _ = Math.toIntExact((long) merged.getLast().rounded(type));
            }
        }
        return new ExactArray(layout, Collections.unmodifiableList(merged));
    }

    /** What a caller sees. */
    NdArray rounded() {
        ElementType type = layout.type();
        Object flat = type.newArray(elements.size());
        for (int i = 0; i < elements.size(); i++) {
            double value = elements.get(i).rounded(type);
            switch (flat) {
                case boolean[] truths -> truths[i] = value != 0;
                case byte[] bytes -> bytes[i] = (byte) value;
                case short[] shorts -> shorts[i] = (short) value;
                case int[] ints -> ints[i] = (int) value;
                case long[] longs -> longs[i] = (long) value;
                case float[] floats -> floats[i] = (float) value;
                default -> Array.setDouble(flat, i, value);
            }
        }
        return NdArray.withLayout(layout, flat);
    }
}
