package io.muster.protocol;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An array of any shape: a flat {@code boolean[]}, {@code int[]}, {@code long[]}, {@code float[]} or {@code double[]}
 * in which the last index varies fastest, as in NumPy. The elements are not copied. An array of one dimension is the
 * same value as its flat array, and is read back as that.
 *
 * <p>Integers of 8 and 16 bits are a {@code byte[]} or a {@code short[]}, and are always given as an {@code NdArray}.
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
        ElementType type = elements instanceof byte[]
                ? ElementType.INT8
                : elements instanceof short[] ? ElementType.INT16 : typeOf(elements);
        return withLayout(Layout.of(type, shape), elements);
    }

    /** As {@link #of}, for a {@code byte[]} or a {@code short[]} whose bits stand for unsigned integers. */
    public static NdArray unsigned(Object elements, int... shape) {
        if (!(elements instanceof byte[] || elements instanceof short[])) {
            throw new IllegalArgumentException("unsigned elements are a byte[] or a short[], not "
                    + elements.getClass().getTypeName());
        }
        return withLayout(
                Layout.of(elements instanceof byte[] ? ElementType.UINT8 : ElementType.UINT16, shape), elements);
    }

    /** As {@link #of}, for elements of the class that the layout's {@link ElementType#newArray} gives. */
    public static NdArray withLayout(Layout layout, Object elements) {
        if (elements.getClass() != layout.type().newArray(0).getClass()) {
            throw new IllegalArgumentException(elements.getClass().getTypeName() + " cannot hold " + layout);
        } else if (layout.length() != Array.getLength(elements)) {
            throw new IllegalArgumentException("the shape " + Arrays.toString(layout.shape()) + " has "
                    + layout.length() + " elements, not " + Array.getLength(elements));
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

    /** See {@link Layout#inBlocksOf}. */
    public NdArray inBlocksOf(int blockLength) {
        return new NdArray(layout.inBlocksOf(blockLength), elements);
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

    public Layout layout() {
        return layout;
    }

    /** The flat array if that tells all of the layout. */
    static Object valueOf(Layout layout, Object elements) {
        boolean flat = layout.tag() != Values.ARRAY
                || (isArray(elements) && from(elements).layout.equals(layout));
        return flat ? elements : new NdArray(layout, elements);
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
