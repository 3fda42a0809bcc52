package io.muster.forest;

import java.text.Normalizer;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What to do with labels that differ only in letter case, accents, inner spaces, markup, final punctuation, the shape
 * of quotes and dashes, or how a number is written. Only the user can tell: {@code Yes} and {@code yes} are one class,
 * but handwritten letters {@code A} and {@code a} are two.
 */
public enum SimilarLabels {
    REFUSE,
    MERGE,
    KEEP;

    /** Changes the labels in place, or throws {@link IllegalArgumentException}. Each label was on the given line. */
    void settle(List<String> labels, List<Long> lines) {
        if (this == KEEP) {
            return;
        }
        Map<String, Integer> counts = new LinkedHashMap<>();
        labels.forEach(label -> counts.merge(label, 1, Integer::sum));
        Map<String, Map<String, Integer>> spellingsByKey = new LinkedHashMap<>();
        counts.forEach((label, count) -> spellingsByKey
                .computeIfAbsent(keyOf(label), _ -> new LinkedHashMap<>())
                .put(label, count));
        Map<String, String> commonest = new HashMap<>();
        for (Map<String, Integer> spellings : spellingsByKey.values()) {
            if (spellings.size() > 1 && this == REFUSE) {
                throw refusal(List.copyOf(spellings.keySet()), labels, lines);
            }
            String chosen = Collections.max(spellings.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            spellings.keySet().forEach(spelling -> commonest.put(spelling, chosen));
        }
        labels.replaceAll(label -> commonest.getOrDefault(label, label));
    }

    private static String keyOf(String label) {
        // Upper case first, so that ß meets SS.
        String folded = Normalizer.normalize(
                        label.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT), Normalizer.Form.NFKD)
                .replaceAll("</?[a-z]+>|&nbsp;|\\*\\*", "")
                .replaceAll("(?<=\\p{IsLatin})\\p{M}+| ", "")
                .replaceAll("[\\p{Pd}\u2212]", "-")
                .replaceAll("[\\p{Pi}\\p{Pf}\"]", "'");
        int end = folded.length();
        while (end > 0 && ".,;:!".indexOf(folded.charAt(end - 1)) >= 0) {
            end--;
        }
        String bare = end == 0 ? folded : folded.substring(0, end);
        return Labels.numberIn(bare)
                .map(number -> number.stripTrailingZeros().toString())
                .orElse(bare);
    }

    private static IllegalArgumentException refusal(List<String> spellings, List<String> labels, List<Long> lines) {
        String first = spellings.get(0);
        String second = spellings.get(1);
        return new IllegalArgumentException(
                ("line %d has the label '%s', and line %d has '%s': give --similar-labels merge"
                                + " if such labels are one class, or --similar-labels keep if they are not")
                        .formatted(
                                lines.get(labels.indexOf(first)),
                                CsvFile.shortened(first),
                                lines.get(labels.indexOf(second)),
                                CsvFile.shortened(second)));
    }
}
