package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.placement.map.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Drains that cannot finish. */
@Timeout(240)
class DrainIT extends LocalClusterFixture {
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
