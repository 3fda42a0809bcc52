package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowSyncsTest extends Story {
    /** Seed 111012164. */
    @Test
    void aDiskWithOneSlowSyncEveryFewSecondsGetsItsPrimariesBack() {
        keepAdding(20 * MILLISECOND);
        IntStream.of(300, 600, 1200, 2400, 4800, 0).forEach(this::slowSyncAndLull);
        Cut away = network.drop(around(a));
        world.runFor(2 * SECOND);
        assertThat(primary()).isNotEqualTo(a);
        away.heal();

        IntStream.of(8000, 8000, 8000).forEach(this::slowSyncAndLull);

        assertThat(primary()).isEqualTo(a);
    }

    /** Seed 400038432. */
    @Test
    void soDoesOneThatWasSlowForLongBeforeThat() {
        keepAdding(20 * MILLISECOND);
        a.drive().slowBy(200 * MILLISECOND);
        Cut away = network.drop(around(a));
        world.runFor(2 * SECOND);
        away.heal();
        world.runFor(6 * SECOND);
        assertThat(primary()).isNotEqualTo(a);

        // Each lull wears off a second of the doubt, and its slow sync adds a little.
        IntStream.generate(() -> 4000).limit(12).forEach(this::slowSyncAndLull);

        assertThat(primary()).isEqualTo(a);
    }

    private void slowSyncAndLull(int lullMillis) {
        a.drive().slowBy(200 * MILLISECOND);
        world.runFor(100 * MILLISECOND);
        a.drive().slowBy(0);
        world.runFor((200 + lullMillis) * MILLISECOND);
    }
}
