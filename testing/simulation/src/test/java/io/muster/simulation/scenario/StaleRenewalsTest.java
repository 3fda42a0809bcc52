package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.Test;

/** The group forgets clients sooner than a holder renews, so the time that an idle holder last heard is too old for a resent call. */
class StaleRenewalsTest extends Story {
    private long severedAt;

    @Override
    Setup setup() {
        return super.setup().forgetAfterMillis(500);
    }

    /** Seed 1200600065. */
    @Test
    void aHolderKeepsItsLeaseThoughEachRenewalLosesItsConnection() {
        SimulatedClient holder = clientOf(a);
        valueOf(clientOf(a).muster().callAsync("semaphore", TAG, "init", 1));
        valueOf(holder.muster().semaphore(TAG).acquireAsync(1));
        severedAt = world.now();
        holder.afterSending(frame -> {
            if (new String(frame, ISO_8859_1).contains("renew") && world.now() - severedAt > SECOND) {
                severedAt = world.now();
                holder.process().after(0, holder.socket()::sever);
            }
        });

        for (int i = 0; i < 150; i++) {
            SimulatedClient passer = clientOf(b);
            resultOf(passer.call(ADD));
            passer.kill();
            world.runFor(200 * MILLISECOND);
        }

        assertThat(valueOf(clientOf(a).muster().semaphore(TAG).availablePermitsAsync()))
                .isZero();
    }
}
