package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import io.muster.storage.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data folders that released versions wrote must open whole. Add one for each new format, and never rewrite one. */
@Timeout(300)
class ReleasedDataIT {
    /** Made by {@code scripts/record-0.1.0-data}. */
    private static final Path CLUSTERS = Path.of("src/test/resources/data-0.1.0-clusters");

    @TempDir
    Path folder;

    /** One node's folder. The last change to the counter and to the map is in its log, and the rest in snapshots. */
    @Test
    @Timeout(120)
    void aFolderOfVersion010OpensWithItsObjectsRecordsAndWaiters() throws Exception {
        NodeProcess node = new NodeProcess(0, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        Files.createDirectories(node.data());
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/data-0.1.0"))) {
            for (Path file : files.toList()) {
                Files.copy(file, node.data().resolve(file.getFileName()));
            }
        }
        giveOwnMark(node);
        node.start(JvmFlags.forOneOf(3, false), List.of());
        try (Muster muster = clientOf(node).connect();
                Muster night = clientOf(node).namespace("night").connect();
                Muster ada = clientOf(node).clientName("ada").connect();
                Muster bob = clientOf(node).clientName("bob").connect()) {
            assertThat(ada.call("counter", "trees", "add", 41)).isEqualTo(41L);
            assertThat(muster.counter("trees").get()).isEqualTo(42);
            assertThat(night.counter("trees").get()).isEqualTo(5);
            assertThat(muster.map("stats").getLongs("root")).containsExactly(11, 22, 33);
            assertThat(muster.read("latch", "done", "count")).isEqualTo(1L);
            assertThat(muster.read("value", "best", "get")).isEqualTo("oak");
            assertThat(muster.read("queue", "work", "peek")).isEqualTo(7L);
            assertThat(muster.read("semaphore", "slots", "available")).isEqualTo(1L);
            assertThat(muster.barrier("step", 2).await()).isZero();
            assertThat(bob.barrier("step", 2).await()).isZero();
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
        }
    }

    /** The first has every kind of call in logs and in snapshots. The others were forced back past splits, which node 0 missed. */
    @ParameterizedTest
    @CsvSource({"ordinary, 3", "forced, 3", "ceded, 6"})
    void aClusterOfVersion010AnswersAsThatVersionDid(String name, int size) throws Exception {
        unpack(name);
        List<NodeProcess> nodes = IntStream.range(0, size)
                .mapToObj(i -> new NodeProcess(i, folder, new Address("127.12.0." + (i + 1), 10500)))
                .toList();
        String addresses = nodes.stream().map(NodeProcess::address).collect(Collectors.joining(","));
        // The addresses are part of the data, so builds that share a machine take turns.
        Path turn = Path.of(System.getProperty("java.io.tmpdir"), "muster-released-data.lock");
        try (FileChannel channel = FileChannel.open(turn, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            try {
                for (NodeProcess node : nodes) {
                    Files.move(
                            folder.resolve("unpacked/node-" + node.index()),
                            Files.createDirectories(node.data()),
                            StandardCopyOption.REPLACE_EXISTING);
                    giveOwnMark(node);
                }
                IOStream.adapt(nodes.parallelStream())
                        .forEach(node -> node.start(JvmFlags.forOneOf(size, false), List.of()));
                new Shell(folder).run("status --wait 60s --cluster", addresses).succeeds();
                assertAnswers(addresses, "answers");
                try (Muster muster = Muster.builder()
                        .addresses(addresses)
                        .namespace(name + "/early/2")
                        .connect()) {
                    assertThat(muster.counter("chained").get())
                            .as("through a token of that version")
                            .isEqualTo(2);
                }
            } finally {
                for (NodeProcess node : nodes) {
                    node.kill();
                    FileDisk.removeMark(node.data());
                }
            }
        }
    }

    @Test
    void aBackupOfVersion010IsRestoredAsThatVersionDid() throws Exception {
        assertRestores(CLUSTERS.resolve("ordinary.backup"));
    }

    /** The first has all its calls in its log. The others disagree, since one of them missed a force. */
    @ParameterizedTest
    @CsvSource({"ordinary, 1", "ceded, 6"})
    void salvagedFoldersOfVersion010GiveWhatItsBackupGave(String name, int count) throws Exception {
        unpack(name);
        Path file = folder.resolve("salvaged");
        Stream<Path> folders = IntStream.range(0, count).mapToObj(i -> folder.resolve("unpacked/node-" + i));
        new Shell(folder)
                .run("salvage", Stream.concat(Stream.of(file), folders).toArray())
                .succeeds();
        assertRestores(file);
    }

    private void assertRestores(Path backup) throws Exception {
        Shell shell = new Shell(folder);
        Path home = folder.resolve("new");
        shell.run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", home)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(home);
        try {
            String address = cluster.addresses().getFirst();
            shell.run("restore", backup, "--cluster", address).succeeds();
            assertAnswers(address, "restored");
        } finally {
            cluster.delete();
        }
    }

    /** Otherwise another build's run of the same folder on this machine would make this one an old copy. */
    private static void giveOwnMark(NodeProcess node) throws IOException {
        Files.writeString(node.data().resolve("mark"), UUID.randomUUID().toString());
    }

    private void unpack(String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(CLUSTERS.resolve(name + ".zip"));
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, Path.of(folder + "/unpacked" + file));
            }
        }
    }

    private static void assertAnswers(String addresses, String name) {
        assertThat(CLUSTERS.resolve(name + ".txt")).hasContent(String.join("\n", RecordedCalls.question(addresses)));
    }

    private static Muster.Builder clientOf(NodeProcess node) {
        return Muster.builder().addresses(node.address()).pinned();
    }
}
