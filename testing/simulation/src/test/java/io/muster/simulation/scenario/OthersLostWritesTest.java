package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The group that another worker's task wrote to goes back in time, and the set's own group does not. */
class OthersLostWritesTest extends Story {
    private static final int GROUPS = 16;
    private static final String OF_SET = tagIn(0, Slots.COUNT / GROUPS);

    @Override
    Setup setup() {
        return new Setup(12).groups(GROUPS, 3);
    }

    @Test
    @ExpectedToFail(
            value = "a set does not keep the eras in which its tasks' writes were made",
            withExceptions = AssertionError.class)
    void noCheckpointCoversThem() {
        List<Integer> spared = cluster.newestMap().nodesOf(0);
        int group = 0;
        while (!Collections.disjoint(spared, cluster.newestMap().nodesOf(group))) {
            group += Slots.COUNT / GROUPS;
        }
        String trees = tagIn(group, group + Slots.COUNT / GROUPS) + "trees";
        Machine home = cluster.machineOf(spared.getFirst());
        Muster worker = cluster.connect(
                        "ada",
                        cluster.builder().addresses(home.address()).pinned().clientName(OF_SET + "ada"),
                        null)
                .muster();
        List<Machine> holders = cluster.newestMap().nodesOf(group).stream()
                .map(cluster::machineOf)
                .toList();
        Muster other = clientOnlyOf(holders.getFirst()).muster();
        valueOf(worker.counter(OF_SET).getAsync());
        world.runFor(SECOND);

        List<MemoryDisk.Copy> snapshots =
                holders.stream().map(one -> one.drive().disk().copy()).toList();
        valueOf(other.tasks(OF_SET + "level", 1).runAsync(task -> {
            task.counter(trees).add(1);
            return CompletableFuture.completedFuture(task);
        }));
        valueOf(worker.tasks(OF_SET + "level", 1).runAsync(CompletableFuture::completedFuture));
        holders.forEach(Machine::cutPower);
        holders.forEach(one -> one.drive().disk().restoreSnapshot(snapshots.get(holders.indexOf(one))));
        cluster.forgetReplicas();
        holders.forEach(Machine::start);
        world.runFor(20 * SECOND);
        if (valueOf(clientOnlyOf(home).muster().counter(trees).getAsync()) != 0) {
            throw new IllegalStateException("the write was not lost");
        }

        var checkpoint = worker.checkpointAsync(new byte[1]);
        within(MINUTE, checkpoint::isDone);
        assertThat(checkpoint).isCompletedExceptionally();
    }
}
