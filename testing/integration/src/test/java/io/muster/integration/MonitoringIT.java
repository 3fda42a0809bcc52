package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.placement.map.Member;
import io.muster.server.net.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MonitoringIT {
    private static final String MARKUP = "<img src=x>\u001b[2J";

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster muster;
    private static Muster night;
    private static Shell shell;
    private static String http;

    @BeforeAll
    static void startClusterAndWaitAtBarriers() throws Exception {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", cluster.node(1).address());
        http = cluster.view().map().member(0).http();
        muster = cluster.client().connect();
        night = cluster.client().namespace(muster.namespaces().create("night")).connect();
        muster.awaitAsync("barrier", "epoch", "await", 4, 0, 0);
        muster.awaitAsync("barrier", "epoch", "await", 4, 2, 0);
        night.awaitAsync("barrier", MARKUP, "await", 3);
        night.call("tasks", "level-3", "claim", 400, 1, true, 0, MARKUP, 1, 1, false);
        night.awaitAsync("value", "splits", "await");
        while (!overview().at("/work").findValuesAsText("arrived").stream()
                .sorted()
                .toList()
                .equals(List.of("1", "2"))) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void deleteCluster() throws Exception {
        muster.close();
        night.close();
        Leftovers.clear(scratch);
    }

    @Test
    void theManualsExamplesRun() throws Exception {
        Tools.require("curl", "--version");
        Manual.checkSessions(
                "monitoring.md",
                Map.of(
                        "127.0.0.1:9400",
                        http,
                        "./muster",
                        Manual.muster(cluster.node(1).address())));
    }

    @Test
    void callsShowInTheMetricsAndOnThePage() throws Exception {
        try (Muster here =
                Muster.builder().addresses(cluster.node(0).address()).pinned().connect()) {
            long before = metric("muster_calls_total{status=\"ok\"}");
            long made = 0;
            JsonNode view;
            do {
                IntStream.range(0, 1000)
                        .mapToObj(_ -> here.callAsync("counter", "busy", "add", 1))
                        .toList()
                        .forEach(CompletableFuture::join);
                made += 1000;
                view = overview();
            } while (!view.at("/hottest/0/name").asText().equals("busy")
                    || view.at("/history/0/median").isNull());

            assertThat(view.at("/history/0/rate").asLong()).isPositive();
            assertThat(metric("muster_calls_total{status=\"ok\"}") - before).isGreaterThanOrEqualTo(made);
            assertThat(metric("muster_call_latency_seconds_count")).isBetween(1L, made / 4);
            assertThat(metric("muster_log_syncs_total")).isPositive();
            assertThat(metric("muster_client_connections")).isPositive();
        }
    }

    @Test
    void roundTimesAreInTheMetricsOfOneNode() throws Exception {
        String name = "a \"run\"\n";
        Namespace run = muster.namespaces().create(name);
        try (Muster worker = cluster.client().namespace(run).connect()) {
            for (int round = 0; round < 4; round++) {
                worker.barrier("step", 1).await();
                worker.call("allreduce", "gradient", "reduce", 1, 0, round, "sum", new long[] {1});
                Thread.sleep(300);
            }
        }
        String labels = "{generation=\"%d\",namespace=\"a \\\"run\\\"\\n\"}".formatted(run.generation());
        while (clusterTotal("muster_round_seconds_count" + labels) < 6) {
            Thread.sleep(100);
        }
        assertThat(clusterTotal("muster_round_seconds_count" + labels)).isEqualTo(6);
        assertThat(clusterTotal("muster_round_seconds_sum" + labels)).isGreaterThan(1);
    }

    @Test
    void everyObjectIsListedOnce() throws Exception {
        try (Muster many =
                cluster.client().namespace(muster.namespaces().create("many")).connect()) {
            IntStream.range(0, 3000)
                    .mapToObj(i -> many.callAsync("counter", i % 2 == 0 ? "{one}" + i : "n" + i, "add", 1))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(shell.run("objects --namespace many").succeeds().lines())
                .hasSize(3000)
                .doesNotHaveDuplicates();
        assertThat(shell.run("objects --namespace night").succeeds()).contains("\t<img src=x>?[2J");
        assertThat(shell.run("barriers").succeeds())
                .contains("in night: round 0, 1 of 3 arrived; missing: 2 not named")
                .contains("level-3 in night: 0 of 400 tasks done, 1 handed out, 399 unclaimed")
                .contains("splits in night: 1 waiting at this value; waited ")
                .contains("task 0: lapsed, attempt 1")
                .endsWith("by <img src=x>?[2J; its worker <img src=x>?[2J died or went silent");
        assertThat(overview().at("/work/tasks/rows/0/outstanding/0/holders/0").asText())
                .isEqualTo(MARKUP);
        shell.run("objects --namespace day").fails(1, "no namespace");
    }

    @Test
    void nothingElseIsServedAndAPortThatWasAskedForMustBeFree() throws Exception {
        assertThat(send("GET", http, "/../pom.xml").statusCode()).isEqualTo(404);
        assertThat(send("POST", http, "/").statusCode()).isEqualTo(405);
        shell.run(
                        "node --data",
                        scratch.resolve("other"),
                        "--listen",
                        "127.0.0.1:" + SparePorts.reserve(),
                        "--http-port",
                        Address.parse(http).port())
                .fails(1, "cannot listen on " + http);
    }

    private static long metric(String series) throws IOException, InterruptedException {
        return (long) metricAt(http, series);
    }

    private static double clusterTotal(String series) throws IOException, InterruptedException {
        double total = 0;
        for (Member member : cluster.view().map().members()) {
            total += metricAt(member.http(), series);
        }
        return total;
    }

    private static double metricAt(String node, String series) throws IOException, InterruptedException {
        return send("GET", node, "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    private static JsonNode overview() throws IOException, InterruptedException {
        return Json.MAPPER.readTree(send("GET", http, "/status.json").body());
    }

    private static HttpResponse<String> send(String method, String node, String path)
            throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://" + node + path))
                            .method(method, HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
