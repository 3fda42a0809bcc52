package io.muster.bench.measure;

import java.util.List;
import java.util.Map;

/** A run's figures by name, in the order in which they are printed, and examples of what went wrong. */
public record Report(Map<String, Object> figures, List<String> problems) {
    public boolean passed() {
        return problems.isEmpty();
    }

    /** For people: a figure on each line, and a list of rows as a table. */
    public String toText() {
        StringBuilder text = new StringBuilder();
        figures.forEach((name, figure) -> {
            if (figure instanceof List<?> rows) {
                text.append(Row.HEADING).append('\n');
                rows.forEach(row -> text.append(row).append('\n'));
            } else {
                text.append("%-22s %s\n".formatted(name, figure));
            }
        });
        return text.toString();
    }
}
