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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void norIfTheyComeOverManyConnections() {
        Muster worker = runOnB("night");
        valueOf(worker.counter("trees").incrementAndGetAsync());
        Namespace many = create("many");
        List<Muster> flooders = Stream.generate(() -> clientIn(many)).limit(500).toList();
        network.uplinks().limit(2 << 20);

        for (Muster each : flooders) {
            IntStream.range(0, 30).forEach(_ -> repeat(each.counter("many")::incrementAndGetAsync));
        }
        world.runFor(SECOND);

        within(100 * MILLISECOND, worker.counter("trees").incrementAndGetAsync()::isDone);
    }

    @Test
    @ExpectedToFail(
            value = "long calls have no narrow share: see journal/floods.md",
            withExceptions = AssertionError.class)
    void norIfTheyAreLong() {
        Muster worker = runOnB("night");
        valueOf(worker.counter("trees").incrementAndGetAsync());
        network.uplinks().limit(100 << 20);

        IntStream.range(0, 64)
                .forEach(n -> repeat(() -> flooder.value("long-" + n % 4).setAsync(new byte[256 << 10])));
        world.runFor(500 * MILLISECOND);

        for (int call = 0; call < 5; call++) { // Alone, each takes 4 ms.
            within(10 * MILLISECOND, worker.value("round").setAsync(new byte[4096])::isDone);
        }
    }

    @Test
    @ExpectedToFail(
            value = "groups hear that a namespace or its tenant has passed a quota only at the next check",
            withExceptions = AssertionError.class)
    void aBurstStopsNearItsNamespacesQuota() {
        Namespace limited = create("limited");
        valueOf(clientOnlyOf(a).muster().namespaces().setQuotaAsync(limited, 1 << 20));
        Muster worker = clientIn(limited);
        world.runFor(SECOND);

        var burst = IntStream.range(0, 64)
                .mapToObj(n -> worker.value("v" + n).setAsync(new byte[128 << 10]))
                .toList();
        world.runUntil(() -> burst.stream().allMatch(CompletableFuture::isDone), 60 * SECOND);

        assertThat(burst).filteredOn(call -> !call.isCompletedExceptionally()).hasSizeLessThanOrEqualTo(16);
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

    private static void repeat(Supplier<CompletableFuture<?>> call) {
        var _ = call.get().thenRun(() -> repeat(call));
    }

    private Muster runOnB(String name) {
        return clientIn(create(name));
    }

    private Namespace create(String name) {
        return valueOf(clientOnlyOf(a).muster().namespaces().createAsync(name));
    }

    private Muster clientIn(Namespace namespace) {
        return cluster.connect(
                        namespace.name(),
                        cluster.builder()
                                .namespace(namespace)
                                .addresses(b.address())
                                .pinned(),
                        null)
                .muster();
    }
}
