package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The pieces of a long call that are under way are more than the whole queue, as in seeds 51391 and 52590. */
class TinyQueueTest extends Story {
    private static final ModelRequest MERGE = ModelRequest.of(
            "map",
            TAG + "models",
            "merge",
            "latest",
            Vector.of(new SplittableRandom(1).longs(64 << 10, 0, 1L << 40).toArray()));

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(512);
    }

    @Test
    void smallCallsStillPassBetweenThePieces() {
        SimulatedClient small = clientOnlyOf(b);
        assertReturns(small.call(ADD), 1L);
        long start = replicaOn(a).appliedIndex();
        Answer merge = clientOnlyOf(c).call(MERGE);
        within(10 * SECOND, () -> replicaOn(a).appliedIndex() >= start + 20);

        for (long count = 2; count <= 6; count++) {
            assertReturns(small.call(ADD), count);
            assertReturns(small.call(GET), count);
        }

        assertThat(merge.isGiven()).isFalse();
        assertReturns(merge, null);
    }
}
