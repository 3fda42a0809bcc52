package io.muster.objects.vectors;

import static io.muster.objects.vectors.Layer.errorOfSum;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rounds the exact sums of a {@link FloatingChunk} once, to the nearest double or float, with ties to even. */
final class Rounding {
    /** A sum's excess counts in units of two to this power. */
    static final int EXCESS_EXPONENT = 1020;

    /** Covers the rounding errors of adding up a bound. */
    private static final double MARGIN = 1 + 0x1p-40;

    private static final int DIGIT_BITS = 32;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    private static final int FRACTION_BITS = 52;

    /** The exponent of the smallest double, which is the weight of the lowest bit of the digits. */
    private static final int LEAST_EXPONENT = -1074;

    /** Enough for an excess of 2^63 units, with room for the carries. */
    private static final int DIGITS = 72;

    private Rounding() {}

    /** Fills the start of the last array, and returns it. */
    static double[] round(
            double[] first, double[] second, Layer[] lower, @Nullable Layer excess, int width, double[] rounded) {
        addOnce(first, second, rounded);
        if (lower.length == 0 && excess == null) {
            toFloats(rounded, width == Float.BYTES ? first.length : 0);
            for (int i = 0;
                    width == Float.BYTES && (i = Layer.nextNotZero(second, i, first.length)) < first.length;
                    i++) {
                rounded[i] = round(first[i], second[i], lower, i, 0, 0, width);
            }
            return rounded;
        }
        double[] doubts = new double[first.length];
        for (Layer layer : lower) {
            layer.addMagnitudesTo(doubts);
        }
        for (int i = 0; i < first.length; i++) {
            double beyond = excess == null ? 0 : excess.get(i);
            if (width != Double.BYTES || doubts[i] != 0 || beyond != 0) {
                rounded[i] = round(first[i], second[i], lower, i, doubts[i], beyond, width);
            }
        }
        return rounded;
    }

    private static void addOnce(double[] first, double[] second, double[] sums) {
        for (int i = 0, end = Math.min(sums.length, Math.min(first.length, second.length)); i < end; i++) {
            sums[i] = addKeepingSign(first[i], second[i]);
        }
    }

    private static void toFloats(double[] values, int length) {
        for (int i = 0, end = Math.min(length, values.length); i < end; i++) {
            values[i] = (float) values[i];
        }
    }

    /** As {@code first + second}, except that a second zero leaves -0.0 as it is. */
    static double addKeepingSign(double first, double second) {
        return first - (0.0 - second);
    }

    /** The first two layers nearly always decide. Only if the others could tip the result are all added exactly. */
    private static double round(
            double first, double second, Layer[] lower, int place, double below, double excess, int width) {
        if (!Double.isFinite(first) || !Double.isFinite(excess)) {
            return first + excess;
        }
        double sum = addKeepingSign(first, second);
        double doubt = (Math.abs(errorOfSum(first, second)) + below) * MARGIN;
        if (excess == 0 && width == Double.BYTES && sum - doubt == sum && sum + doubt == sum) {
            return sum;
        }
        if (excess == 0 && width == Float.BYTES && roundsToOneFloat(sum, doubt)) {
            return (float) sum;
        }
        return roundExactly(first, second, lower, place, excess, width);
    }

    private static boolean roundsToOneFloat(double sum, double doubt) {
        return doubt == 0 || (float) Math.nextDown(sum - doubt) == (float) Math.nextUp(sum + doubt);
    }

    /** Adds the layers as one fixed-point number, in digits of 32 bits with room for their carries. */
    private static double roundExactly(
            double first, double second, Layer[] lower, int place, double excess, int width) {
        long[] digits = new long[DIGITS];
        add(digits, first, 0);
        add(digits, second, 0);
        for (Layer layer : lower) {
            add(digits, layer.get(place), 0);
        }
        add(digits, excess, EXCESS_EXPONENT);
        boolean isNegative = carry(digits) < 0;
        if (isNegative) {
            Arrays.setAll(digits, i -> -digits[i]);
            carry(digits);
        }
        double magnitude = roundDigits(digits, width);
        return isNegative ? -magnitude : magnitude;
    }

    /** Adds {@code value * 2^scale}. */
    private static void add(long[] digits, double value, int scale) {
        if (value == 0) {
            return;
        }
        int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
        long fraction = Double.doubleToRawLongBits(value) & ((1L << FRACTION_BITS) - 1);
        long significand = Math.abs(value) < Double.MIN_NORMAL ? fraction : fraction | 1L << FRACTION_BITS;
        int position = exponent + scale - LEAST_EXPONENT;
        int digit = position / DIGIT_BITS;
        int shift = position % DIGIT_BITS;
        long sign = value < 0 ? -1 : 1;
        long upper = significand >>> (DIGIT_BITS - shift);
        digits[digit] += sign * (significand << shift & DIGIT_MASK);
        digits[digit + 1] += sign * (upper & DIGIT_MASK);
        digits[digit + 2] += sign * (upper >>> DIGIT_BITS);
    }

    /** Brings each digit into range, and returns the last carry, which is negative if the number is. */
    private static long carry(long[] digits) {
        long carried = 0;
        for (int i = 0; i < digits.length; i++) {
            carried += digits[i];
            digits[i] = carried & DIGIT_MASK;
            carried >>= DIGIT_BITS;
        }
        return carried;
    }

    private static double roundDigits(long[] digits, int width) {
        int top = digits.length - 1;
        while (top >= 0 && digits[top] == 0) {
            top--;
        }
        if (top < 0) {
            return 0;
        }
        int shift = Integer.numberOfLeadingZeros((int) digits[top]);
        long third = top < 2 ? 0 : digits[top - 2] << shift;
        long leading = (digits[top] << DIGIT_BITS | (top < 1 ? 0 : digits[top - 1])) << shift | third >>> DIGIT_BITS;
        long rest = (leading & 1) | (third & DIGIT_MASK);
        for (int i = 0; i < top - 2; i++) {
            rest |= digits[i];
        }
        // The lowest of 63 bits stands for all below it, so that Java's conversion rounds as if it saw them all.
        long window = leading >>> 1 | (rest == 0 ? 0 : 1);
        int exponent = DIGIT_BITS * (top - 1) - shift + 1 + LEAST_EXPONENT;
        return width == Float.BYTES ? Math.scalb((float) window, exponent) : Math.scalb((double) window, exponent);
    }
}
