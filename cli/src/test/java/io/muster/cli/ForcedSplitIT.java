package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 0 is gone, node 1 is wiped, and node 2 has a disk from before the groups split. */
@Timeout(300)
class ForcedSplitIT extends LocalClusterFixture {
    @Test
    void d5_aForceFromBeforeASplitKeepsRunningGroupsAndLaterCalls() throws Exception {
        LocalCluster cluster = start(3);
        List<String> founders = cluster.addresses();
        int groupsAtFirst = cluster.view().map().groups().size();
        Path oldDisk = scratch.resolve("old-disk");
        cluster.node(2).stop();
        PathUtils.copyDirectory(cluster.node(2).data(), oldDisk);
        cluster.start(2);

        cluster.add(3);
        await(cluster, view -> view.map().groups().size() > groupsAtFirst);
        cluster.awaitHealthy();
        long[] expected = LongStream.rangeClosed(1, COUNTERS).toArray();
        addThrough(cluster.nodes().subList(0, 1), expected);
        ClusterView grown = cluster.view();
        List<Boolean> stayed = IntStream.range(0, COUNTERS)
                .mapToObj(i -> founders.containsAll(grown.locate("c" + i).replicas()))
                .toList();
        assertThat(stayed).contains(true, false);

        cluster.nodes().subList(0, 3).forEach(NodeProcess::kill);
        wipe(cluster.node(1));
        wipe(cluster.node(2));
        Files.move(oldDisk, cluster.node(2).data());
        cluster.start(1);
        cluster.start(2);
        await(cluster, view -> view.statuses().size() == 5);
        shell.run("force-recovery --all --accept-data-loss").succeeds();
        // What only the founders held goes back to the old disk's value.
        Arrays.setAll(expected, i -> stayed.get(i) ? i + 1 : expected[i]);
        addThrough(cluster.nodes().subList(1, 6), expected);

        cluster.start(0);
        cluster.awaitHealthy();
        addThrough(cluster.nodes(), expected);
    }

    /** Adds 1 to every counter through each node in turn, which must see all that went before. */
    private static void addThrough(List<NodeProcess> nodes, long[] expected) {
        for (NodeProcess node : nodes) {
            try (Muster muster =
                    Muster.builder().addresses(node.address()).pinned().connect()) {
                for (int i = 0; i < COUNTERS; i++) {
                    assertThat(muster.call("counter", "c" + i, "add", 1))
                            .as("c%d through node %d", i, node.index())
                            .isEqualTo(++expected[i]);
                }
            }
        }
    }
}
