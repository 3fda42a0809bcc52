package io.muster.protocol;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An array of any shape: a flat {@code boolean[]}, {@code int[]}, {@code long[]}, {@code float[]} or {@code double[]}
 * in which the last index varies fastest, as in NumPy. The elements are not copied. An array of one dimension is the
 * same value as its flat array, and is read back as that.
 */
public final class NdArray {
    private final Layout layout;
    private final Object elements;

    private NdArray(Layout layout, Object elements) {
        this.layout = layout;
        this.elements = elements;
    }

    /** Throws {@link IllegalArgumentException} unless the shape has exactly as many elements as the flat array. */
    public static NdArray of(Object elements, int... shape) {
        Layout layout = Layout.of(typeOf(elements), shape);
        if (layout.length() != Array.getLength(elements)) {
            throw new IllegalArgumentException("the shape " + Arrays.toString(shape) + " has " + layout.length()
                    + " elements, not " + Array.getLength(elements));
        }
        return new NdArray(layout, elements);
    }

    /** An {@code NdArray} as it is, or a flat array as one of one dimension. */
    public static NdArray from(Object array) {
        return array instanceof NdArray shaped
                ? shaped
                : new NdArray(Layout.of(typeOf(array), Array.getLength(array)), array);
    }

    /** Whether {@link #from} takes the value. */
    public static boolean isArray(@Nullable Object value) {
        return value instanceof NdArray || typeOrNull(value) != null;
    }

    public ElementType type() {
        return layout.type();
    }

    public int[] shape() {
        return layout.shape();
    }

    /** The flat array, of the class that {@link #type} says. */
    public Object elements() {
        return elements;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NdArray that
                && layout.equals(that.layout)
                && Objects.deepEquals(elements, that.elements);
    }

    @Override
    public int hashCode() {
        return Arrays.deepHashCode(new Object[] {layout, elements});
    }

    @Override
    public String toString() {
        return layout.toString();
    }

    Layout layout() {
        return layout;
    }

    /** Reads what follows the tag of a dense array: the flat array if it has one dimension. */
    static Object read(ByteReader in, int tag) {
        Layout layout = Layout.read(in, tag);
        Object elements = readElements(in, layout.type(), layout.length());
        return layout.shape().length == 1 ? elements : new NdArray(layout, elements);
    }

    private static Object readElements(ByteReader in, ElementType type, int count) {
        if (type == ElementType.INT64) {
            return PackedLongs.readElements(in, count);
        }
        int size = count * type.width();
        ByteBuffer source = LittleEndian.view(in.array(), in.skip(size), size);
        if (type == ElementType.FLOAT64) {
            double[] doubles = new double[count];
            source.asDoubleBuffer().get(doubles);
            return doubles;
        } else if (type == ElementType.FLOAT32) {
            float[] floats = new float[count];
            source.asFloatBuffer().get(floats);
            return floats;
        } else if (type == ElementType.INT32) {
            int[] ints = new int[count];
            source.asIntBuffer().get(ints);
            return ints;
        }
        boolean[] truths = new boolean[count];
        byte[] bytes = in.array();
        int at = source.position();
        for (int i = 0; i < count; i++) {
            truths[i] = bytes[at + i] != 0;
        }
        return truths;
    }

    private static ElementType typeOf(Object elements) {
        ElementType type = typeOrNull(elements);
        if (type == null) {
            throw new IllegalArgumentException(elements.getClass().getTypeName()
                    + " is not an array's elements: use boolean[], int[], long[], float[] or double[]");
        }
        return type;
    }

    private static @Nullable ElementType typeOrNull(@Nullable Object elements) {
        if (elements instanceof long[]) {
            return ElementType.INT64;
        } else if (elements instanceof double[]) {
            return ElementType.FLOAT64;
        } else if (elements instanceof float[]) {
            return ElementType.FLOAT32;
        } else if (elements instanceof int[]) {
            return ElementType.INT32;
        }
        return elements instanceof boolean[] ? ElementType.BOOL : null;
    }
}
