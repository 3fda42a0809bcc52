package io.muster.objects;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/**
 * The forms that a map's value takes, which are bare arrays where a wrapper would cost a tenth of a small map:
 *
 * <ul>
 *   <li>byte[]: any value, as the unchanging canonical result that {@code get} returns;
 *   <li>long[] or double[]: a short vector that has been merged into;
 *   <li>{@link LargeVector}: a large vector that has been merged into.
 * </ul>
 *
 * Nothing that a caller or another replica can see depends on the form.
 */
final class Stored {
    private static final int LONGEST_BARE_VECTOR = 63;

    /** This many additions of 32 bits move a sum by 2^61 at most. */
    private static final int SAFE_ADDITIONS = 1 << 30;

    private Stored() {}

    /** A large vector, with the result that its readers share until it changes. */
    private static final class LargeVector {
        final Object elements;
        byte @Nullable [] result;

        /** How many more vectors of up to 32 bits an element can be added without a look at the sums. */
        int safeAdditions;

        LargeVector(Object elements) {
            this.elements = elements;
        }
    }

    /** The form in which to keep a long[] or double[]. */
    static Object ofVector(Object elements) {
        return lengthOf(elements) > LONGEST_BARE_VECTOR ? new LargeVector(elements) : elements;
    }

    /** The long[] or double[] of a vector that has been merged into; any other value as it is. */
    static Object elements(Object value) {
        return value instanceof LargeVector vector ? vector.elements : value;
    }

    /** Adds packed longs to a value's sums, unless they are near overflow. */
    static boolean tryAdd(Object value, long[] sums, byte[] bytes, int at, int width) {
        if (value instanceof LargeVector vector && width < Long.BYTES) {
            if (vector.safeAdditions == 0 && !Merge.areFarFromOverflow(sums)) {
                return false;
            }
            vector.safeAdditions = (vector.safeAdditions == 0 ? SAFE_ADDITIONS : vector.safeAdditions) - 1;
        } else if (Merge.isSafeToAdd(sums, bytes, at, width)) {
            forgetBounds(value);
        } else {
            return false;
        }
        Merge.addPacked(sums, bytes, at, width);
        return true;
    }

    /** Must go with any other change to a vector's elements. */
    static void forgetBounds(@Nullable Object value) {
        if (value instanceof LargeVector vector) {
            vector.safeAdditions = 0;
        }
    }

    static int lengthOf(Object elements) {
        return elements instanceof long[] longs ? longs.length : ((double[]) elements).length;
    }

    static byte[] result(@Nullable Object value) {
        if (value == null) {
            return Results.NULL;
        }
        if (value instanceof byte[] result) {
            return result;
        }
        if (value instanceof LargeVector vector && vector.result != null) {
            return vector.result;
        }
        ByteWriter out = Results.begin(2 * lengthOf(elements(value)) + 16);
        write(value, out);
        return out.toArray();
    }

    /** As {@link #result}, but a large vector keeps it for the next reader. */
    static byte[] sharedResult(@Nullable Object value) {
        byte[] result = result(value);
        if (value instanceof LargeVector vector) {
            vector.result = result;
        }
        return result;
    }

    static int sharedResultBytes(@Nullable Object value) {
        return value instanceof LargeVector vector && vector.result != null ? vector.result.length : 0;
    }

    static void forgetSharedResult(Object value) {
        if (value instanceof LargeVector vector) {
            vector.result = null;
        }
    }

    /** Writes the canonical encoding. */
    static void write(Object value, ByteWriter out) {
        if (value instanceof byte[] result) {
            Results.copyValue(result, out);
        } else if (elements(value) instanceof double[] doubles) {
            out.u8(Values.DOUBLES).varint(doubles.length);
            for (double element : doubles) {
                // Which NaN a sum yields depends on the processor and the compiler; this writes them all alike.
                out.i64(Double.doubleToLongBits(element));
            }
        } else {
            PackedLongs.write(out.u8(Values.LONGS), (long[]) elements(value));
        }
    }

    /** What the value counts toward the map's limit: eight bytes an element for a dense vector, however packed. */
    static long weight(Object value) {
        int length = denseLength(value);
        return length < 0 ? ((byte[]) value).length : (long) Long.BYTES * length;
    }

    /** No more than the size of its encoding. */
    static long leastEncodedBytes(Object value) {
        int length = denseLength(value);
        return length < 0 ? ((byte[]) value).length - 1 : length;
    }

    private static int denseLength(Object value) {
        if (!(value instanceof byte[] result)) {
            return lengthOf(elements(value));
        }
        ByteReader in = Results.valueOf(result);
        int tag = in.u8();
        return tag == Values.LONGS || tag == Values.DOUBLES ? in.natural() : -1;
    }
}
