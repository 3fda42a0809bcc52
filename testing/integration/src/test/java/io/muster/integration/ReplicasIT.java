package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ReplicasIT extends LocalClusterFixture {
    @Test
    void fiveReplicasSurviveTwoLostDisksAndGoBackToThree() throws Exception {
        LocalCluster cluster = start(5);
        shell.run("replicas 4").fails(2, "3 or 5");

        assertThat(shell.run("replicas 5").succeeds()).contains("Every group has 5 replicas.");
        assertThat(shell.run("status --wait 2m").succeeds()).contains("of 5 replicas each");
        assertThat(cluster.view().locate("c0").replicas()).hasSize(5);
        shell.run("drain 4").fails(1, "run `muster replicas 3` first");

        List<NodeProcess> two = List.of(cluster.node(0), cluster.node(1));
        wipe(two.getFirst());
        shell.run("safe-to-stop 1 --wait 1m").succeeds();
        wipe(two.getLast());
        assertNothingIsLost(cluster);
        shell.run("safe-to-stop 2").fails(1, "down or catching up");

        shell.run("local start --dir", folder).succeeds();
        shell.run("status --wait 2m").succeeds();
        shell.run("replicas 3").succeeds();
        assertThat(cluster.view().locate("c0").replicas()).hasSize(3);
        assertNothingIsLost(cluster);
    }
}
