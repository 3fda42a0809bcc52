package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ForestIT {
    @TempDir
    Path scratch;

    @AfterEach
    void deleteCluster() throws IOException {
        Leftovers.clear(scratch);
    }

    @Test
    void theDemoTrainsTheSameModelThroughKillsAndLeavesNothing(@TempDir Path temporary) throws Exception {
        JsonNode result = new Shell(scratch)
                .with("JDK_JAVA_OPTIONS", "-Djava.io.tmpdir=" + temporary)
                .with("MUSTER_CONFIG", scratch.resolve("only-for-a-real-node").toString())
                .run("demo --workers 30 --concurrency 10 --abandon 3 --slow 1 --trees 8 --depth 6 --json")
                .json();
        assertThat(result.get("identical").asBoolean()).isTrue();
        assertThat(result.get("accuracy").asDouble()).isGreaterThan(0.75);
        assertThat(result.get("nodes_killed").asInt()).isEqualTo(1);
        assertThat(result.get("workers_killed").asInt()).isGreaterThanOrEqualTo(3);
        assertThat(result.get("abandoned").asInt()).isEqualTo(3);
        assertThat(temporary).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(line -> line.contains(temporary.toString()));
    }

    @Test
    void partsFormOneFleetThoughOneIsKilledAndThenRunTwice() throws Exception {
        String forest = "forest --regression --workers 10 --trees 4 --depth 6 --namespace run --json --part";
        try (LocalCluster cluster = LocalCluster.create(scratch.resolve("cluster"), 1);
                Muster muster = cluster.client().connect()) {
            Shell shell =
                    new Shell(scratch).with("MUSTER_CLUSTER", cluster.node(0).address());
            try (Shell.Started _ = shell.start(forest, "0/2")) {
                assertThat(Polling.await(
                                Duration.ofMinutes(1), Duration.ofMillis(20), () -> hasMerged(cluster, muster)))
                        .isTrue();
            }
            shell.run(forest, "1/2", "--seed", 2).fails(1, "seed 1", "seed 2");
            try (Shell.Started rerun = shell.start(forest, "0/2");
                    Shell.Started twin = shell.start(forest, "0/2");
                    Shell.Started other = shell.start(forest, "1/2")) {
                for (Shell.Started part : List.of(rerun, twin, other)) {
                    assertThat(part.finish().json().get("identical").asBoolean())
                            .isTrue();
                }
            }
        }
    }

    @Test
    void aModelThatDiffersFailsTheCommand() throws Exception {
        try (LocalCluster cluster = LocalCluster.create(scratch.resolve("cluster"), 1)) {
            Shell shell =
                    new Shell(scratch).with("MUSTER_CLUSTER", cluster.node(0).address());
            shell.run("namespace create run").succeeds();
            // Task 0 is marked as done, though it has merged nothing.
            shell.run("call tasks count/0 claim 8 1 true 0 cheat 1000 1 false --namespace run")
                    .succeeds();
            shell.run("call tasks count/0 finish 8 1 0 [] --namespace run").succeeds();
            Shell.Result result = shell.run("forest --workers 2 --trees 2 --depth 1 --namespace run");
            assertThat(result.status()).isEqualTo(1);
            assertThat(result.out()).contains("DIFFERENT");
        }
    }

    private static boolean hasMerged(LocalCluster cluster, Muster muster) {
        if (muster.namespaces().find("run").isEmpty()) {
            return false;
        }
        try (Muster inRun = cluster.client().namespace("run").connect()) {
            return (Long) inRun.tasks("count/0", 16).status().get("done") > 0;
        }
    }
}
