package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.core.Slots;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run of a named worker has fenced both groups for a checkpoint after NO_ROOM, and another run makes a change. */
class FenceStoriesTest extends Story {
    private final SimulatedClient fencer = cluster.connect("fencer", null);

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    @BeforeEach
    void fence() {
        for (int slot = 0; slot < Slots.COUNT; slot += Slots.COUNT / 2) {
            Answer fenced =
                    fencer.follow(fencer.muster().callAsync("$range", Integer.toString(slot), "fence", "ada", 1, 0));
            assertThat(resultOf(fenced).isOk()).isTrue();
        }
    }

    @Test
    void itGoesOnAfterAFewSecondsIfTheCheckpointNeverComes() {
        SimulatedClient rerun = cluster.connectAs("ada", null);
        Answer lower =
                rerun.follow(rerun.muster().counter(tagIn(0, Slots.COUNT / 2)).incrementAndGetAsync());
        assertNoAnswerFor(2 * SECOND, lower);
        assertReturns(lower, 1);
        assertReturns(rerun.follow(rerun.muster().counter(TAG).incrementAndGetAsync()), 1);
    }

    @Test
    void itIsSupersededIfTheCheckpointHasBeenSaved() {
        resultOf(fencer.follow(
                fencer.muster().callAsync("checkpoint", "$checkpoint/ada", "save", Position.LIMIT + 2, 0)));
        SimulatedClient twin = cluster.connectAs("ada", null);

        assertThat(resultOf(twin.follow(twin.muster().counter(TAG).incrementAndGetAsync()))
                        .status())
                .isEqualTo(Status.SUPERSEDED);
    }
}
