package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.state.Slots;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndoneSplitForcedAgainTest extends ForceStory {
    @Test
    void d5_aSecondForceKeepsWhatWasWrittenToARangeThatTheFirstTookBack() {
        cluster.operator().join();
        within(MINUTE, () -> a.replicas().size() > 2);
        world.runFor(50 * MILLISECOND);
        cluster.members().forEach(Machine::cutPower);
        b.drive().disk().restore(oldDiskOfB);
        c.drive().disk().restore(oldDiskOfC);
        List.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        List.of(GROUP, Slots.DIRECTORY).forEach(this::force);
        addToEach();
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);

        List.of(b, c).forEach(Machine::cutPower);
        List.of(a, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        forceAll();

        assertThat(COUNTERS.stream().map(this::read)).as("C held them all").containsOnly(2L);
    }
}
