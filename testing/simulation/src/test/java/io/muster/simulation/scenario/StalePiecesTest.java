package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StalePiecesTest extends Story {
    @Override
    Setup setup() {
        return super.setup().queuedBytes(8192).stateBytes(64 << 10);
    }

    @Test
    void thePiecesThatASnapshotReplacesDoNotKeepItOut() {
        Vector large =
                Vector.of(new SplittableRandom(1).longs(32 << 10, 0, 1L << 60).toArray());
        long start = replicaOn(c).appliedIndex();
        Answer merge = clientOnlyOf(a).call(ModelRequest.of("map", TAG + "models", "merge", "latest", large));
        within(10 * SECOND, () -> replicaOn(c).appliedIndex() >= start + 100);

        SimulatedNetwork.Cut cut = network.drop(SimulatedNetwork.around(c));
        resultOf(merge);
        world.runFor(SECOND);
        add(3);
        cut.heal();

        untilHealthy();
    }
}
