package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** A checkpoint has a generated id, which expires as a named client's numbers do not. */
class LateCheckpointTest extends Story {
    private static final long RECORDS_KEPT_MILLIS = 2000;
    private static final byte[] STATE = {7};

    @Override
    Setup setup() {
        return super.setup().forgetAfterMillis(RECORDS_KEPT_MILLIS);
    }

    @Test
    void oneThatIsHeldUpForLongerThanRecordsAreKeptIsSaved() {
        SimulatedClient ada = cluster.connect(
                "ada",
                cluster.builder().clientName("ada").addresses(c.address()).pinned(),
                null);
        valueOf(ada.muster().resumeAsync());
        c.hideFromClients(3 * RECORDS_KEPT_MILLIS * MILLISECOND);
        SimulatedClient timekeeper = keepAdding(100 * MILLISECOND);

        var saved = ada.muster().checkpointAsync(STATE);
        world.runFor(SECOND);
        add(1); // Once this client is forgotten, every older call has expired.
        valueOf(saved);

        timekeeper.kill();
        assertThat(valueOf(clientNamed("ada", a).muster().resumeAsync())).contains(STATE);
    }
}
