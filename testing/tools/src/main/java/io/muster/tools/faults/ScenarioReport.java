package io.muster.tools.faults;

import io.muster.faults.check.Finding;
import io.muster.simulation.check.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one scenario went. Probes are left out of {@code failed} and the worst wait, and so are calls that are meant to
 * block.
 *
 * @param skipped why it could not be run here, if so
 * @param figures measurements, on which passing never depends
 */
record ScenarioReport(
        String scenario,
        boolean passed,
        @Nullable String skipped,
        long seconds,
        long calls,
        long failed,
        long worstWaitMs,
        Map<String, Long> figures,
        List<Finding> checks) {

    static ScenarioReport of(
            String scenario, long seconds, List<Exchange> record, Map<String, Long> figures, List<Finding> checks) {
        return new ScenarioReport(
                scenario,
                checks.stream().allMatch(check -> check.violations() == 0),
                null,
                seconds,
                record.size(),
                failures(record).size(),
                worstWaitMillis(record),
                figures,
                checks);
    }

    static ScenarioReport skipped(String scenario, String reason) {
        return new ScenarioReport(scenario, true, reason, 0, 0, 0, 0, Map.of(), List.of());
    }

    static List<Exchange> failures(List<Exchange> record) {
        return record.stream()
                .filter(exchange -> !exchange.probe() && exchange.hasFailed())
                .toList();
    }

    static long worstWaitMillis(List<Exchange> exchanges) {
        return exchanges.stream()
                .filter(exchange -> !exchange.probe() && !exchange.request().isWait())
                .mapToLong(exchange -> (exchange.answered() - exchange.sent()) / 1_000_000)
                .max()
                .orElse(0);
    }

    String toText() {
        if (skipped != null) {
            return "SKIP " + scenario + ": " + skipped;
        }
        List<String> lines = new ArrayList<>();
        lines.add("%s %s: %,d calls in %d s, %d failed, worst wait %,d ms"
                .formatted(passed ? "PASS" : "FAIL", scenario, calls, seconds, failed, worstWaitMs));
        figures.forEach((name, figure) -> lines.add("       %s: %,d".formatted(name, figure)));
        for (Finding check : checks) {
            String calls = check.calls() == 0 ? "" : " (%,d calls)".formatted(check.calls());
            lines.add("  %-4s %-14s  %s%s"
                    .formatted(check.violations() == 0 ? "ok" : "FAIL", check.promises(), check.check(), calls));
            check.examples().forEach(example -> lines.add(example.indent(9).stripTrailing()));
        }
        return String.join("\n", lines);
    }
}
