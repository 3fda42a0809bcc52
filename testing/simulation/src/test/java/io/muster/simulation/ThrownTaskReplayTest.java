package io.muster.simulation;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.kernel.World;
import io.muster.simulation.workload.TaskRun;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A task's failure crosses the network, so it must not hold the frames of whoever called the simulator. */
class ThrownTaskReplayTest {
    @Test
    void aRunInWhichATaskThrowsIsTheSameOnAnotherThread() {
        long seed = LongStream.range(1, 100)
                .filter(each -> runTasks(each).tally().of("task threw") > 0)
                .findFirst()
                .orElseThrow();
        assertThat(CompletableFuture.supplyAsync(() -> runTasks(seed)).join().traceHash())
                .isEqualTo(runTasks(seed).traceHash());
    }

    private static World runTasks(long seed) {
        World world = new World(seed, null);
        Cluster cluster = new Cluster(world, new Setup(3).groups(1, 3));
        cluster.operator().createNamespace("tasks", namespace -> new TaskRun(cluster, namespace, SECOND));
        world.runFor(3 * SECOND);
        return world;
    }
}
