package io.muster.faults.check;

import java.util.List;

/**
 * The outcome of one check.
 *
 * @param promises those that it covers, such as {@code P1 P3}
 * @param calls how many exchanges it looked at, if it is about exchanges
 * @param examples the first few violations
 */
public record Finding(String promises, String check, long calls, int violations, List<String> examples) {
    private static final int EXAMPLES = 3;

    public static Finding of(String promises, String check, long calls, List<String> violations) {
        return new Finding(
                promises,
                check,
                calls,
                violations.size(),
                violations.stream().limit(EXAMPLES).toList());
    }
}
