package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_PULLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A floating sum's worst case is more than the share of room that its group has in advance. */
class PutOffTotalsTest extends PileStory {
    @Override
    Setup setup() {
        return new Setup(5).groups(16, 3).stateBytes(3 << 20);
    }

    @Test
    void aSumThatAwaitsRoomIsLoggedAgainWithoutBeingPulledAgain() {
        double[] vector = new SplittableRandom(1).doubles(32 << 10).toArray();
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, cluster.machineOf(3), cluster.machineOf(4));
        var totals = workers.stream()
                .map(worker -> worker.muster().allreduce("gradient", 2).reduceAsync(workers.indexOf(worker), 0, vector))
                .toList();

        totals.forEach(total -> assertThat(valueOf(total)[0]).isEqualTo(2 * vector[0]));
        assertThat(timesReached(Moment.COMBINED_PUT_OFF)).isPositive();
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(2);
    }
}
