package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One total fills the group's queue, and takes a tenth of a second to reach the followers. */
class TotalsBesideTasksTest extends PileStory {
    private static final int TOTAL_BYTES = 128 << 10;

    private boolean keepsMerging = true;
    private int merges;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(TOTAL_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {TOTAL_BYTES / 4, TOTAL_BYTES})
    void aSteadyStreamOfTotalsLetsATasksLargeWriteIn(int bytes) {
        network.limitBulk(10 * TOTAL_BYTES);
        for (int key = 0; key < 8; key++) {
            keepMerging(clientOnlyOf(a), "key " + key);
        }
        world.runFor(SECOND);
        int before = merges;

        valueOf(clientOnlyOf(a).muster().tasks("fit", 1).runAsync(task -> {
            task.map("models").set("best", vectorOf(bytes));
            return CompletableFuture.completedFuture(null);
        }));
        keepsMerging = false;

        assertThat(merges).isGreaterThan(before);
        assertThat(valueOf(clientOnlyOf(a).muster().map("models").getLongsAsync("best")))
                .isEqualTo(vectorOf(bytes));
    }

    private void keepMerging(SimulatedClient worker, String key) {
        if (keepsMerging) {
            merges++;
            worker.follow(worker.muster().map("stats").mergeAsync(key, vectorOf(TOTAL_BYTES)))
                    .then(_ -> keepMerging(worker, key));
        }
    }

    private static long[] vectorOf(int bytes) {
        return new SplittableRandom(1)
                .longs(bytes / Long.BYTES, -1L << 50, 1L << 50)
                .toArray();
    }
}
