package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a rolling restart, a node's clients must be back before the next one stops, or the third is left with all. */
class ReturningClientsTest extends Story {
    @ParameterizedTest
    @CsvSource({"2000, false", "2600, true", "3200, false", "20000, false"})
    void aNodeHasMostOfItsShareWithinFourSecondsOfServingAgain(long downMillis, boolean arePinned) {
        List<Muster> fleet = Stream.generate(() -> waiter(arePinned)).limit(600).toList();
        world.runFor(11 * SECOND);
        a.crash();
        world.runFor(downMillis * MILLISECOND);
        assertThat(clientsOnA(fleet)).isZero();

        a.start();
        within(5 * SECOND, () -> a.running() != null && a.running().node().isServing());
        world.runFor(4200 * MILLISECOND);
        assertThat(clientsOnA(fleet)).isBetween(160L, 240L);
    }

    private Muster waiter(boolean isPinned) {
        Muster.Builder builder = cluster.builder().addresses(a.address() + "," + b.address() + "," + c.address());
        Muster client = cluster.connect("worker", isPinned ? builder.pinned() : builder, null)
                .muster();
        var _ = client.latch("done").awaitAsync();
        return client;
    }

    private long clientsOnA(List<Muster> fleet) {
        return fleet.stream()
                .flatMap(client -> client.node().stream())
                .filter(a.address()::equals)
                .count();
    }
}
