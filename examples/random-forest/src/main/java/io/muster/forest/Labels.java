package io.muster.forest;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Which labels are numbers, and which are missing. Python's forests have the same grammar. */
final class Labels {
    private static final Pattern NUMBER = Pattern.compile("(?i)[+-]?([0-9]+(\\.[0-9]*)?|\\.[0-9]+)(e[+-]?[0-9]{1,3})?");
    private static final Map<String, BigDecimal> TRUTHS = Map.of("false", BigDecimal.ZERO, "true", BigDecimal.ONE);

    /** What databases and spreadsheets write for no value. */
    private static final Predicate<String> MISSING = Pattern.compile(
                    "\\\\N|<NA>|#(N/A|NA|NULL!|DIV/0!|VALUE!|REF!|NUM!|NAME\\?)")
            .asMatchPredicate();

    /** These can be names too, as NA is Namibia's. */
    private static final Predicate<String> MISSING_AMONG_NUMBERS =
            Pattern.compile("(?i)n/?a|-?nan|null|none|[-.?]").asMatchPredicate();

    private Labels() {}

    static Optional<BigDecimal> numberIn(String label) {
        return NUMBER.matcher(label).matches()
                ? Optional.of(new BigDecimal(label))
                : Optional.ofNullable(TRUTHS.get(label.toLowerCase(Locale.ROOT)));
    }

    /** Each label was on the given line. */
    static void requireNoneMissing(List<String> labels, List<Long> lines) {
        List<String> others = labels.stream()
                .distinct()
                .filter(MISSING_AMONG_NUMBERS.negate())
                .toList();
        boolean areNumbers = !others.isEmpty()
                && others.stream().allMatch(label -> numberIn(label).isPresent());
        labels.stream()
                .distinct()
                .filter(areNumbers ? MISSING.or(MISSING_AMONG_NUMBERS) : MISSING)
                .findFirst()
                .ifPresent(label -> {
                    throw new IllegalArgumentException("line " + lines.get(labels.indexOf(label)) + " has '" + label
                            + "', which stands for no label: fill it in or remove the line");
                });
    }
}
