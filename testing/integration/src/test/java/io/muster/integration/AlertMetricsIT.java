package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The metrics that the alert rules and the dashboard need. */
@Timeout(180)
class AlertMetricsIT extends LocalClusterFixture {
    private static final List<String> ONLY_WITH_CREDENTIALS =
            List.of("muster_certificate_expiry_timestamp_seconds", "muster_credentials_reload_failing");

    @Test
    void aNodeServesEveryMetricThatTheyName() throws Exception {
        LocalCluster cluster = start(1);
        String http = cluster.view().map().member(0).http();
        try (Muster muster = cluster.client().connect()) {
            while (!scrape(http).contains("muster_round_seconds_bucket")) {
                muster.barrier("step", 1).await();
                Thread.sleep(100);
            }
        }
        List<String> named = Pattern.compile("muster_\\w+")
                .matcher(Files.readString(AlertRulesIT.ALERTS) + Files.readString(AlertRulesIT.DASHBOARD))
                .results()
                .map(MatchResult::group)
                .filter(name -> !ONLY_WITH_CREDENTIALS.contains(name))
                .toList();

        assertThat(scrape(http).lines().map(line -> line.split("[ {]", 2)[0])).containsAll(named);
    }

    @Test
    void everyNodeKnowsTheLastBackupAndOnlyTheRebootedOneNeedsTrust() throws Exception {
        LocalCluster cluster = start(3);
        List<String> http =
                cluster.view().map().members().stream().map(each -> each.http()).toList();
        assertThat(metric(http.get(0), "last_backup_timestamp_seconds")).isZero();
        long before = Instant.now().getEpochSecond();
        shell.run("backup", scratch.resolve("nightly")).succeeds();
        for (String node : http) {
            assertThat(metric(node, "last_backup_timestamp_seconds"))
                    .isBetween(before, Instant.now().getEpochSecond());
            assertThat(metric(node, "needs_trust_disk")).isZero();
        }

        cluster.node(0).kill();
        cluster.node(2).kill();
        FileDisk.removeMark(cluster.node(2).data());
        cluster.start(2);
        await(cluster, view -> view.health().whyNotTrustDisk(2) == null);
        assertThat(Polling.await(
                        Duration.ofMinutes(1),
                        Duration.ofMillis(200),
                        () -> Uncheck.get(() -> metric(http.get(2), "needs_trust_disk")) == 1))
                .isTrue();
        assertThat(metric(http.get(1), "needs_trust_disk")).isZero();

        shell.run("trust-disk 2").succeeds();
        assertThat(metric(http.get(2), "needs_trust_disk")).isZero();
    }

    private static long metric(String http, String name) throws IOException {
        String start = "muster_" + name + " ";
        String line = scrape(http)
                .lines()
                .filter(each -> each.startsWith(start))
                .findFirst()
                .orElseThrow();
        return (long) Double.parseDouble(line.substring(start.length()));
    }

    private static String scrape(String http) throws IOException {
        return IOUtils.toString(URI.create("http://" + http + "/metrics"), UTF_8);
    }
}
