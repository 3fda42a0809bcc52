package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.state.Slots;
import org.junit.jupiter.api.Test;

class JoinAfterForceTest extends ForceStory {
    @Test
    void d5_aJoinThatWaitedForTheDirectoryGetsAnIdOfItsOwn() {
        Machine d = grow(1).getFirst();
        strike();
        Machine replacement = cluster.operator().join();
        world.runFor(SECOND);
        force(Slots.DIRECTORY);
        within(MINUTE, cluster.operator()::isIdle);

        assertThat(replacement.id()).isGreaterThan(d.id());
    }
}
