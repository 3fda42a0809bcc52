package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the cluster says of rounds across an outage lies between times that the test measured. */
@Timeout(240)
class OutageTimesIT {
    /** A node lets the cluster's time fall so far behind its wall clock. */
    private static final double CLOCK_TOLERANCE_SECONDS = 1;

    @TempDir
    Path scratch;

    private LocalCluster cluster;
    private Muster worker;
    private Shell shell;

    @BeforeEach
    void start() throws Exception {
        cluster = LocalCluster.create(scratch.resolve("cluster"), 3);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
        try (Muster driver = cluster.client().connect()) {
            worker = cluster.client()
                    .namespace(driver.namespaces().create("night"))
                    .connect();
        }
    }

    @AfterEach
    void stop() {
        worker.close();
        cluster.close();
    }

    @Test
    void roundsAndAgesIncludeALossOfTheMajorityAndNameTheFrozenNodes() throws Exception {
        List<NodeProcess> frozen = List.of(cluster.node(1), cluster.node(2));
        double beforeStart = seconds();
        beginRounds();
        double afterStart = seconds();

        for (NodeProcess node : frozen) {
            Signals.freeze(node);
        }
        double frozenAt = seconds();
        Thread.sleep(8000);
        double frozenSeconds = seconds() - frozenAt;
        for (NodeProcess node : frozen) {
            Signals.thaw(node);
        }

        endRoundsAndCheckTimes(beforeStart, afterStart).forEach(round -> {
            // The one that stayed up may be named too, since a busy machine can really stall it.
            assertThat(round.get("nodes"))
                    .map(JsonNode::asText)
                    .contains(frozen.get(0).address(), frozen.get(1).address());
            assertThat(round.get("outage_seconds").asDouble())
                    .isBetween(frozenSeconds / 2, round.get("commit_seconds").asDouble());
        });
    }

    @Test
    void aRestartOfEveryNodeKeepsTheLastRoundAndCountsTowardThoseUnderWay() throws Exception {
        worker.barrier("before", 1).await();
        worker.barrier("before", 1).await();
        JsonNode lastRound = runOnPage().get("last_seconds");
        double beforeStart = seconds();
        beginRounds();
        double afterStart = seconds();

        cluster.stop();
        cluster.startAll();
        cluster.awaitHealthy();

        assertThat(lastRound.isNumber()).isTrue();
        assertThat(runOnPage().get("last_seconds")).isEqualTo(lastRound);
        endRoundsAndCheckTimes(beforeStart, afterStart);
    }

    private void beginRounds() {
        worker.call("barrier", "across-barrier", "arrive", 2, 0, 0);
        worker.call("allreduce", "across-sum", "contribute", 2, 0, 0, "sum", 1);
        worker.call("tasks", "across-tasks", "claim", 2, 1, false, 0, "ada", 100, 1, false);
    }

    private List<JsonNode> endRoundsAndCheckTimes(double beforeStart, double afterStart) throws Exception {
        double beforeLook = seconds();
        JsonNode waits = shell.run("barriers --json").json();
        List<JsonNode> ages = waits.findValues("millis");
        assertThat(ages)
                .as("the barrier, the allreduce, the set and its task")
                .hasSize(4)
                .allSatisfy(age -> assertBetween(age.asLong() / 1e3, beforeLook - afterStart, seconds() - beforeStart));

        double beforeEnd = seconds();
        worker.call("barrier", "across-barrier", "arrive", 2, 1, 0);
        worker.call("allreduce", "across-sum", "contribute", 2, 1, 0, "sum", 1);
        worker.tasks("across-tasks", 2)
                .heldBy("bob")
                .runAsync(_ -> CompletableFuture.completedFuture(true))
                .join();
        double afterEnd = seconds();

        List<JsonNode> rounds;
        do {
            rounds = shell.run("explain --json night")
                    .json()
                    .get("rounds")
                    .valueStream()
                    .filter(round -> round.get("object").asText().startsWith("across"))
                    .toList();
        } while (rounds.size() < 3);
        assertThat(rounds)
                .hasSize(3)
                .allSatisfy(round ->
                        assertBetween(round.get("seconds").asDouble(), beforeEnd - afterStart, afterEnd - beforeStart));
        assertBetween(runOnPage().get("last_seconds").asDouble(), beforeEnd - afterStart, afterEnd - beforeStart);
        assertThat(shell.run("explain night").succeeds()).contains("last: ada", "worker ada died or went silent");
        return rounds;
    }

    private static void assertBetween(double reported, double least, double most) {
        assertThat(reported).isBetween(least - CLOCK_TOLERANCE_SECONDS, most + CLOCK_TOLERANCE_SECONDS);
    }

    /** As soon as every group answers. */
    private JsonNode runOnPage() throws Exception {
        URI page = URI.create("http://" + cluster.view().map().member(0).http() + "/status.json");
        JsonNode run;
        do {
            Thread.sleep(1100); // The page keeps an answer for a second.
            run = Json.MAPPER.readTree(page.toURL()).at("/work/runs/rows/0");
        } while (!run.path("bytes").isNumber());
        return run;
    }

    private static double seconds() {
        return System.nanoTime() / 1e9;
    }
}
