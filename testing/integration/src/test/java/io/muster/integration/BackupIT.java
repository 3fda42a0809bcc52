package io.muster.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.client.NamespaceLimits;
import io.muster.integration.UserJars.Ledger;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One backup of three busy nodes, restored into other clusters. */
@Timeout(240)
class BackupIT {
    private static final int WORKERS = 16;
    private static final int COUNTERS = 40;
    private static final int FILLERS = 20_000;
    private static final byte[] LARGE = new byte[16 << 20];

    @TempDir
    static Path folder;

    private static Path file;
    private static Namespace oldRun;
    private static Namespace dropped;
    private static long[] doneBefore;

    /** Adds 1 to its counters in turn, so at any one instant they fall by at most 1 from the first to the last. */
    private static void step(Muster muster, int worker, long step) {
        assertThat(muster.counter(worker + "/" + step % COUNTERS).getAndIncrement())
                .isEqualTo(step / COUNTERS);
    }

    private static Muster worker(LocalCluster cluster, int worker) {
        return cluster.client().namespace("run").clientName("w" + worker).connect();
    }

    private static Shell shellOf(LocalCluster cluster) {
        return new Shell(folder).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
    }

    private static Shell.Result runManual(LocalCluster cluster, String command) throws Exception {
        String line = Files.readAllLines(Path.of("../../docs/backup.md")).stream()
                .filter(each -> each.startsWith("$ muster " + command))
                .findFirst()
                .orElseThrow();
        return shellOf(cluster).run(line.substring("$ muster ".length()).replace("nightly.backup", file.toString()));
    }

    @BeforeAll
    static void backUpUnderLoad() throws Exception {
        file = folder.resolve("nightly.backup");
        new SplittableRandom().nextBytes(LARGE);
        try (LocalCluster cluster = LocalCluster.create(folder.resolve("old"), 3);
                Muster muster = cluster.client().connect();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            shellOf(cluster)
                    .run("deploy", UserJars.ledger(folder, "ledger", "return total += amount;"))
                    .succeeds();
            fill(cluster, muster);
            AtomicBoolean going = new AtomicBoolean(true);
            List<AtomicLong> done =
                    Stream.generate(AtomicLong::new).limit(WORKERS).toList();
            List<Future<?>> workers = IntStream.range(0, WORKERS)
                    .<Future<?>>mapToObj(index -> threads.submit(() -> {
                        try (Muster own = worker(cluster, index)) {
                            while (going.get()) {
                                step(own, index, done.get(index).get());
                                done.get(index).incrementAndGet();
                            }
                        }
                    }))
                    .toList();
            try {
                Polling.await(
                        Duration.ofSeconds(30),
                        Duration.ofMillis(10),
                        () -> done.stream().allMatch(count -> count.get() > COUNTERS));
                doneBefore = done.stream().mapToLong(AtomicLong::get).toArray();
                assertThat(runManual(cluster, "backup").succeeds()).startsWith("Backed up");
            } finally {
                going.set(false);
            }
            for (Future<?> worker : workers) {
                worker.get();
            }
            // As a command that died would leave it.
            new Ranges(muster).changeAsync(0, Slots.COUNT, "pause", 1).join();
            assertThat(muster.counter("ada").getAndIncrement()).isEqualTo(2);
            runManual(cluster, "restore").fails(1, "not empty");
            cluster.node(0).kill();
            shellOf(cluster).run("salvage", file, cluster.node(0).data()).fails(1, "is a whole backup");
        }
    }

    @Test
    void anotherClustersBackupIsNotReplaced() throws Exception {
        long size = Files.size(file);
        try (LocalCluster empty = LocalCluster.create(folder.resolve("empty"), 1)) {
            runManual(empty, "backup").fails(1, "a backup of another cluster");
        }
        assertThat(file).hasSize(size);
    }

    @AfterAll
    static void deleteClusters() throws Exception {
        Leftovers.clear(folder);
    }

    private static void fill(LocalCluster cluster, Muster muster) {
        oldRun = muster.namespaces().create("run", Duration.ofHours(1));
        dropped = muster.namespaces().create("gone");
        muster.namespaces().drop(dropped);
        muster.value("large").set(LARGE);
        muster.object(Ledger.class, "book").proxy().add(7);
        muster.object(Ledger.class, "book").callAsync(ledger -> ledger.awaitTotal(8));
        muster.queue("jobs").takeAsync();
        IntStream.range(0, FILLERS)
                .mapToObj(i -> muster.map("wide").putAsync("key" + i, "value " + i))
                .toList()
                .forEach(CompletableFuture::join);
        try (Muster named = cluster.client().clientName("ada").connect()) {
            named.counter("ada").getAndIncrement();
            named.checkpoint(new byte[] {42});
            named.counter("ada").getAndIncrement();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 1})
    void aClusterOfAnotherSizeGetsOneInstantAndRerunsStayExactlyOnce(int nodes) throws Exception {
        try (LocalCluster cluster = LocalCluster.create(folder.resolve("new" + nodes), nodes)) {
            assertThat(runManual(cluster, "restore").succeeds()).startsWith("Restored");
            cluster.stop();
            cluster.startAll();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, WORKERS)
                        .mapToObj(index -> CompletableFuture.runAsync(() -> checkWorker(cluster, index), threads))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            checkTheRest(cluster);
            runManual(cluster, "restore").fails(1, "not empty");
        }
    }

    private static void checkWorker(LocalCluster cluster, int index) {
        try (Muster reader = cluster.client().namespace("run").connect();
                Muster rerun = worker(cluster, index)) {
            long[] counts = IntStream.range(0, COUNTERS)
                    .mapToLong(i -> reader.counter(index + "/" + i).get())
                    .toArray();
            long steps = LongStream.of(counts).sum();
            assertThat(steps).isGreaterThanOrEqualTo(doneBefore[index]);
            assertThat(counts)
                    .isEqualTo(IntStream.range(0, COUNTERS)
                            .mapToLong(i -> Math.ceilDiv(steps - i, COUNTERS))
                            .toArray());
            LongStream.range(0, steps + COUNTERS).forEach(step -> step(rerun, index, step));
            assertThat(reader.counter(index + "/0").get()).isEqualTo(counts[0] + 1);
        }
    }

    @Test
    void oneNamespaceComesBackBesideOthersAndItsRerunsStayExactlyOnce() throws Exception {
        try (LocalCluster cluster = LocalCluster.create(folder.resolve("serving"), 3);
                Muster muster = cluster.client().connect()) {
            Shell shell = shellOf(cluster);
            muster.counter("ada").addAndGet(7);
            shell.run("restore --namespace gone", file).fails(1, "has no namespace gone", "[run]");
            String token = shell.run("restore --namespace run", file).succeeds().strip();
            shell.run("restore --namespace run", file).fails(1, "has a namespace run");
            IntStream.range(0, WORKERS).parallel().forEach(index -> checkWorker(cluster, index));

            NamespaceLimits limits = muster.namespaces().limits().getFirst();
            assertThat(limits.namespace().token()).isEqualTo(token);
            assertThat(limits.timeLeft().orElseThrow()).isBetween(Duration.ofMinutes(50), Duration.ofHours(1));
            assertThat(muster.counter("ada").get()).isEqualTo(7);
            assertThat(muster.map("wide").size()).isZero();
            assertThat(shell.run("types").succeeds()).doesNotContain("ledger");

            shell.run("restore --namespace run --as earlier", file).succeeds();
            try (Muster earlier = cluster.client().namespace("earlier").connect();
                    Muster later = cluster.client().namespace("run").connect()) {
                assertThat(earlier.counter("0/0").get())
                        .isEqualTo(later.counter("0/0").get() - 1);
            }
            assertThat(muster.namespaces().list()).extracting(Namespace::name).containsOnly("run", "earlier");
        }
    }

    @Test
    void aNamespaceDoesNotTakeAnotherClustersTypeOfTheSameNameForItsOwn() throws Exception {
        Path books = folder.resolve("books.backup");
        Path original = UserJars.ledger(folder, "ledger", "return total += amount;");
        Path renamed = UserJars.build(folder, "Ledger", """
                    @SharedType("ledger") public interface Ledger { long add(long amount); }
                    class Book implements Ledger { long sum; public long add(long amount) { return sum += amount; } }
                    """);
        try (LocalCluster source = LocalCluster.create(folder.resolve("source"), 1)) {
            Shell shell = shellOf(source);
            shell.run("deploy", original).succeeds();
            shell.run("namespace create books").succeeds();
            shell.run("call ledger book add 7 --namespace books").succeeds();
            shell.run("backup", books).succeeds();
            shell.run("deploy", UserJars.ledger(folder, "ledger", "return total += 2 * amount;"))
                    .succeeds();
            shell.run("restore --namespace books --as again", books).succeeds();
            assertThat(shell.run("call ledger book add 1 --namespace again").succeeds())
                    .isEqualToIgnoringNewLines("9");

            shell.run("deploy --drop-fields", renamed).succeeds();
            shell.run("restore --namespace books --as third", books).fails(1, "has dropped the fields [total]");
            shell.run("deploy --drop-fields", original).succeeds();
            shell.run("restore --namespace books --as third", books).fails(1, "has dropped the fields [total]");
        }
        try (LocalCluster other = LocalCluster.create(folder.resolve("other"), 1)) {
            Shell shell = shellOf(other);
            shell.run("restore --namespace books", books).fails(1, "deploy it first");
            shell.run("deploy", renamed).succeeds();
            shell.run("restore --namespace books", books).fails(1, "another jar");
        }
        try (LocalCluster alike = LocalCluster.create(folder.resolve("alike"), 1)) {
            Shell shell = shellOf(alike);
            shell.run("deploy", original).succeeds();
            shell.run("restore --namespace books", books).succeeds();
            assertThat(shell.run("call ledger book add 1 --namespace books").succeeds())
                    .isEqualToIgnoringNewLines("8");
        }
    }

    @Test
    void aRestoredRunWasLastHeardOfAtTheBackup() throws Exception {
        Path runs = folder.resolve("runs.backup");
        Duration silence = Duration.ofSeconds(3);
        try (LocalCluster source = LocalCluster.create(folder.resolve("with-run"), 1);
                Muster muster = source.client().connect()) {
            long generation = muster.namespaces().create("night").generation();
            Thread.sleep(silence); // So that its clock is ahead of a new cluster's.
            onDirectory(muster, SystemTypes.NOTE_RUN, "night", generation, 1, "running", new byte[0]);
            Thread.sleep(silence.multipliedBy(2));
            shellOf(source).run("backup", runs).succeeds();
        }
        try (LocalCluster fresh = LocalCluster.create(folder.resolve("without-run"), 1);
                Muster muster = fresh.client().connect()) {
            shellOf(fresh).run("restore", runs).succeeds();
            List<?> run = (List<?>) ((List<?>) onDirectory(muster, SystemTypes.RUNS)).getFirst();
            assertThat((Long) run.getLast()).isGreaterThan(silence.toMillis());
        }
    }

    private static Object onDirectory(Muster muster, String method, Object... arguments) {
        return muster.call(SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, method, arguments);
    }

    /** A new generation is a random leap away, so only the saved directory shows which one it counts from. */
    private static void checkLastGeneration(LocalCluster cluster) throws Exception {
        Path again = folder.resolve("again.backup");
        shellOf(cluster).run("backup", again).succeeds();
        String saved = Files.readString(again, ISO_8859_1);
        Files.delete(again);
        ByteWriter lastAndLiving = new ByteWriter()
                .varint(dropped.generation())
                .varint(1)
                .text(oldRun.name())
                .varint(oldRun.generation());
        assertThat(saved.indexOf(new String(lastAndLiving.toArray(), ISO_8859_1)))
                .as("the place of a directory whose last generation is the dropped one")
                .isPositive();
    }

    private static void checkTheRest(LocalCluster cluster) throws Exception {
        checkLastGeneration(cluster);
        try (Muster muster = cluster.client().connect();
                Muster ada = cluster.client().clientName("ada").connect()) {
            assertThat(Arrays.equals((byte[]) muster.value("large").get(), LARGE))
                    .isTrue();
            assertThat(muster.map("wide").size()).isEqualTo(FILLERS);
            assertThat(muster.object(Ledger.class, "book").proxy().add(1)).isEqualTo(8);
            muster.queue("jobs").put("first");
            assertThat(muster.queue("jobs").poll()).isEqualTo("first");
            assertThat(ada.resume().orElseThrow()).containsExactly(42);
            assertThat(ada.counter("ada").getAndIncrement()).isEqualTo(1);
            assertThat(muster.counter("ada").get()).isEqualTo(2);
            assertThat(muster.namespaces().list())
                    .extracting(Namespace::generation)
                    .containsExactly(oldRun.generation());
            assertThat(muster.namespaces().create("gone").generation()).isGreaterThan(dropped.generation());
            assertThatThrownBy(() -> cluster.client()
                            .namespace(oldRun)
                            .deadline(Duration.ofSeconds(2))
                            .connect())
                    .isInstanceOf(MusterException.class)
                    .hasMessageContaining("cluster");
        }
    }

    @Test
    void aDamagedFileChangesNothingAndAKilledRestoreServesNothingUntilItIsRunAgain() throws Exception {
        try (LocalCluster cluster = LocalCluster.create(folder.resolve("interrupted"), 1);
                Muster muster = cluster.client().connect()) {
            Shell shell = shellOf(cluster);
            byte[] bytes = Files.readAllBytes(file);
            Path damaged = folder.resolve("damaged");
            shell.run("restore", Files.write(damaged, Arrays.copyOf(bytes, bytes.length - 12)))
                    .fails(1, "cut short");
            bytes[bytes.length / 2] ^= 1;
            shell.run("restore", Files.write(damaged, bytes)).fails(1, "damaged");
            shell.run("restore", Files.writeString(damaged, "notes")).fails(1, "not a Muster backup");
            assertThat(muster.map("wide").size()).isZero();

            Ranges ranges = new Ranges(muster);
            try (Shell.Started _ = shell.start("restore", file)) {
                assertThat(Polling.await(
                                Duration.ofSeconds(60),
                                Duration.ZERO,
                                () -> ranges.read(0, Slots.COUNT, "restore-status").stream()
                                        .anyMatch(group -> group.text("stage").equals("LOADING"))))
                        .isTrue();
            }
            shell.run("call map wide size").fails(1, "being restored");
            shell.run("namespace list").fails(1, "being restored");
            assertThat(shell.run("status").succeeds()).contains("not healthy", "`muster restore FILE`");
            assertThat(readiness(cluster)).isEqualTo(503);
            shell.run("restore", file).succeeds();
            assertThat(readiness(cluster)).isEqualTo(200);
            checkTheRest(cluster);
        }
    }

    private static int readiness(LocalCluster cluster) throws IOException {
        URI ready =
                URI.create("http://" + cluster.view().map().members().getFirst().http() + "/ready");
        var connection = (HttpURLConnection) ready.toURL().openConnection();
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }
}
