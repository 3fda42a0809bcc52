package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A returns with the marker of a child that had moved away from it, and whose stand-in was forced meanwhile. */
class StaleRemovalTest extends ForceStory {
    @Test
    void d5_aNodeThatTheLostChildHadLeftIsRefilled() {
        grow(1).forEach(Machine::cutPower);
        strike();
        forceAll();

        a.start();
        untilHealthy();
    }

    @Test
    void d5_itsMarkerDoesNotDeleteTheForcedGroup() {
        grow(3).forEach(Machine::cutPower);
        strike();
        forceAll();
        addToEach();
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);

        a.start();
        for (Machine machine : List.of(b, c)) {
            world.runFor(3 * SECOND);
            machine.crash();
            world.runFor(3 * SECOND);
            machine.start();
        }
        world.runFor(3 * SECOND);

        assertThat(cluster.newestMap().groups())
                .filteredOn(group -> cluster.health().holdersOf(group.id()).isEmpty())
                .as("groups with no replica left")
                .isEmpty();
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);
    }
}
