package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import org.junit.jupiter.api.Test;

/** A cluster grows from one node to two. */
class LostSecondVoterTest extends Story {
    @Override
    Setup setup() {
        return new Setup(1).groups(1, 1);
    }

    /** Seed 172000695. */
    @Test
    void oneThatLosesItsDiskBeforeItsPromotionIsCommittedIsRefilled() {
        add(3);
        Machine newcomer = cluster.operator().join();
        assertThat(world.runUntil(() -> replicaOn(a).voters().size() == 2, MINUTE))
                .isTrue();
        wipe(newcomer);
        world.runFor(10 * SECOND);
        newcomer.start();
        world.runFor(10 * SECOND);

        assertThat(cluster.operator().trustDisk(a)).isTrue();
        untilHealthy();
        assertReturns(send(GET), 3);
    }
}
