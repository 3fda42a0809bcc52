package io.muster.objects;

import io.muster.protocol.ElementType;
import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.util.Arrays;

/** What merges must give, worked out an element at a time in decimal arithmetic. */
public final class MergeModel {
    private final ElementType type;
    private final int[] shape;
    private final BigDecimal[] finite;

    /** The ordinary sum of all that is not finite, and of the signs of zeros: -0.0 while every term is. */
    private final double[] special;

    /** @param shape null for a lone number */
    public MergeModel(ElementType type, int[] shape, Object first) {
        this.type = type;
        this.shape = shape;
        Number[] elements = elementsOf(first);
        finite = new BigDecimal[elements.length];
        special = new double[elements.length];
        for (int i = 0; i < elements.length; i++) {
            set(i, elements[i]);
        }
    }

    /** The value with these elements. */
    public static Object valueOf(ElementType type, int[] shape, Number[] elements) {
        if (shape == null) {
            return elements[0];
        }
        Object flat = type.newArray(elements.length);
        for (int i = 0; i < elements.length; i++) {
            switch (type) {
                case BOOL -> Array.set(flat, i, elements[i].intValue() != 0);
                case INT8, UINT8 -> Array.set(flat, i, elements[i].byteValue());
                case INT16, UINT16 -> Array.set(flat, i, elements[i].shortValue());
                case INT32 -> Array.set(flat, i, Math.toIntExact(elements[i].longValue()));
                case FLOAT32 -> Array.set(flat, i, elements[i].floatValue());
                default -> Array.set(flat, i, elements[i]);
            }
        }
        return isUnsigned(type) ? NdArray.unsigned(flat, shape) : NdArray.of(flat, shape);
    }

    public void merge(String op, Object value) {
        Number[] elements = elementsOf(value);
        for (int i = 0; i < elements.length; i++) {
            if (op.equals("sum")) {
                add(i, elements[i]);
            } else if (type.isFloating()) {
                double held = rounded(i).doubleValue();
                double offered = elements[i].doubleValue();
                set(i, op.equals("min") ? Math.min(held, offered) : Math.max(held, offered));
            } else {
                BigDecimal offered = BigDecimal.valueOf(elements[i].longValue());
                finite[i] = op.equals("min") ? finite[i].min(offered) : finite[i].max(offered);
            }
        }
    }

    public Object value() {
        Number[] elements = new Number[finite.length];
        Arrays.setAll(elements, this::rounded);
        return valueOf(type, shape, elements);
    }

    private void set(int i, Number element) {
        finite[i] = BigDecimal.ZERO;
        special[i] = -0.0;
        add(i, element);
    }

    private void add(int i, Number element) {
        double value = element.doubleValue();
        if (Double.isFinite(value)) {
            finite[i] = finite[i].add(type.isFloating() ? new BigDecimal(value) : new BigDecimal(element.longValue()));
        }
        special[i] += Double.isFinite(value) && value != 0 ? 0.0 : value;
    }

    private Number rounded(int i) {
        if (!type.isFloating()) {
            return finite[i].longValueExact();
        } else if (!Double.isFinite(special[i]) || finite[i].signum() == 0) {
            return Double.isNaN(special[i]) ? Double.NaN : special[i];
        }
        return type == ElementType.FLOAT32 ? finite[i].floatValue() : finite[i].doubleValue();
    }

    private static Number[] elementsOf(Object value) {
        if (value instanceof Number number) {
            return new Number[] {number};
        } else if (value instanceof SparseLongs sparse) {
            return scatter(sparse.length(), sparse.indices(), sparse.values());
        } else if (value instanceof SparseDoubles sparse) {
            return scatter(sparse.length(), sparse.indices(), sparse.values());
        }
        Object flat = NdArray.from(value).elements();
        Number[] elements = new Number[Array.getLength(flat)];
        Arrays.setAll(
                elements,
                i -> Array.get(flat, i) instanceof Boolean truth ? (truth ? 1 : 0) : (Number) Array.get(flat, i));
        ElementType type = NdArray.from(value).type();
        if (isUnsigned(type)) {
            Arrays.setAll(elements, i -> elements[i].longValue() & type.max());
        }
        return elements;
    }

    private static boolean isUnsigned(ElementType type) {
        return type == ElementType.UINT8 || type == ElementType.UINT16;
    }

    private static Number[] scatter(int length, int[] indices, Object values) {
        Number[] elements = new Number[length];
        Arrays.fill(elements, 0);
        for (int i = 0; i < indices.length; i++) {
            elements[indices[i]] = (Number) Array.get(values, i);
        }
        return elements;
    }
}
