package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five voters are in two zones, as after the repair of a dead one, and are to become three in three. */
class ShrinkingZonesTest extends Story {
    private static final List<String> ZONES = List.of("x", "y", "x", "y", "x", "z");

    @Override
    Setup setup() {
        return new Setup(6).groups(1, 5).keepFiveReplicas().zones(ZONES::get);
    }

    @Test
    void theThirdZoneGetsItsVoterBeforeFourBecomeThree() {
        cluster.operator().setReplicas(3, _ -> {});
        within(MINUTE, () -> cluster.newestMap().replicas() == 3);
        untilHealthy();

        assertThat(world.tally().of("zones checked at 3 voters")).isPositive();
    }
}
