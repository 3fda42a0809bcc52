package io.muster.objects.vectors;

/**
 * Bounds on a chunk's sums, which can prove that its second layer will take the next errors exactly. Most additions then
 * need one pass and not three. They are not saved: with or without them, the layers come out the same.
 *
 * @param unit every term is a whole multiple of this power of two, and so is every sum and error
 * @param first at least the absolute value of all in the first layer
 * @param second the same for the second layer
 */
record Range(double unit, double first, double second) {
    static final Range UNKNOWN = new Range(0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** Covers the rounding of the bounds themselves. */
    private static final double MARGIN = 1 + 0x1p-40;

    /** After terms with this range and no second layer have been added. */
    Range plus(Range terms) {
        double sum = (first + terms.first) * MARGIN;
        return new Range(Math.min(unit, terms.unit), sum, (second + Math.ulp(sum)) * MARGIN);
    }

    /** A multiple of the unit is a double if it is below 2^53 units. */
    boolean isSecondExact() {
        return second < unit * 0x1p52;
    }
}
