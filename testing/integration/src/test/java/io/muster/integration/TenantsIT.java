package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.client.Credentials;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.client.Namespace;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Teams and a monitor on one secured cluster. Their tokens are added while it runs. */
@Timeout(180)
class TenantsIT {
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Path credentials;

    @BeforeAll
    static void startAndAddTokens() throws Exception {
        Path folder = scratch.resolve("cluster");
        Shell shell = new Shell(scratch);
        shell.run("local start --secure --port " + SparePorts.reserve() + " --dir", folder)
                .succeeds();
        cluster = LocalCluster.open(folder);
        credentials = cluster.credentials().root();
        shell.run("secure --tenant vision-", credentials).succeeds();
        shell.run("secure --tenant speech-", credentials).succeeds();
        shell.run("secure --tenant greedy- --quota 8MiB", credentials).succeeds();
        shell.run("secure --tenant many-", credentials).succeeds();
        shell.run("secure --tenant vision-two-", credentials).fails(1, "nothing was added", "would share");
        shell.run("secure --tenant ../up", credentials).fails(1, "needs a prefix");
        shell.run("secure --monitor", credentials).succeeds();
        shell.run("secure --monitor", credentials).fails(1, "exists");
        for (NodeProcess node : cluster.nodes()) {
            eventually(
                    () -> Uncheck.get(() -> fetch("monitor", node, "/metrics")).equals("200"));
        }
    }

    @AfterAll
    static void stop() throws IOException {
        Leftovers.clear(scratch);
    }

    private static void eventually(BooleanSupplier holds) {
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(100), holds))
                .isTrue();
    }

    private static Credentials of(String holder) {
        return Credentials.read(credentials.resolve(holder));
    }

    private static Muster.Builder as(String holder) {
        return Muster.builder().addresses(cluster.addresses()).credentials(of(holder));
    }

    private static Shell shellOf(String holder) {
        return new Shell(scratch)
                .with("MUSTER_CLUSTER", String.join(",", cluster.addresses()))
                .with("MUSTER_CREDENTIALS", credentials.resolve(holder).toString());
    }

    private static Muster.Builder withRunToken(String holder, Namespace run) {
        return Muster.builder()
                .addresses(cluster.addresses())
                .credentials(Credentials.of(
                        credentials.resolve(holder + "/ca.pem"), of(holder).runToken(run)));
    }

    /** The HTTP status. */
    private static String fetch(String holder, NodeProcess node, String path) throws IOException {
        String token = Files.readString(credentials.resolve(holder + "/token")).strip();
        String url = "https://" + cluster.view().map().member(node.index()).http() + path;
        try {
            return Manual.run("curl", "-sk", "-o", "/dev/null", "-w", "%{http_code}", "-u", ":" + token, url);
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    private static void assertRefused(Status status, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        MusterException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    private static String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        for (NodeProcess node : cluster.nodes()) {
            all.append(Files.readString(node.log()));
        }
        return all.toString();
    }

    private static void report(Muster as, String name, Namespace run, String state) {
        as.call("$namespaces", "all", "note-run", name, run.generation(), 1, state, new byte[1]);
    }

    private static Object reportOf(Muster as, String name, Namespace run) {
        return as.read("$namespaces", "all", "run-report", name, run.generation());
    }

    @Test
    void onlyAnOperatorNamesARestoredNamespaceAndItsTenantThenReachesIt() {
        try (Muster operator = as("operator").connect();
                Muster worker = as("worker").connect();
                Muster vision = as("tenant-vision").connect()) {
            Namespace made = operator.namespaces().create("$restoring-test");
            Namespace named = new Namespace(made.clusterId(), "vision-restored", made.generation());
            Object[] arguments = {made.name(), made.generation(), named.name(), Long.MAX_VALUE, Long.MAX_VALUE};
            for (String address : cluster.addresses()) {
                try (Muster early =
                        as("tenant-vision").addresses(address).pinned().connect()) {
                    early.namespaces().create("vision-early-" + address); // Its relay lists the names.
                }
            }
            assertRefused(Status.DENIED, () -> worker.call("$namespaces", "all", "rename", arguments));
            assertRefused(Status.DENIED, () -> vision.call("$namespaces", "all", "rename", arguments));
            operator.call("$namespaces", "all", "rename", arguments);
            try (Muster own = as("tenant-vision").namespace(named).connect()) {
                assertThat(own.counter("n").incrementAndGet()).isOne();
            }
            assertRefused(
                    Status.FAILED,
                    () -> operator.call("$namespaces", "all", "rename", named.name(), 0, "speech-x", 9, 1 << 20));
            vision.namespaces().list().stream()
                    .filter(each -> each.name().matches("vision-(early|restored).*"))
                    .forEach(vision.namespaces()::drop);
        }
    }

    @Test
    void aRunsRecordIsOnlyForItsTenantItsOwnTokenAndMonitors() throws Exception {
        try (Muster vision = as("tenant-vision").connect();
                Muster speech = as("tenant-speech").connect();
                Muster monitor = as("monitor").connect()) {
            Namespace earlier = speech.namespaces().create("speech-watched");
            report(speech, earlier.name(), earlier, "failed");
            speech.namespaces().drop(earlier);
            Namespace own = speech.namespaces().create("speech-watched");
            Namespace theirs = vision.namespaces().create("vision-watched");
            report(vision, theirs.name(), theirs, "finished");
            try (Muster worker = withRunToken("tenant-speech", own).connect()) {
                report(worker, own.name(), own, "cancelled");
                for (Namespace other : List.of(earlier, theirs)) {
                    for (String name : List.of(own.name(), other.name())) {
                        assertRefused(Status.DENIED, () -> report(worker, name, other, "running"));
                        assertRefused(Status.DENIED, () -> reportOf(worker, name, other));
                    }
                }
                assertRefused(Status.DENIED, () -> worker.call("$namespaces", "all", "runs"));
            }
            assertRefused(Status.DENIED, () -> reportOf(speech, theirs.name(), theirs));
            assertRefused(Status.DENIED, () -> report(speech, theirs.name(), theirs, "running"));
            assertRefused(Status.FAILED, () -> report(speech, own.name(), theirs, "running"));
            assertRefused(Status.DENIED, () -> report(monitor, theirs.name(), theirs, "running"));
            assertThat(reportOf(speech, own.name(), theirs)).isNull();

            assertThat(shellOf("tenant-speech").run("runs").succeeds())
                    .contains("speech-watched\tcancelled", "speech-watched\tfailed")
                    .doesNotContain("vision");
            assertThat(shellOf("monitor").run("runs").succeeds())
                    .contains("speech-watched\tcancelled", "vision-watched\tfinished");
            speech.namespaces().drop(own);
            vision.namespaces().drop(theirs);
        }
    }

    @Test
    void aTenantNeitherReadsNorDropsAnothersRun() throws Exception {
        try (Muster vision = as("tenant-vision").connect();
                Muster speech = as("tenant-speech").connect()) {
            Namespace theirs = vision.namespaces().create("vision-night");
            Namespace own = speech.namespaces().create("speech-night");
            Namespace renamed = new Namespace(own.clusterId(), own.name(), theirs.generation());
            try (Muster owner = as("tenant-vision").namespace(theirs).connect()) {
                owner.value("secret").set("ours");
                for (Muster.Builder way : List.of(
                        as("tenant-speech"),
                        as("tenant-speech").namespace(theirs),
                        as("tenant-speech").namespace("vision-night"),
                        as("tenant-speech").namespace(renamed),
                        as("tenant-speech").namespace(theirs).clientName("w0"),
                        withRunToken("tenant-speech", theirs),
                        withRunToken("tenant-speech", renamed))) {
                    try (Muster stranger = way.build()) {
                        assertRefused(
                                Status.DENIED, () -> stranger.value("secret").get());
                    }
                    try (Muster stranger = way.build()) {
                        assertRefused(
                                Status.DENIED, () -> stranger.value("secret").set("spoiled"));
                    }
                }
                assertRefused(Status.DENIED, () -> speech.namespaces().create("vision-day"));
                assertRefused(Status.DENIED, () -> speech.namespaces().drop(theirs));
                assertRefused(Status.DENIED, () -> speech.namespaces().setQuota(theirs, 1 << 20));
                assertRefused(Status.DENIED, () -> speech.namespaces().extend(theirs, null));
                assertRefused(Status.DENIED, () -> speech.read("$range", "0", "waiting"));
                shellOf("tenant-speech").run("barriers").fails(1, "ask an operator");
                assertThat(speech.namespaces().drop(renamed)).isFalse();
                assertThat(speech.namespaces().list()).containsExactly(own);
                assertThat(shellOf("tenant-speech").run("namespace list").succeeds())
                        .contains("speech-night")
                        .doesNotContain("vision");
                assertThat(fetch("tenant-speech", cluster.node(0), "/metrics")).isEqualTo("403");
                assertThat(owner.value("secret").get()).isEqualTo("ours");
            }
        }
    }

    @Test
    void aTenantsWorkersUseEveryNodeUntilItsLoggedDrop() throws Exception {
        try (Muster driver = as("tenant-vision").connect()) {
            Namespace run = driver.namespaces().create("vision-two\nlines");
            for (String address : cluster.addresses()) {
                try (Muster worker = withRunToken("tenant-vision", run)
                        .addresses(address)
                        .pinned()
                        .clientName(address)
                        .connect()) {
                    worker.counter("trees").incrementAndGet();
                    worker.checkpoint(new byte[] {1});
                }
            }
            shellOf("tenant-vision").run("status").succeeds();
            try (Muster inside = as("tenant-vision").namespace(run).connect()) {
                assertThat(inside.counter("trees").get()).isEqualTo(3);
                driver.namespaces().setQuota(run, 5 << 20);
                assertThat(driver.namespaces().drop(run)).isTrue();
                assertRefused(Status.NO_NAMESPACE, () -> inside.counter("trees").get());
            }
            Namespace toCome = new Namespace(run.clusterId(), "vision-later", run.generation() + 100_000);
            try (Muster early = as("tenant-vision").namespace(toCome).build()) {
                assertRefused(Status.NO_NAMESPACE, () -> early.counter("trees").incrementAndGet());
            }
        }
        String token =
                Files.readString(credentials.resolve("tenant-vision/token")).strip();
        String digest = Manual.run("bash", "-c", "printf %s " + token + " | sha256sum");
        String asker = ", asked by the tenant vision- (token " + digest.substring(0, 8) + ") from 127.0.0.1:";
        eventually(() -> Uncheck.get(TenantsIT::logs).contains("\"vision-two?lines\" is to be dropped" + asker));
        eventually(() -> Uncheck.get(TenantsIT::logs).contains("is to have a quota of 5242880 bytes" + asker));
        assertThat(logs()).doesNotContain(token);
    }

    private static boolean grows(Muster muster) {
        try {
            muster.queue("pile").put(new byte[1000]);
            return true;
        } catch (MusterException e) {
            assertThat(e.status()).isEqualTo(Status.FULL);
            return false;
        }
    }

    private static void changeQuota(String from, String to) throws IOException {
        Path file = cluster.credentials().limitedTokens();
        Files.writeString(file, Files.readString(file).replace("greedy- " + from, "greedy- " + to));
    }

    @Test
    void aTenantsNamespacesShareAQuotaThatOnlyItsLineLifts() throws Exception {
        try (Muster driver = as("tenant-greedy").connect();
                Muster worker = as("worker").connect();
                Muster first = as("tenant-greedy")
                        .namespace(driver.namespaces().create("greedy-1"))
                        .connect();
                Muster second = as("tenant-greedy")
                        .namespace(driver.namespaces().create("greedy-2", null, 1L << 40))
                        .connect();
                Muster other = as("worker")
                        .namespace(worker.namespaces().create("modest"))
                        .connect()) {
            for (int i = 0; i < 3; i++) {
                first.value("v" + i).set(MEBIBYTE);
                second.value("v" + i).set(MEBIBYTE);
            }
            first.value("last").set(new byte[3 << 20]);
            eventually(() -> !grows(first) && !grows(second));
            assertThat(grows(other)).isTrue();
            assertThat(shellOf("tenant-greedy").run("namespace list").succeeds().lines())
                    .hasSize(2)
                    .allMatch(row -> row.endsWith("OVER its quota of 8.0 MiB"));
            assertThat(shellOf("worker").run("namespace list").succeeds()).contains("OVER its tenant's quota");

            shellOf("tenant-greedy").run("namespace quota greedy-1 --none").succeeds();
            Thread.sleep(500);
            assertThat(grows(first)).isFalse();

            changeQuota("8MiB", "1GiB");
            eventually(() -> grows(first) && grows(second));
            changeQuota("1GiB", "7MiB");
            eventually(() -> !grows(second));
            driver.namespaces().drop("greedy-1");
            eventually(() -> grows(second));

            changeQuota("7MiB", "2MiB");
            eventually(() -> !grows(second));
            cluster.stop();
            changeQuota("2MiB", "unlimited");
            cluster.startAll();
            cluster.awaitHealthy();
            eventually(() -> grows(second));
        }
    }

    @Test
    void aTenantLeavesNamesForTheOthers() {
        try (Muster driver =
                as("tenant-many").addresses(cluster.node(0).address()).pinned().connect()) {
            IntStream.range(0, 1000)
                    .mapToObj(i -> driver.namespaces().createAsync("many-" + i))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(driver.namespaces().list()).hasSize(1000);
            assertRefused(Status.TOO_LARGE, () -> driver.namespaces().create("many-more"));
            driver.namespaces().drop("many-7");
            driver.namespaces().create("many-more");
        }
    }

    @Test
    void aMonitorOnlyLooks() throws Exception {
        Shell monitor = shellOf("monitor");
        try (Muster worker = as("worker").connect()) {
            Namespace run = worker.namespaces().create("watched");
            monitor.run("status").succeeds();
            monitor.run("explain watched").succeeds();
            assertThat(monitor.run("namespace list").succeeds()).contains("watched");
            for (String line : List.of(
                    "namespace drop watched",
                    "namespace create more",
                    "namespace quota watched 1MiB",
                    "call counter trees get",
                    "call counter trees add 1 --namespace " + run.token())) {
                monitor.run(line).fails(1, "a monitor's token");
            }
            try (Muster signed = withRunToken("monitor", run).build()) {
                assertRefused(Status.DENIED, () -> signed.counter("trees").get());
            }
        }
        assertThat(fetch("monitor", cluster.node(0), "/status.json")).isEqualTo("403");
    }
}
