package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node keeps running while its peers come back at new addresses, and neither side knows where the other is. */
class LostTouchStoriesTest extends Story {
    @Test
    void aNodeLooksAgainForPartnersThatItHadMet() {
        add(3);
        List.of(a, b, c).forEach(Machine::cutPower);
        cluster.readdress(c, "z:1");
        // C meets one peer at a time, so no group can record its address.
        c.start();
        for (Machine peer : List.of(a, b)) {
            peer.start();
            world.runFor(3 * SECOND);
            peer.cutPower();
        }
        assertThat(cluster.newestMap().addressOf(c.id())).isNotEqualTo(c.address());

        cluster.readdress(a, "x:1");
        cluster.readdress(b, "y:1");
        List.of(a, b).forEach(Machine::start);
        within(MINUTE, () -> cluster.health().isHealthy());
        assertReturns(send(GET), 3);
    }
}
