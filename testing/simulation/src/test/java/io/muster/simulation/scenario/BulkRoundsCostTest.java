package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.workload.BulkRounds;
import org.junit.jupiter.api.Test;

/** What the seeds' bulk rounds cost on a narrow log with no faults. A seed cannot bound that, since its retries are logged too. */
class BulkRoundsCostTest extends Story {
    private static final int WORKERS = 12;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(8 << 10).networkLatency(5 * MILLISECOND);
    }

    @Test
    void mergesAreCombinedAndLoggedAWindowAtATime() {
        long began = world.now();
        BulkRounds rounds = new BulkRounds(cluster, WORKERS, world.newDice());
        within(2 * MINUTE, rounds::isFinished);

        long logged = a.running().status().logBytesWritten();
        assertThat(logged).as("bytes logged").isLessThan(WORKERS * BulkRounds.BYTES_PER_WORKER * 3 / 4);
        assertThat(world.now() - began).as("simulated time").isLessThan(setup().nanosToLog(logged) * 3 / 2);
    }

    /** No small call would notice a window that is smaller than such a call may itself be. */
    @Test
    void smallCallsDoNotNarrowSoSmallAWindow() {
        keepAdding(cluster.connect("small", null));
        long began = world.now();
        within(2 * MINUTE, new BulkRounds(cluster, 2, world.newDice())::isFinished);

        assertThat(world.now() - began).isLessThan(setup().nanosToLog(2 * BulkRounds.BYTES_PER_WORKER) * 3 / 2);
    }

    private static void keepAdding(SimulatedClient client) {
        client.follow(client.muster().callAsync("counter", "small", "add", 1)).then(_ -> keepAdding(client));
    }
}
