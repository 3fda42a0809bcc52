package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** Runs of one named worker that are all alive at once, on slow disks. */
class ManyTwinsTest extends Story {
    private static final int CALLS = 10;

    private long mostCallsOfOneRun;

    @Override
    Setup setup() {
        return new Setup(5);
    }

    @Test
    void aFewTwinsGetOn() {
        assertTheWorkIsDoneBy(3);
    }

    @Test
    void soDoHundreds() {
        assertTheWorkIsDoneBy(600);
    }

    private void assertTheWorkIsDoneBy(int runs) {
        cluster.members().forEach(machine -> machine.drive().slowBy((10 + 7L * machine.id()) * MILLISECOND));
        for (int run = 0; run < runs; run++) {
            SimulatedClient twin = clientNamed("ada", cluster.machineOf(run % 5));
            twin.process().after(run * 3L * MILLISECOND, () -> addFrom(twin, 1));
        }
        world.runUntil(() -> mostCallsOfOneRun == CALLS, 10 * SECOND);

        assertThat(mostCallsOfOneRun).isEqualTo(CALLS);
    }

    private void addFrom(SimulatedClient twin, long call) {
        twin.follow(twin.muster().callAsync("counter", "rounds", "add", 1)).then(result -> {
            assertThat(result.number()).isEqualTo(call);
            mostCallsOfOneRun = Math.max(mostCallsOfOneRun, call);
            if (call < CALLS) {
                addFrom(twin, call + 1);
            }
        });
    }
}
