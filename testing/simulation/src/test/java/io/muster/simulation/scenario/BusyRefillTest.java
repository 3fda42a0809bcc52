package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower needs a snapshot of a group that is under load, just as the primary has begun to save one at leisure. */
class BusyRefillTest extends Story {
    private static final long LOG_LIMIT_BYTES = 16 << 20;
    private static final String VALUE = "x".repeat(16 << 10);

    private final SimulatedClient writer = clientOnlyOf(a);
    private boolean saveBegun;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LOG_LIMIT_BYTES);
    }

    @BeforeEach
    void growUntilASaveBegins() {
        a.chargeForChunks(2 * MILLISECOND);
        keepAdding(20 * MILLISECOND);
        cluster.onMoment((where, what) -> saveBegun |= where.equals(a) && what == Moment.SNAPSHOT_BEGUN);
        for (int i = 0; !saveBegun; i++) {
            set("value" + i);
        }
    }

    @Test
    void theFollowerDoesNotWaitForTheSave() {
        wipe(c);
        c.start();
        assertThat(millisUntil(
                        () -> c.replica(GROUP).filter(it -> it.objects() > 0).isPresent()))
                .isLessThan(2000);
        untilHealthy();
    }

    @Test
    void uploadsThatKeepFailingDoNotLetTheLogOutgrowItsLimit() {
        Cut cut = network.drop(packet -> packet.to().equals(c) && packet.lane() == Lane.BULK);
        wipe(c);
        c.start();
        for (long written = 0; written < 4 * LOG_LIMIT_BYTES; written += VALUE.length()) {
            set("value0");
            world.runFor(2 * MILLISECOND);
            assertThat(a.running().store().logBytes()).isLessThan(3 * LOG_LIMIT_BYTES);
        }
        assertThat(replicaOn(c).objects()).isZero();

        cut.heal();
        untilHealthy();
    }

    private void set(String name) {
        assertReturns(writer.call(ModelRequest.of("value", name, "set", VALUE)), null);
    }

    private long millisUntil(BooleanSupplier goal) {
        long began = world.now();
        world.pollUntil(goal, SECOND / 100, MINUTE);
        return (world.now() - began) / MILLISECOND;
    }
}
