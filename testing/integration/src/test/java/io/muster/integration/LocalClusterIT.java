package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clusters that start, stop, grow, shrink and lose disks. */
@Timeout(300)
class LocalClusterIT extends LocalClusterFixture {
    @Test
    void dataOutlivesAStopAndAStalePidFileHarmsNobody() throws Exception {
        LocalCluster cluster = start(1);
        shell.run("local stop --dir", folder).succeeds();
        assertThat(cluster.nodes()).noneMatch(NodeProcess::isRunning);

        Process bystander = new ProcessBuilder("sleep", "300").start();
        try {
            Files.writeString(folder.resolve("node-0/pid"), bystander.pid() + "\n");
            shell.run("local stop --dir", folder).succeeds();
            shell.run("local start --dir", folder).succeeds();
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
        assertNothingIsLost(cluster);
        shell.run("local start --nodes 3 --dir", folder).fails(1, "local add");
    }

    @Test
    void aWipedNodeWaitsForTheOneThatHasTheDataAndThenRefills() throws Exception {
        LocalCluster cluster = start(3);
        cluster.node(2).kill();
        shell.run("safe-to-stop 1").fails(1, cluster.node(2).address());
        assertThat(shell.run("call counter x add 1 --timeout 30s").succeeds()).isEqualTo("1");
        cluster.node(0).kill();
        wipe(cluster.node(1));

        shell.run("local start --only 1 --dir", folder).succeeds();
        shell.run("local start --only 2 --dir", folder).succeeds();
        shell.run("call counter x get --timeout 4s").fails(3, "deadline");
        JsonNode status = shell.run("status --json").json();
        assertThat(status.get("healthy").asBoolean()).isFalse();
        assertThat(status.get("stuck"))
                .isNotEmpty()
                .allSatisfy(group -> assertThat(group.get("waiting_for").toString())
                        .contains(cluster.node(0).address()));

        shell.run("local start --dir", folder).succeeds();
        assertThat(shell.run("status --json --wait 90s").json().get("nodes")).hasSize(3);
        assertThat(shell.run("call counter x get").succeeds()).isEqualTo("1");
        shell.run("safe-to-stop 1").succeeds();
    }

    @Test
    void twoWipedNodesServeNothingAndWhatIsLeftIsSalvaged() throws Exception {
        LocalCluster cluster = start(3);
        cluster.awaitHealthy();
        cluster.stop();
        wipe(cluster.node(0));
        wipe(cluster.node(1));
        cluster.start(0);
        cluster.start(1);
        shell.run("call counter c0 get --timeout 2s").fails(3, "deadline");

        cluster.start(2);
        await(cluster, view -> view.statuses().size() == 3);
        shell.run("call counter c0 get --timeout 2s").fails(3, "deadline");
        assertThat(shell.run("status").succeeds()).contains("muster salvage");

        Path file = scratch.resolve("salvaged");
        Path survivor = cluster.node(2).data();
        shell.run("salvage", file, survivor).fails(1, "a running node is using");
        cluster.stop();
        Map<Path, String> before = contentsOf(survivor);
        shell.run("salvage", survivor, cluster.node(0).data()).fails(1, "the backup to write first");
        shell.run("salvage", scratch.resolve("outvoted-snapshot-0-0123456789abcdef"), survivor)
                .fails(1, "the backup to write first");
        shell.run("salvage", survivor.resolve("file"), survivor).fails(1, "must stay as it is");
        shell.run("salvage", file, survivor.getParent()).fails(1, "not a node's data folder");
        shell.run("salvage", file, cluster.node(0).data()).fails(1, "no folder holds any data");
        assertThat(shell.run("salvage", file, cluster.node(0).data(), survivor).succeeds())
                .contains(
                        "Salvaged " + COUNTERS + " objects",
                        "May be missing",
                        cluster.node(1).address());
        assertThat(contentsOf(survivor)).isEqualTo(before);

        Path kept = Files.move(survivor, scratch.resolve("survivor"));
        cluster.delete();
        shell.run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", folder)
                .succeeds();
        LocalCluster heir = LocalCluster.open(folder);
        shell.run("restore", file, "--cluster", heir.node(0).address()).succeeds();
        assertNothingIsLost(heir);
        heir.stop();
        shell.run("salvage", file, kept, heir.node(0).data()).fails(1, "different clusters");
        FileDisk.removeMark(kept);
    }

    private static Map<Path, String> contentsOf(Path folder) throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                contents.put(file, Files.getLastModifiedTime(file) + " " + Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    @Test
    void aClusterOfOneCanGrow() throws Exception {
        start(1);
        shell.run("local add --nodes 1 --dir", folder).succeeds();
        assertThat(shell.run("status --json --wait 120s").json().get("nodes")).hasSize(2);
    }

    @Test
    void aClusterGrowsAndADrainedNodeExitsForGood() throws Exception {
        NodeProcess leaving = start(3).node(0);
        shell.run("local add --nodes 1 --dir", folder).succeeds();
        JsonNode nodes = shell.run("status --json --wait 120s").json().get("nodes");
        assertThat(nodes).hasSize(4).allMatch(node -> node.get("primaries").asInt() > 0);

        assertThat(shell.run("drain", leaving.address()).succeeds()).contains("removed");
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(100), () -> !leaving.isRunning()))
                .isTrue();
        assertThat(leaving.log()).content().contains("was removed from its cluster");
        assertThat(shell.run("status --json --wait 60s").json().get("nodes")).hasSize(3);
        assertNothingIsLost(LocalCluster.open(folder));

        LocalCluster.open(folder).start(0);
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(100), () -> !leaving.isRunning()))
                .isTrue();
        assertThat(leaving.log()).content().doesNotContain("It will be refilled");
    }

    @Test
    void aNodeComesBackAtANewAddressAndSigtermIsASuccess() throws Exception {
        LocalCluster cluster = start(3);
        cluster.node(2).stop();
        String moved = "127.0.0.1:" + SparePorts.reserve();
        try (Shell.Started node =
                shell.start("node --listen", moved, "--data", cluster.node(2).data())) {
            JsonNode status = shell.run("status --json --wait 90s").json();
            assertThat(status.get("nodes").findValuesAsText("address"))
                    .hasSize(3)
                    .contains(moved);
            node.process().destroy();
            node.finish().succeeds();
        }
        assertNothingIsLost(cluster);
    }
}
