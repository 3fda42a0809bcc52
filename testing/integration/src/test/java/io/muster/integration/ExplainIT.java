package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator looks into slow rounds, and keeps work off a node. */
@Timeout(180)
class ExplainIT {
    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Muster driver;
    private static Shell shell;

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
        driver = cluster.client().connect();
    }

    @AfterAll
    static void stop() {
        driver.close();
        cluster.close();
    }

    @Test
    void theLatecomersAreKnownAfterADropAndARestart() throws Exception {
        Namespace night = driver.namespaces().create("night");
        assertThat(shell.run("explain night").succeeds()).startsWith("No round");
        try (Muster early = cluster.client().namespace(night).connect();
                Muster late = cluster.client()
                        .namespace(night)
                        .clientName("ada\u001b[2J")
                        .connect()) {
            early.call("barrier", "epoch", "arrive", 2);
            Thread.sleep(1500);
            late.call("barrier", "epoch", "arrive", 2);
            early.tasks("level-3", 1)
                    .heldBy("host-7")
                    .runAsync(_ -> new CompletableFuture<>().completeOnTimeout(true, 20, TimeUnit.MILLISECONDS))
                    .join();
        }
        driver.namespaces().drop(night);
        awaitRounds("night", 2);
        cluster.stop();
        cluster.startAll();
        cluster.awaitHealthy();

        JsonNode rounds = awaitRounds(night.token(), 2);
        assertThat(rounds).anySatisfy(round -> {
            assertThat(round.get("object").asText()).isEqualTo("epoch");
            assertThat(round.get("late_seconds").asDouble()).isGreaterThan(0.5);
        });
        assertThat(shell.run("explain night").succeeds())
                .contains("barrier epoch, round 0, took ", "last: ada?[2J,", "tasks level-3 took ", "last: host-7,");
        shell.run("explain day").fails(1, "no namespace day");
    }

    @Test
    void aNodeThatWasDownDuringARoundIsNamed() throws Exception {
        try (Muster worker =
                cluster.client().namespace(driver.namespaces().create("storm")).connect()) {
            worker.call("barrier", "epoch", "arrive", 2, 1, 0);
            String primary = cluster.view().locate("epoch").primary();
            int follower = cluster.node(0).address().equals(primary) ? 1 : 0;
            cluster.node(follower).kill();
            Thread.sleep(300);
            worker.call("barrier", "epoch", "arrive", 2, 0, 0);

            JsonNode round = awaitRounds("storm", 1).get(0);
            assertThat(round.get("last").toString()).isEqualTo("[0]");
            assertThat(round.get("nodes"))
                    .map(JsonNode::asText)
                    .contains(cluster.node(follower).address());
            cluster.start(follower);
            cluster.awaitHealthy();
        }
    }

    @Test
    void theTimeOfUploadsIsToldFromTheWorkers() throws Exception {
        try (Muster worker =
                cluster.client().namespace(driver.namespaces().create("heavy")).connect()) {
            worker.call("barrier", "epoch", "arrive", 2, 1, 0);
            worker.value("model").set(new byte[8 << 20]);
            Thread.sleep(1000);
            worker.call("barrier", "epoch", "arrive", 2, 0, 0);

            JsonNode round = awaitRounds("heavy", 1).get(0);
            assertThat(round.get("uploads_seconds").asDouble()).isPositive();
            assertThat(round.get("workers_seconds").asDouble()).isGreaterThan(0.5);
        }
    }

    @Test
    void aCordonedNodeLeadsNothingUntilTheCordonIsCancelled() throws Exception {
        shell.run("cordon 0").succeeds();
        shell.run("cordon 1").succeeds();
        shell.run("cordon 2").fails(1, "no node would be left");
        while (primariesOf(0) + primariesOf(1) > 0) {
            Thread.sleep(100);
        }
        assertThat(shell.run("status --wait 60s").succeeds()).contains("strained", "is cordoned");

        shell.run("cordon --cancel 0").succeeds();
        shell.run("cordon --cancel 1").succeeds();
        while (primariesOf(0) == 0 || primariesOf(1) == 0) {
            Thread.sleep(100);
        }
        cluster.awaitHealthy();
    }

    private static int primariesOf(int node) {
        return cluster.view().health().nodes().get(node).primaries();
    }

    private static JsonNode awaitRounds(String namespace, int count) throws Exception {
        JsonNode rounds;
        do {
            rounds = shell.run("explain --json " + namespace).json().get("rounds");
        } while (rounds.size() < count);
        assertThat(rounds).hasSize(count);
        return rounds;
    }
}
