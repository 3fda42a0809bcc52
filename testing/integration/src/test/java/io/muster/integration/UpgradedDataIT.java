package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import io.muster.storage.disk.FileDisk;
import io.muster.storage.memory.EarlierRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Both folders begin with the same entries of 0.2.0, which must replay in one as that release ran them, and in the other
 * as 0.3.0 did. They were made by {@code scripts/record-upgraded-data}.
 */
@Timeout(300)
class UpgradedDataIT {
    private static final Path RECORDED = Path.of("src/test/resources/data-after-tasks");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.2.0-then-0.3.0"})
    void aFolderHoldsWhatItsLastReleaseSaidAtEveryStart(String name) throws Exception {
        NodeProcess node = unpack(name);
        try {
            for (int start = 0; start < 2; start++) {
                node.start(JvmFlags.forOneOf(3, false), List.of());
                ReleasedFolders.vouchIfAsked(new Shell(folder), node.address());
                assertHoldsWhatWasRecorded(name, node.address());
                node.stop();
            }
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.2.0-then-0.3.0"})
    void soDoesItsSalvage(String name) throws Exception {
        Shell shell = new Shell(folder);
        Path file = folder.resolve("salvaged");
        shell.run("salvage", file, unpack(name).data()).succeeds();
        Path home = folder.resolve("new");
        shell.run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", home)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(home);
        try {
            shell.run("restore", file, "--cluster", cluster.addresses().getFirst())
                    .succeeds();
            assertHoldsWhatWasRecorded(name, cluster.addresses().getFirst());
        } finally {
            cluster.delete();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderThatAnEarlierReleaseLeftBlankJoinsLikeAnyOther(boolean diesAtTheCommit) throws Exception {
        Shell shell = new Shell(folder);
        Path home = folder.resolve("new");
        shell.run("local start --nodes 2 --port", SparePorts.reserve(), "--dir", home)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(home);
        NodeProcess node = new NodeProcess(1, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        try {
            shell.run("node --data", node.data(), "--listen", node.address()); // It begins a log, and lacks a cluster.
            try (FileDisk blank = new FileDisk(node.data())) {
                assertThat(EarlierRelease.startsOn(blank)).isFalse();
                EarlierRelease.leave(blank);
            }

            List<String> join = List.of("--join", cluster.addresses().getFirst());
            if (diesAtTheCommit) {
                shell.run("local stop --dir", home).succeeds();
                node.start(JvmFlags.forOneOf(3, false), join);
                List<Path> obstacles = obstructCommit(node);
                shell.run("local start --dir", home).succeeds();
                while (node.isRunning()) {
                    Thread.sleep(50);
                }
                for (Path obstacle : obstacles) {
                    Files.delete(obstacle);
                }
            }

            node.start(JvmFlags.forOneOf(3, false), join);

            shell.run("status --wait 60s --cluster", node.address()).succeeds();
            assertThat(node.data()).isDirectoryNotContaining("glob:**/trial-*");
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
            cluster.delete();
        }
    }

    /** Once the node waits to join, puts folders where its trial's segments would go. */
    private static List<Path> obstructCommit(NodeProcess node) throws Exception {
        while (!Files.readString(node.log()).contains("Waiting to join")) {
            Thread.sleep(50);
        }
        List<Path> obstacles = new ArrayList<>();
        try (var segments = Files.newDirectoryStream(node.data(), "trial-*log-*")) {
            for (Path segment : segments) {
                String name = segment.getFileName().toString();
                Path target = segment.resolveSibling(name.substring(name.indexOf("log-")));
                if (Files.notExists(target)) {
                    obstacles.add(Files.createDirectory(target));
                }
            }
        }
        return obstacles;
    }

    private NodeProcess unpack(String name) throws IOException {
        NodeProcess node = new NodeProcess(0, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        Files.createDirectories(node.data().getParent());
        ReleasedFolders.unpack(RECORDED.resolve(name + ".zip"), node.data());
        ReleasedFolders.giveOwnMark(node);
        return node;
    }

    private static void assertHoldsWhatWasRecorded(String name, String address) {
        try (Muster muster = Muster.builder().addresses(address).pinned().connect()) {
            assertThat(RECORDED.resolve(name + ".txt"))
                    .hasContent(muster.read("queue", "{run}jobs", "size") + " jobs, "
                            + muster.counter("{run}trees").get() + " trees");
        }
    }
}
