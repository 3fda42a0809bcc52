package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster for each test, in which counter {@code cI} starts at I + 1. */
abstract class LocalClusterFixture {
    static final int COUNTERS = 50;

    @TempDir
    Path scratch;

    Path folder;
    Shell shell;

    @BeforeEach
    void chooseFolder() {
        folder = scratch.resolve("a cluster");
    }

    @AfterEach
    void deleteCluster() throws IOException {
        LocalCluster.open(folder).delete();
    }

    LocalCluster start(int nodes) throws Exception {
        return start(nodes, new Shell(scratch));
    }

    LocalCluster start(int nodes, Shell starter) throws Exception {
        starter.run("local start --nodes", nodes, "--port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(folder);
        shell = new Shell(scratch).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
        try (Muster muster = cluster.client().connect()) {
            IntStream.range(0, COUNTERS).forEach(i -> muster.call("counter", "c" + i, "add", i + 1));
        }
        return cluster;
    }

    static void assertNothingIsLost(LocalCluster cluster) {
        try (Muster muster = cluster.client().connect()) {
            IntStream.range(0, COUNTERS)
                    .forEach(i ->
                            assertThat(muster.read("counter", "c" + i, "get")).isEqualTo(i + 1L));
        }
    }

    static void await(LocalCluster cluster, Predicate<ClusterView> reached) {
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(200), () -> reached.test(cluster.view())))
                .isTrue();
    }

    void wipe(NodeProcess node) throws IOException {
        node.kill();
        Files.move(node.data(), scratch.resolve("lost-" + node.index()));
    }
}
