package io.muster.simulation.scenario;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateFounderTest extends Story {
    @Override
    Setup setup() {
        return super.setup().foundersMeet();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aFounderThatIsPreparedAgainIsRefilledAfterEveryProcessHasStopped(int emptied) {
        add(5);
        List.of(a, b, c).forEach(Machine::crash);
        cluster.machineOf(emptied).wipeAndInit();

        List.of(a, b, c).forEach(Machine::start);

        assertReturns(send(GET), 5);
        untilHealthy();
    }
}
