package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChosenNumbersTest extends Story {
    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNumberOrStepKeyIsRefusedForAnObjectInAnotherGroup(boolean isStep) {
        SimulatedClient client = cluster.connectAs("ada", null);
        Muster view = isStep ? client.muster().step("first") : client.muster().withSequence(1);
        String lower = tagIn(0, Slots.COUNT / 2);

        assertReturns(client.follow(view.counter(lower).incrementAndGetAsync()), 1);
        assertThat(resultOf(client.follow(view.counter(TAG).incrementAndGetAsync())))
                .isEqualTo(ModelResult.error(Status.CONFLICT));
        assertReturns(client.follow(view.counter(lower).incrementAndGetAsync()), 1);
        assertReturns(client.follow(client.muster().counter(TAG).getAsync()), 0);
    }
}
