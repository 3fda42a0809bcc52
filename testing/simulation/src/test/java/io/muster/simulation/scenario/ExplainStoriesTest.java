package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.placement.directory.SystemTypes;
import io.muster.state.api.SlowRound;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Each round's time is put down to what took it. */
class ExplainStoriesTest extends Story {
    private final Muster driver = cluster.connect("driver", null).muster();
    private final Muster worker = cluster.connect(
                    "worker", valueOf(driver.namespaces().createAsync("night")))
            .muster();

    @Test
    void aBarriersSlowCommitIsToldFromItsSlowWorkers() {
        arrive();
        world.runFor(SECOND);
        arrive();

        network.delay(packet -> packet.to().equals(a) ? 200 * MILLISECOND : 0);
        arrive();
        network.delay(_ -> 0);
        world.runFor(300 * MILLISECOND);
        arrive();

        arrive();
        world.runFor(SECOND);
        arrive();

        assertThat(rounds())
                .map(round -> Math.round(round.commitMillis() / 50.0) * 50)
                .containsExactly(0L, 200L, 0L);
    }

    private void arrive() {
        valueOf(worker.callAsync("barrier", "epoch", "arrive", 2));
    }

    private List<SlowRound> rounds() {
        world.runFor(SECOND);
        Object encoded = valueOf(driver.readAsync(
                SystemTypes.NAMESPACES, SystemTypes.objectOf(SystemTypes.NAMESPACES), "explain", "night", 0));
        return SlowRound.decode((byte[]) Objects.requireNonNull(encoded)).stream()
                .sorted(Comparator.comparingLong(SlowRound::round))
                .toList();
    }
}
