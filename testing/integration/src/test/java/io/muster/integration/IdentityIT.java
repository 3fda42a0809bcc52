package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.SparePorts;
import io.muster.client.Muster;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.map.Member;
import io.muster.placement.plan.Genesis;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.disk.FileDisk;
import io.muster.storage.log.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the simulator leaves out of identity: real links and folders, the commands, and their messages. */
@Timeout(300)
class IdentityIT extends LocalClusterFixture {
    private final List<Shell.Started> started = new ArrayList<>();

    @AfterEach
    @Override
    void deleteCluster() throws IOException {
        killNodes();
        Leftovers.clear(scratch);
    }

    private void killNodes() {
        started.forEach(Shell.Started::close);
    }

    @Test
    void aStrayCopyStopsAnOldOneIsNotTrustedAndTheCurrentOneIs() throws Exception {
        LocalCluster cluster = start(3);
        cluster.node(2).kill();
        Path stray = copyToAnotherMachine(cluster.node(2).data(), "stray");
        Path old = copyToAnotherMachine(cluster.node(2).data(), "old");
        cluster.start(2);
        cluster.awaitHealthy();
        Shell.Result twin = node(spareAddress(), stray).finish();
        assertThat(twin.status()).isEqualTo(2);
        assertThat(twin.err())
                .contains("another process is running as node 2, at "
                        + cluster.node(2).address());

        cluster.node(0).kill();
        cluster.node(2).kill();
        try (Shell.Started _ = node(cluster.node(2).address(), old)) {
            await(cluster, view -> view.statuses().containsKey(2));
            shell.run("trust-disk 2").fails(1, "refusing to vouch");
        }

        String moved = spareAddress();
        node(moved, copyToAnotherMachine(cluster.node(2).data(), "current"));
        await(cluster, view -> view.health().whyNotTrustDisk(2) == null);
        assertThat(shell.run("status").succeeds()).contains("`muster trust-disk " + moved + "`");
        Signals.freeze(cluster.node(1));
        try (Shell.Started vouching = shell.start("trust-disk", moved, "--cluster", moved)) {
            Thread.sleep(Survey.USUAL_TIMEOUT.multipliedBy(2)); // Its first survey takes the partner for dead.
            Signals.thaw(cluster.node(1));
            vouching.finish().succeeds();
        }
        assertNothingIsLost(cluster);
    }

    @Test
    void nodesFoundByOneCommandFindEachOtherElsewhereAndNeverPassForAnEarlierCluster() throws Exception {
        List<String> first = Stream.generate(IdentityIT::spareAddress).limit(2).toList();
        List<String> second = Stream.generate(IdentityIT::spareAddress).limit(2).toList();
        String[] founders = {"--cluster-id", "forest", "--founders", String.join(",", first)};
        startAll(first, "a", founders);
        try (Muster survivor = clientOf(first);
                Muster follower = clientOf(second)) {
            assertThat(survivor.counter("trees").incrementAndGet()).isEqualTo(1);

            killNodes();
            startAll(second, "a", "--join", second.getFirst());
            assertThat(follower.counter("trees").incrementAndGet()).isEqualTo(2);
            assertThat(follower.clusterId())
                    .isEqualTo(survivor.clusterId())
                    .get()
                    .asString()
                    .startsWith("forest:");

            killNodes();
            startAll(first, "b", founders);
            assertThatThrownBy(() -> survivor.counter("trees").incrementAndGet())
                    .hasMessageContaining("cluster is gone");
        }
    }

    @Test
    void aBlankFounderRejoinsAfterEveryProcessHasStopped() throws Exception {
        List<String> addresses =
                Stream.generate(IdentityIT::spareAddress).limit(3).toList();
        String[] founders = {"--cluster-id", "forest", "--founders", String.join(",", addresses)};
        startAll(addresses, "a", founders);
        try (Muster muster = clientOf(addresses)) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(1);

            killNodes();
            FileDisk.removeMark(scratch.resolve("a2"));
            PathUtils.deleteDirectory(scratch.resolve("a2"));
            startAll(addresses, "a", founders);

            new Shell(scratch)
                    .run("status --wait 2m --cluster", addresses.getFirst())
                    .succeeds();
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(2);
        }
    }

    @Test
    void aSoleFounderThatIsPreparedAgainRejoinsAndNoOtherBlankNodeTakesItsPlace() throws Exception {
        List<String> addresses =
                Stream.generate(IdentityIT::spareAddress).limit(3).toList();
        String founder = addresses.getFirst();
        String[] flags = {"--cluster-id", "forest", "--founders", founder};
        Shell.Started first = node(founder, scratch.resolve("founder"), flags);
        startAll(addresses.subList(1, 3), "a", "--join", founder);
        try (Muster muster = clientOf(addresses.subList(1, 3))) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(1);
        }
        new Shell(scratch).run("status --wait 2m --cluster", founder).succeeds();
        first.close();

        Shell.Started impostor = node(
                spareAddress(), scratch.resolve("impostor"), "--join", addresses.getLast(), "--advertise", founder);
        assertThat(Polling.await(
                        Duration.ofMinutes(1), Duration.ofMillis(100), () -> hasSaid(impostor, "Check --advertise")))
                .isTrue();

        Path blank = scratch.resolve("blank");
        initAsVersion010(blank, founder);
        node(founder, blank);
        try (Muster muster = clientOf(List.of(founder))) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(2);
        }
        assertThat(impostor.finish().err()).contains("another node is running at the advertised address");
    }

    @Test
    void theFounderOfAClusterThatGrewToTwoIsRefilledOnTheOperatorsWord() throws Exception {
        String founder = spareAddress();
        String other = spareAddress();
        String[] flags = {"--cluster-id", "forest", "--founders", founder};
        Shell operator = new Shell(scratch);
        Shell.Started first = node(founder, scratch.resolve("founder"), flags);
        node(other, scratch.resolve("other"), "--join", founder);
        try (Muster muster = clientOf(List.of(other))) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(1);
        }
        operator.run("status --wait 2m --cluster", other).succeeds();
        first.close();

        node(founder, scratch.resolve("blank"), flags);
        Survey survey = new Survey(List.of(other), Muster::builder, Survey.USUAL_TIMEOUT);
        Polling.await(
                Duration.ofMinutes(1),
                Duration.ofMillis(200),
                () -> survey.take().health().whyNotTrustDisk(1) == null);
        operator.run("trust-disk", other, "--cluster", other).succeeds();
        try (Muster muster = clientOf(List.of(founder))) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(2);
        }
    }

    @Test
    void aClusterOfOneWaitsAfterARebootUnlessItIsSaidToStayAlone() throws Exception {
        String address = spareAddress();
        Path data = scratch.resolve("only");
        Shell operator = new Shell(scratch).with("MUSTER_CLUSTER", address);
        node(address, data, "--cluster-id", "forest", "--founders", address);
        try (Muster muster = clientOf(List.of(address))) {
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(1);

            killNodes();
            FileDisk.removeMark(data);
            Shell.Started waiting = node(address, data);
            assertThat(Polling.await(
                            Duration.ofMinutes(1), Duration.ofMillis(100), () -> hasSaid(waiting, "muster trust-disk")))
                    .isTrue();
            operator.run("trust-disk", address).succeeds();
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(2);

            killNodes();
            FileDisk.removeMark(data);
            node(address, data, "--stays-alone");
            assertThat(muster.counter("trees").incrementAndGet()).isEqualTo(3);
        }
        Shell.Result joiner = node(spareAddress(), scratch.resolve("joiner"), "--join", address)
                .finish();
        assertThat(joiner.status()).isEqualTo(2);
        assertThat(joiner.err()).contains("--stays-alone");
    }

    @Test
    void statusIsNotHealthyAndOtherCommandsRefuseIfTheGivenNodesAreOfTwoClusters() throws Exception {
        List<String> addresses =
                Stream.generate(IdentityIT::spareAddress).limit(2).toList();
        for (String address : addresses) {
            node(
                    address,
                    scratch.resolve("a" + addresses.indexOf(address)),
                    "--cluster-id",
                    "forest",
                    "--founders",
                    address);
        }
        for (String address : addresses) {
            new Shell(scratch).run("status --wait 2m --cluster", address).succeeds();
        }
        Shell.Result both = new Shell(scratch).run("status --wait 1s --cluster", String.join(",", addresses));
        assertThat(both.status()).isEqualTo(1);
        assertThat(both.out()).contains("not healthy", "belongs to another cluster, forest:");
        for (String command : List.of("safe-to-stop 0", "drain 0", "trust-disk 0", "where trees")) {
            new Shell(scratch)
                    .run(command, "--cluster", String.join(",", addresses))
                    .fails(1, "two clusters");
        }
        new Shell(scratch)
                .run("call counter trees get --cluster", String.join(",", addresses))
                .fails(1, "is not the address of a member of the cluster that answered");
    }

    private static boolean hasSaid(Shell.Started node, String words) {
        return Uncheck.get(() -> Files.readString(node.out()) + Files.readString(node.err()))
                .contains(words);
    }

    private static void initAsVersion010(Path data, String address) throws Exception {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        try (FileDisk disk = new FileDisk(data)) {
            StoreThreads threads = new StoreThreads(tasks::add, tasks::add, tasks::add, tasks::add, Assertions::fail);
            Store store = new LogStore(disk, StoreSettings.defaults(), threads, new SplittableRandom());
            store.load();
            new NodeIdentity(0, Genesis.plan("forest", List.of(Member.of(0, address, "", "", "", "")))).found(store);
            store.flush();
            while (store.synced() < store.written()) {
                tasks.take().run();
            }
        }
    }

    private void startAll(List<String> addresses, String folderPrefix, String... flags) {
        addresses.forEach(address -> node(address, scratch.resolve(folderPrefix + addresses.indexOf(address)), flags));
    }

    private Shell.Started node(String address, Path data, String... flags) {
        Object[] words = Stream.concat(Stream.of(address, "--data", data), Stream.of(flags))
                .toArray();
        started.add(new Shell(scratch).start("node --listen", words));
        return started.getLast();
    }

    /** The copy names no mark, as none could be found on another machine. */
    private Path copyToAnotherMachine(Path data, String name) throws IOException {
        Path copy = scratch.resolve(name);
        PathUtils.copyDirectory(data, copy);
        Files.delete(copy.resolve("mark"));
        return copy;
    }

    private static Muster clientOf(List<String> addresses) {
        return Muster.builder()
                .addresses(addresses)
                .pinned()
                .deadline(Duration.ofMinutes(2))
                .build();
    }

    private static String spareAddress() {
        return "127.0.0.1:" + SparePorts.reserve();
    }
}
