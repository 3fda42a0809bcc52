package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import io.muster.server.net.Address;
import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Data folders that released versions wrote must open whole. Add one for each new format, and never rewrite one. */
@Timeout(300)
class ReleasedDataIT {
    /** Made by {@code scripts/record-0.1.0-data} and {@code scripts/record-released-data}. */
    enum Release {
        V0_1_0("0.1.0", "127.12.0.%d:10500"),
        V0_2_0("0.2.0", "127.12.1.%d:15000"),
        FORMAT_3("format-3", "127.12.1.%d:15000"),
        FORMAT_4("format-4", "127.12.1.%d:15000"),
        FORMAT_5("format-5", "127.12.1.%d:15000"),
        FORMAT_6("format-6", "127.12.1.%d:15000"),
        FORMAT_7("format-7", "127.12.1.%d:15000"),
        V0_7_0("0.7.0", "127.12.1.%d:15000");

        private final String version;
        private final String addresses;

        Release(String version, String addresses) {
            this.version = version;
            this.addresses = addresses;
        }

        Path file(String name) {
            return Path.of("src/test/resources/data-" + version + "-clusters", name);
        }

        Address address(int node) {
            return Address.parse(addresses.formatted(node + 1));
        }

        /** The recordings up to format 4 also have the answers to named workers' reruns, which are now refused. */
        void assertAnswers(String cluster, String name) throws IOException {
            List<String> answers = new ArrayList<>(RecordedCalls.question(cluster, this == V0_1_0));
            if (this != V0_1_0) {
                answers.addAll(RecordedRounds.question(cluster));
            }
            if (compareTo(FORMAT_7) >= 0) {
                answers.addAll(RecordedBatches.question(cluster));
            }
            List<String> recorded = Files.readAllLines(file(name + ".txt"));
            if (compareTo(FORMAT_4) > 0) {
                assertThat(answers).isEqualTo(recorded);
                return;
            }
            assertThat(recorded).containsAll(answers).containsSubsequence(answers);
            // A namespace that is not listed gives no answer, rather than a wrong one.
            assertThat(answers)
                    .containsAll(recorded.stream()
                            .filter(line -> !line.contains(" = "))
                            .toList());
            assertKeepsLeasesAndNoTakers(cluster);
            // Those of 0.1.0 have just used chosen numbers.
            assertRefusesHalfDoneWorkers(cluster, this == V0_1_0 ? Status.CONFLICT : Status.EXPIRED);
        }
    }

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
        ReleasedFolders.giveOwnMark(node);
        node.start(JvmFlags.forOneOf(3, false), List.of());
        try (Muster muster = clientOf(node).connect();
                Muster night = clientOf(node).namespace("night").connect();
                Muster ada = clientOf(node).clientName("ada").connect();
                Muster bob = clientOf(node).clientName("bob").connect()) {
            assertThat(ada.withSequence(1).call("counter", "trees", "add", 41)).isEqualTo(41L);
            assertThatThrownBy(() -> ada.call("counter", "trees", "add", 41)).hasMessageContaining("chosen numbers");
            assertThat(muster.counter("trees").get()).isEqualTo(42);
            assertThat(night.counter("trees").get()).isEqualTo(5);
            assertThat(muster.map("stats").getLongs("root")).containsExactly(11, 22, 33);
            assertThat(muster.read("latch", "done", "count")).isEqualTo(1L);
            assertThat(muster.read("value", "best", "get")).isEqualTo("oak");
            assertThat(muster.read("queue", "work", "peek")).isEqualTo(7L);
            assertThat(muster.read("semaphore", "slots", "available")).isEqualTo(1L);
            assertThat(muster.barrier("step", 2).await()).isZero();
            assertThat(bob.withSequence(1).barrier("step", 2).await()).isZero();
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
        }
    }

    /** An ordinary one has every kind of call in logs and in snapshots. The others were forced back past splits, which node 0 missed. */
    @ParameterizedTest
    @CsvSource({
        "V0_1_0, ordinary, 3",
        "V0_1_0, forced, 3",
        "V0_1_0, ceded, 6",
        "V0_2_0, ordinary, 3",
        "FORMAT_3, ordinary, 3",
        "FORMAT_4, ordinary, 3",
        "FORMAT_5, ordinary, 3",
        "FORMAT_6, ordinary, 3",
        "FORMAT_7, ordinary, 3"
    })
    void aClusterAnswersAsItsReleaseDid(Release release, String name, int size) throws Exception {
        ReleasedFolders.unpack(release.file(name + ".zip"), folder.resolve("unpacked"));
        List<NodeProcess> nodes = IntStream.range(0, size)
                .mapToObj(i -> new NodeProcess(i, folder, release.address(i)))
                .toList();
        String addresses = nodes.stream().map(NodeProcess::address).collect(Collectors.joining(","));
        // The addresses are part of the data, so builds that share a machine take turns.
        Path turn = Path.of(System.getProperty("java.io.tmpdir"), "muster-data-" + release.address(0) + ".lock");
        try (FileChannel channel = FileChannel.open(turn, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            try {
                for (NodeProcess node : nodes) {
                    Files.move(
                            folder.resolve("unpacked/node-" + node.index()),
                            Files.createDirectories(node.data()),
                            StandardCopyOption.REPLACE_EXISTING);
                    ReleasedFolders.giveOwnMark(node);
                }
                startAll(nodes, release == Release.FORMAT_4);
                if (release.compareTo(Release.FORMAT_3) >= 0) {
                    vouchForCopies(addresses);
                }
                new Shell(folder).run("status --wait 60s --cluster", addresses).succeeds();
                release.assertAnswers(addresses, "answers");
                String token = release == Release.V0_1_0
                        ? name + "/early/2"
                        : Files.readString(release.file("token.txt")).strip();
                try (Muster muster =
                        Muster.builder().addresses(addresses).namespace(token).connect()) {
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

    @ParameterizedTest
    @EnumSource
    void aBackupIsRestoredAsItsReleaseDid(Release release) throws Exception {
        assertRestores(release, release.file("ordinary.backup"));
    }

    /** The lone folder has all its calls in its log. The ceded ones disagree, since one of them missed a force. */
    @ParameterizedTest
    @CsvSource({
        "V0_1_0, ordinary, 1",
        "V0_1_0, ceded, 6",
        "V0_2_0, ordinary, 3",
        "FORMAT_3, ordinary, 3",
        "FORMAT_4, ordinary, 3",
        "FORMAT_5, ordinary, 3",
        "FORMAT_6, ordinary, 3",
        "FORMAT_7, ordinary, 3"
    })
    void salvagedFoldersGiveWhatTheirBackupGave(Release release, String name, int count) throws Exception {
        ReleasedFolders.unpack(release.file(name + ".zip"), folder.resolve("unpacked"));
        Path file = folder.resolve("salvaged");
        Stream<Path> folders = IntStream.range(0, count).mapToObj(i -> folder.resolve("unpacked/node-" + i));
        new Shell(folder)
                .run("salvage", Stream.concat(Stream.of(file), folders).toArray())
                .succeeds();
        assertRestores(release, file);
    }

    private void startAll(List<NodeProcess> nodes, boolean lastIsLate) throws IOException {
        Path data = nodes.getFirst().data();
        Map<Path, Integer> before = ReleasedFolders.hashesOf(data);
        IOStream.adapt(nodes.subList(0, nodes.size() - (lastIsLate ? 1 : 0)).parallelStream())
                .forEach(node -> node.start(JvmFlags.forOneOf(nodes.size(), false), List.of()));
        if (lastIsLate) {
            BooleanSupplier isNamed = () -> Assertions.assertDoesNotThrow(() -> new Shell(folder)
                    .run("status --cluster", nodes.getFirst().address())
                    .out()
                    .contains("the upgrade waits for " + nodes.getLast().address()));
            assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(200), isNamed))
                    .isTrue();
            assertThat(ReleasedFolders.hashesOf(data)).isEqualTo(before);
            nodes.getLast().start(JvmFlags.forOneOf(nodes.size(), false), List.of());
        }
    }

    private void assertRestores(Release release, Path backup) throws Exception {
        Shell shell = new Shell(folder);
        Path home = folder.resolve("new");
        shell.run("local start --nodes 1 --port", SparePorts.reserve(), "--dir", home)
                .succeeds();
        LocalCluster cluster = LocalCluster.open(home);
        try {
            String address = cluster.addresses().getFirst();
            shell.run("restore", backup, "--cluster", address).succeeds();
            release.assertAnswers(address, "restored");
        } finally {
            cluster.delete();
        }
    }

    private static void assertRefusesHalfDoneWorkers(String cluster, Status status) {
        for (String namespace : List.of("early", "late")) {
            for (String name : List.of("mapping", "saving")) {
                try (Muster worker = Muster.builder()
                        .addresses(cluster)
                        .namespace(namespace)
                        .clientName(name)
                        .connect()) {
                    assertThat(worker.resume()
                                    .map(state -> new String(state, StandardCharsets.UTF_8))
                                    .orElse(""))
                            .isEqualTo(name.equals("saving") ? "half" : "");
                    assertThatThrownBy(() -> worker.call("counter", "saved", "add", 10))
                            .as("%s in %s", name, namespace)
                            .isInstanceOfSatisfying(
                                    MusterException.class,
                                    refusal -> assertThat(refusal.status()).isEqualTo(status));
                }
            }
        }
    }

    /** Both permits were held, and a take and an acquire were waiting. */
    private static void assertKeepsLeasesAndNoTakers(String cluster) {
        for (String namespace : List.of("early", "late")) {
            try (Muster muster =
                    Muster.builder().addresses(cluster).namespace(namespace).connect()) {
                muster.call("queue", "idle", "put", "item");
                assertThat(muster.queue("idle").poll()).isEqualTo("item");
                assertThat(muster.read("semaphore", "busy", "available")).isEqualTo(0L);
                assertThat(muster.semaphore("busy").release(1)).isTrue();
                assertThat(muster.read("semaphore", "busy", "available")).isEqualTo(1L);
            }
        }
    }

    /** From this format on, a folder knows that its files have been copied. */
    private void vouchForCopies(String addresses) {
        Shell shell = new Shell(folder);
        BooleanSupplier hasVouched = () -> Assertions.assertDoesNotThrow(
                () -> shell.run("trust-disk --all --cluster", addresses).status() == 0);
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(200), hasVouched))
                .isTrue();
    }

    private static Muster.Builder clientOf(NodeProcess node) {
        return Muster.builder().addresses(node.address()).pinned();
    }
}
