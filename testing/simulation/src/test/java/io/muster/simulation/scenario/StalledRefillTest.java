package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledRefillTest extends Story {
    private static final long LOG_LIMIT_BYTES = 1 << 20;
    private static final String VALUE = "x".repeat(16 << 10);

    private final SimulatedClient writer = clientOnlyOf(a);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(LOG_LIMIT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerWhoseDiskHangsInARefillDoesNotLetThePrimarysLogGrow(boolean inRefill) {
        for (int i = 0; i < 100; i++) {
            set("value" + i % 10);
        }
        if (inRefill) {
            wipe(c);
            c.start();
            until(c, Moment.REFILL_BEGUN);
        } else {
            c.crash();
        }
        c.drive().stall(60 * MINUTE);
        long most = 0;
        for (int i = 0; i < 6000; i++) {
            set("value0");
            world.runFor(20 * MILLISECOND);
            most = Math.max(most, a.running().store().logBytes());
        }
        c.drive().endStall();
        if (!inRefill) c.start();
        untilHealthy();
        assertThat(most).isLessThan(16 * LOG_LIMIT_BYTES);
    }

    private void set(String name) {
        assertReturns(writer.call(ModelRequest.of("value", name, "set", VALUE)), null);
    }
}
