package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One run sends thousands of small calls at once through B, beside another run's worker. */
class FloodStoriesTest extends Story {
    private static final int FLOOD = 30_000;

    private final Muster flooder = runOnB("flood");

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @Test
    void theOtherRunDoesNotWaitForAllOfThem() {
        Muster worker = runOnB("night");
        valueOf(worker.counter("trees").incrementAndGetAsync());
        network.uplinks().limit(2 << 20);
        List<CompletableFuture<Long>> flood = flood(flooder.counter("many")::incrementAndGetAsync);
        world.runFor(20 * MILLISECOND);

        within(200 * MILLISECOND, worker.counter("trees").incrementAndGetAsync()::isDone);
        assertThat(flood.getLast()).isNotDone();
        assertThat(flood.stream().map(this::valueOf).distinct()).hasSize(FLOOD);
    }

    @Test
    void aRunThatIsAloneHasThemAllUnderWay() {
        valueOf(runOnB("earlier").counter("trees").incrementAndGetAsync());
        valueOf(flooder.counter("many").getAsync());
        world.runFor(6 * SECOND);
        network.delay(_ -> 20 * MILLISECOND);

        within(
                400 * MILLISECOND,
                flood(flooder.counter("many")::incrementAndGetAsync).getLast()::isDone);
    }

    @Test
    void waitsDoNotKeepOutTheLastParty() {
        valueOf(runOnB("night").counter("trees").incrementAndGetAsync());
        var waits = flood(flooder.barrier("step", FLOOD)::awaitAsync);

        within(SECOND, waits.getFirst()::isDone);
        waits.forEach(this::valueOf);
    }

    private static <T> List<CompletableFuture<T>> flood(Supplier<CompletableFuture<T>> call) {
        return Stream.generate(call).limit(FLOOD).toList();
    }

    private Muster runOnB(String name) {
        Namespace namespace = valueOf(clientOnlyOf(a).muster().namespaces().createAsync(name));
        return cluster.connect(
                        name,
                        cluster.builder()
                                .namespace(namespace)
                                .addresses(b.address())
                                .pinned(),
                        null)
                .muster();
    }
}
