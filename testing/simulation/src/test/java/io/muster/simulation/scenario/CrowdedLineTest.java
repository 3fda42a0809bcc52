package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** A relay has no room for one connection's waits, so they keep coming round, and a turn takes longer than a stamp lasts. */
class CrowdedLineTest extends Story {
    private static final int PARTIES = 300;
    private static final String STEP = TAG + "step";

    @Override
    Setup setup() {
        return super.setup().queuedBytes(512).forgetAfterMillis(2000).networkLatency(20 * MILLISECOND);
    }

    @Test
    void theLastPartyGetsInBehindThoseThatWaitForIt() {
        SimulatedClient shared = clientOnlyOf(b);
        for (int party = 0; party < PARTIES; party++) {
            shared.follow(shared.muster().barrier(STEP, PARTIES).awaitAsync(party, 0));
            world.runFor(party == PARTIES - 2 ? 10 * SECOND : 30 * MILLISECOND);
        }

        SimulatedClient watcher = clientOnlyOf(a);
        assertReturns(watcher.follow(watcher.muster().barrier(STEP, PARTIES).awaitRoundAsync(0)), 0L);
    }
}
