package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import io.muster.placement.map.Member;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Drains that cannot finish, and those that a signal begins. */
@Timeout(240)
class DrainIT extends LocalClusterFixture {
    @Test
    void nodesThatDrainOnStopLeaveTogetherUntilThreeRemain() throws Exception {
        LocalCluster cluster = start(5, new Shell(scratch).with("MUSTER_DRAIN_ON_STOP", "true"));
        List<NodeProcess> leaving = List.of(cluster.node(0), cluster.node(1));
        leaving.forEach(node -> node.process().orElseThrow().destroy());
        await(cluster, _ -> leaving.stream().noneMatch(NodeProcess::isRunning));
        assertThat(cluster.view().map().members()).extracting(Member::id).containsExactly(2, 3, 4);

        cluster.node(2).stop();
        assertThat(cluster.node(2).log()).content().contains("the cluster has no node to spare");
        assertNothingIsLost(cluster);
    }

    @Test
    void aNodeThatCannotDrainBesideADeadOneStopsAndSaysWhy() throws Exception {
        LocalCluster cluster = start(5, new Shell(scratch).with("MUSTER_DRAIN_ON_STOP", "true"));
        cluster.node(4).kill();
        await(cluster, view -> view.health().stuckGroups().isEmpty());

        cluster.node(3).process().orElseThrow().destroy();

        Polling.await(
                Duration.ofMinutes(2),
                Duration.ofMillis(200),
                () -> !cluster.node(3).isRunning());
        assertThat(cluster.node(3).isRunning()).isFalse();
        assertThat(cluster.node(3).log()).content().contains(cluster.node(4).address() + " does not answer");
    }

    @Test
    void aWholeClusterThatDrainsOnStopStillStops() throws Exception {
        LocalCluster cluster = start(4, new Shell(scratch).with("MUSTER_DRAIN_ON_STOP", "true"));
        List<NodeProcess> nodes = IntStream.range(0, 4).mapToObj(cluster::node).toList();
        nodes.forEach(node -> node.process().orElseThrow().destroy());
        Polling.await(
                Duration.ofMinutes(2),
                Duration.ofMillis(200),
                () -> nodes.stream().noneMatch(NodeProcess::isRunning));
        assertThat(nodes).noneMatch(NodeProcess::isRunning);

        shell.run("local start --dir", folder).succeeds();
        assertNothingIsLost(cluster);
    }

    @Test
    void aDrainIsRefusedUntilTheOtherNodesHaveRoomForTheData() throws Exception {
        LocalCluster cluster = start(4, new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xmx256m"));
        try (Muster muster = cluster.client().connect()) {
            // 110 MiB: more than one node's 104 MiB, of which four nodes hold three quarters each.
            IntStream.range(0, 1150).forEach(i -> muster.value("v" + i).set(new byte[100_000]));
            shell.run("drain 3").fails(1, "would hold about", "room for 104 MiB");
            assertThat(cluster.view().map().members()).allMatch(member -> member.state() == Member.State.ACTIVE);

            IntStream.range(0, 1000).forEach(i -> muster.value("v" + i).delete());
        }
        assertThat(shell.run("drain 3").succeeds()).contains("removed");
        assertNothingIsLost(cluster);
    }

    @Test
    void anOutvotedCopyFailsStatusWhileItsNodeIsDownUntilThatIsDrained() throws Exception {
        LocalCluster cluster = start(4);
        cluster.node(3).kill();
        Files.createFile(cluster.node(3).data().resolve("outvoted-snapshot-0-0123456789abcdef"));
        shell.run("local start --dir", folder).succeeds();
        shell.run("drain 3").fails(1, "it keeps outvoted-snapshot-0");
        await(
                cluster,
                view -> view.member("3").keepsOutvotedCopy()
                        && view.statuses().values().stream()
                                .allMatch(status ->
                                        status.mapVersion() >= view.member("3").changedAt()));

        cluster.node(3).kill();

        var status = shell.run("status");
        assertThat(status.out()).contains("node 3 does not answer, and keeps an outvoted-* file");
        assertThat(status.status()).isEqualTo(1);

        await(cluster, view -> view.whyUnsafeToDrain(view.member("3")) == null);
        shell.run("drain 3").succeeds();
        shell.run("status").succeeds();
    }

    @Test
    void aDrainThatIsCancelledElsewhereEndsItsCommand() throws Exception {
        LocalCluster cluster = start(5);
        cluster.node(4).kill(); // Moves that need this node wait, so the drain cannot finish first.
        await(cluster, view -> view.health().stuckGroups().isEmpty());

        try (Shell.Started drain = shell.start("drain 3")) {
            await(cluster, view -> view.member("3").state() == Member.State.DRAINING);
            shell.run("drain --cancel 3").succeeds();
            drain.finish().fails(1, "was cancelled");
        }
    }
}
