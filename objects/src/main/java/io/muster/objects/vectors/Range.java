package io.muster.objects.vectors;

import static java.util.Objects.checkFromIndexSize;

import io.muster.protocol.LittleEndian;

/**
 * Bounds on some floating numbers, found from their exponents alone.
 *
 * @param unit each is a whole multiple of this power of two
 * @param most at least the largest absolute value, and infinite or NaN if one of them is
 */
record Range(double unit, double most) {
    private static final long DOUBLE_EXPONENT = 0x7FFL << 52;
    private static final long LOWER_HALF = 0xFFFF_FFFFL;
    private static final int FLOAT_EXPONENT = 0xFF << 23;

    /**
     * The bits of absolute values are in the order of the values. Taking one away first sends zeros to the top. Only their
     * upper halves are compared, since AVX2 has no minimum of longs, and the loop would take five times as long.
     */
    static Range ofDoubles(byte[] bytes, int at, int count) {
        checkFromIndexSize(at, 8 * count, bytes.length);
        int least = Integer.MAX_VALUE;
        int most = 0;
        for (int i = 0; i < count; i++) {
            long bits = LittleEndian.getLong(bytes, at + 8 * i);
            least = Math.min(least, (int) ((bits - 1) >>> Integer.SIZE) & Integer.MAX_VALUE);
            most = Math.max(most, (int) (bits >>> Integer.SIZE) & Integer.MAX_VALUE);
        }
        double unit = Math.ulp(Double.longBitsToDouble(Math.min((long) least << Integer.SIZE, DOUBLE_EXPONENT)));
        return new Range(unit, Double.longBitsToDouble((long) most << Integer.SIZE | LOWER_HALF));
    }

    static Range ofFloats(byte[] bytes, int at, int count) {
        checkFromIndexSize(at, 4 * count, bytes.length);
        int least = Integer.MAX_VALUE;
        int most = 0;
        for (int i = 0; i < count; i++) {
            int bits = LittleEndian.getInt(bytes, at + 4 * i);
            least = Math.min(least, (bits - 1) & Integer.MAX_VALUE);
            most = Math.max(most, bits & Integer.MAX_VALUE);
        }
        return new Range(Math.ulp(Float.intBitsToFloat(Math.min(least, FLOAT_EXPONENT))), Float.intBitsToFloat(most));
    }

    /** It does not look for a unit. */
    static Range of(double[] numbers, int count) {
        double most = 0;
        for (int i = 0, end = Math.min(count, numbers.length); i < end; i++) {
            most = Math.max(most, Math.abs(numbers[i]));
        }
        return new Range(0, most);
    }
}
