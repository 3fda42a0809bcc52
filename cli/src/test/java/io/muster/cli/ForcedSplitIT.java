package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.cli.local.NodeProcess;
import io.muster.client.Muster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Node 0 is gone, and the other founders are wiped or have disks from before the groups split. */
@Timeout(300)
class ForcedSplitIT extends LocalClusterFixture {
    @Test
    void d5_aForceFromBeforeASplitKeepsRunningGroupsAndLaterCalls() throws Exception {
        LocalCluster cluster = start(3);
        List<String> founders = cluster.addresses();
        Path oldDisk = copyDisk(cluster, 2);
        grow(cluster);
        long[] expected = LongStream.rangeClosed(1, COUNTERS).toArray();
        addThrough(cluster.nodes().subList(0, 1), expected);
        ClusterView grown = cluster.view();
        List<Boolean> stayed = IntStream.range(0, COUNTERS)
                .mapToObj(i -> founders.containsAll(grown.locate("c" + i).replicas()))
                .toList();
        assertThat(stayed).contains(true, false);

        cluster.nodes().subList(0, 3).forEach(NodeProcess::kill);
        wipe(cluster.node(1));
        putBack(oldDisk, cluster.node(2));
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

    @Test
    void d5_nodesThatAForceHasForgottenStopAndUndoNothing() throws Exception {
        LocalCluster cluster = start(3);
        List<Path> oldDisks = List.of(copyDisk(cluster, 1), copyDisk(cluster, 2));
        grow(cluster);

        cluster.nodes().forEach(NodeProcess::kill);
        for (int node : List.of(1, 2)) {
            putBack(oldDisks.get(node - 1), cluster.node(node));
            cluster.start(node);
        }
        await(cluster, view -> view.statuses().size() == 2);
        shell.run("force-recovery --all --accept-data-loss").succeeds();
        long[] expected = LongStream.rangeClosed(1, COUNTERS).toArray();
        addThrough(cluster.nodes().subList(1, 3), expected);

        cluster.startAll();
        await(cluster, _ -> cluster.nodes().subList(3, 6).stream().noneMatch(NodeProcess::isRunning));
        await(cluster, view -> view.health().isHealthy());
        addThrough(cluster.nodes().subList(0, 3), expected);
    }

    private Path copyDisk(LocalCluster cluster, int node) throws IOException {
        cluster.awaitHealthy();
        Path copy = scratch.resolve("old-disk-" + node);
        cluster.node(node).stop();
        PathUtils.copyDirectory(cluster.node(node).data(), copy);
        cluster.start(node);
        return copy;
    }

    private void putBack(Path copy, NodeProcess node) throws IOException {
        wipe(node);
        Files.move(copy, node.data());
    }

    private static void grow(LocalCluster cluster) throws IOException {
        int groupsAtFirst = cluster.view().map().groups().size();
        cluster.add(3);
        await(cluster, view -> view.map().groups().size() > groupsAtFirst);
        cluster.awaitHealthy();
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
