package io.muster.tools.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsIT {
    private static final long SEED = 1;

    @Test
    void theShortSuiteKeepsEveryPromise() throws Exception {
        List<ScenarioReport> reports = new Suite(Size.SHORT, SEED, null)
                .run(Scenario.shortForm(), report -> System.out.println(report.toText()));

        assertThat(reports).hasSameSizeAs(Scenario.shortForm()).allSatisfy(report -> {
            assertThat(report.passed()).as(report.toText()).isTrue();
            assertThat(report.calls()).isPositive();
        });
    }

    @Test
    void aSoaksLoadOutlastsRefillsThatTakeLongerThanTheirPeriods() throws Exception {
        Soak soak = new Soak(2, Duration.ofSeconds(1), 2, List.of("tasks", "--workers=20"), Size.SHORT.jvmFlags());
        List<String> rows = new ArrayList<>();

        ScenarioReport report = new Suite(Size.SHORT, SEED, null)
                .runHere("soak", Hardware.THREE_NODES, 0, trial -> soak.play(trial, rows::add));

        assertThat(report.passed()).as(report.toText()).isTrue();
        assertThat(rows).hasSize(1 + soak.periods());
    }

    @Test
    void aClusterThatSomebodyElseRunsCanBeChecked(@TempDir Path folder) throws Exception {
        LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), 3);
        try {
            cluster.node(0).kill();

            ScenarioReport report = Observation.run(cluster::client, Duration.ofSeconds(2), 10, 200, SEED);

            assertThat(report.passed()).as(report.toText()).isTrue();
            assertThat(report.checks()).extracting(check -> check.promises()).contains("P3", "P4", "P1 P2 P5");
        } finally {
            cluster.delete();
        }
    }
}
