package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The alert rules and the dashboard that the archive ships, as Prometheus reads them. */
class AlertRulesIT {
    static final Path ALERTS = Path.of("../../distribution/src/alerts.yml");
    static final Path DASHBOARD = Path.of("../../distribution/src/dashboard.json");

    @Test
    void eachRuleFiresWhenItShould() throws Exception {
        Tools.require("promtool", "--version");
        assertThat(Manual.run("promtool", "test", "rules", "src/test/resources/alerts-test.yml"))
                .contains("SUCCESS");
    }

    @Test
    @ExpectedToFail(
            value = "the rule that pages needs a surviving replica to report itself",
            withExceptions = AssertionError.class)
    void somebodyIsPagedWhenAllNodesAreDead(@TempDir Path scratch) throws Exception {
        Tools.require("promtool", "--version");
        Path test = Files.writeString(scratch.resolve("test.yml"), """
                rule_files: [%s]
                tests:
                  - interval: 1m
                    input_series: [{series: 'up{job="muster", instance="a"}', values: 1 0x10}]
                    promql_expr_test:
                      - eval_time: 10m
                        expr: clamp_max(count(ALERTS{alertstate="firing", severity="page"}), 1)
                        exp_samples: [{labels: '{}', value: 1}]
                """.formatted(
                        ALERTS.toAbsolutePath().normalize()));

        assertThat(Manual.run("promtool", "test", "rules", test.toString())).contains("SUCCESS");
    }

    @Test
    void prometheusUnderstandsTheDashboardsQueries(@TempDir Path scratch) throws Exception {
        Tools.require("promtool", "--version");
        List<Map<String, String>> rules = Json.MAPPER.readTree(DASHBOARD.toFile()).findValuesAsText("expr").stream()
                .map(query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Path file = scratch.resolve("panels.json");
        Json.MAPPER.writeValue(file.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

        assertThat(rules).isNotEmpty();
        assertThat(Manual.run("promtool", "check", "rules", "--lint=none", file.toString()))
                .contains("SUCCESS: " + rules.size() + " rules");
    }
}
