package io.muster.forest;

import java.math.BigDecimal;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells which columns are a saved index, which would give away the labels of sorted rows. Python's {@code indexes.py}
 * has the same rule.
 */
final class SavedIndex {
    /** No name, or what tools call a column that had none. */
    private static final Pattern CERTAIN = Pattern.compile(
            "\\s*|x?unnamed[:._ ]*[0-9]+([._][0-9]+|_level_[0-9]+|_[xy])*|x?_*index_level_[0-9]+_*"
                    + "|x?_*null_dask_index_*|__natural_order__|\\.\\.\\.[0-9]+|_duplicated_[0-9]+|row[._ ]?names?"
                    + "|monotonically_increasing_id\\(\\)",
            Pattern.CASE_INSENSITIVE);
    /** What tools call row numbers, though people may call a feature so. */
    private static final Pattern LIKELY = Pattern.compile(
            "(index|idx|level_[0-9]+)([._][0-9]+|_[xy])?|row[._ ]?(id|nr|num|number|index)", Pattern.CASE_INSENSITIVE);
    /** What tools call a first column with no name, and people often call a feature. */
    private static final Pattern DOUBTFUL =
            Pattern.compile("(?i:row[._ ]?|column0+|_c0|(int64_)?field_[01])|X(\\.[0-9]+)?|X1|V1|C1|Column1");

    private static final int MOST_VALUES_OF_A_SCALE = 20;
    private static final long MOST_ROWS_TO_A_NUMBER = 10;

    private SavedIndex() {}

    static boolean isCertain(String name) {
        return CERTAIN.matcher(name).matches();
    }

    /**
     * They stay distinct when rows are sorted or filtered, and mostly count on when tables are joined end to end.
     * They repeat when rows are oversampled or exploded, which only a likely name tells from a feature's values.
     */
    static boolean holdsRowNumbers(String name, List<BigDecimal> values) {
        boolean isLikely = LIKELY.matcher(name).matches();
        if (!(isLikely || DOUBTFUL.matcher(name).matches()) || !values.stream().allMatch(SavedIndex::couldNumberRow)) {
            return false;
        }
        long countingOn = IntStream.range(1, values.size())
                .filter(row ->
                        values.get(row).longValue() == values.get(row - 1).longValue() + 1)
                .count();
        int distinct = new TreeSet<>(values).size();
        if (distinct == values.size() || countingOn > 0.9 * values.size()) {
            return true;
        }
        boolean ascends = IntStream.range(1, values.size())
                .allMatch(row -> values.get(row).compareTo(values.get(row - 1)) >= 0);
        return isLikely
                && distinct > MOST_VALUES_OF_A_SCALE
                && (distinct * MOST_ROWS_TO_A_NUMBER >= values.size() || ascends);
    }

    private static boolean couldNumberRow(BigDecimal value) {
        return value.signum() >= 0
                && value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) < 0
                && value.stripTrailingZeros().scale() <= 0;
    }
}
