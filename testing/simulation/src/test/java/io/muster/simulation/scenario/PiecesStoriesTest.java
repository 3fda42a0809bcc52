package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A call that goes into the log in hundreds of pieces, while the log is cut by snapshots every few of them. */
class PiecesStoriesTest extends Story {
    private static final Vector MODEL = Vector.of(
            new SplittableRandom(1).longs(64 << 10, -1L << 40, 1L << 40).toArray());
    private static final ModelRequest MERGE = ModelRequest.of("map", TAG + "models", "merge", "latest", MODEL);
    private static final ModelRequest READ = ModelRequest.of("map", TAG + "models", "get", "latest");

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LOG_BYTES).queuedBytes(8192);
    }

    @Test
    void itRunsOnceIfItsPrimaryDiesBetweenPieces() {
        SimulatedClient client = clientOnlyOf(c);
        Answer merge = client.call(MERGE);
        untilPiecesApplied(b, 100);
        a.crash();

        assertReturns(merge, null);
        assertReturns(client.call(READ), MODEL);
        a.start();
    }

    @Test
    void followersGoOnFromSnapshotsThatWereTakenBetweenPieces() {
        SimulatedClient client = clientOnlyOf(a);
        Answer merge = client.call(MERGE);
        untilPiecesApplied(b, 20);
        until(b, Moment.SNAPSHOT_BEGUN);
        assertThat(merge.isGiven()).isFalse();
        until(b, Moment.SNAPSHOT_ADOPTED);
        restart(b);

        assertReturns(merge, null);
        untilHealthy();
        for (Machine machine : List.of(a, b, c)) {
            restart(machine);
        }
        assertReturns(client.call(READ), MODEL);
    }

    @Test
    void smallCallsPassBetweenItsPieces() {
        SimulatedClient small = clientOnlyOf(a);
        assertReturns(small.call(ADD), 1L);
        Answer merge = clientOnlyOf(a).call(MERGE);
        untilPiecesApplied(a, 20);

        assertReturns(small.call(ADD), 2L);
        assertReturns(small.call(GET), 2L);
        assertThat(merge.isGiven()).isFalse();
        assertReturns(merge, null);
    }

    private void untilPiecesApplied(Machine machine, int count) {
        long start = replicaOn(machine).appliedIndex();
        within(10 * SECOND, () -> replicaOn(machine).appliedIndex() >= start + count);
    }
}
