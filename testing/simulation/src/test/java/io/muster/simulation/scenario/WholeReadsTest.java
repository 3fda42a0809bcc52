package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read of a whole large map leaves the node thread free, so that heartbeats and other groups go on. */
class WholeReadsTest extends Story {
    private static final int KEYS = 40_000;

    private final SimulatedClient client = clientOnlyOf(a);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).stateBytes(256 << 20).logBytes(8 << 20);
    }

    /** The model is too slow for a map of this size. */
    @Override
    void everyPromiseWasKept() {}

    @BeforeEach
    void fill() {
        Map<String, Long> ones = IntStream.range(0, KEYS).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1L));
        busyDuring(client.muster().callAsync("map", "large", "merge-all", ones));
        busyDuring(client.muster().callAsync("map", "small", "merge", "k", 1));
        world.runFor(SECOND);
    }

    @Test
    void aPrimaryHandsOverOnlyTheReadOfALargeMap() {
        CompletableFuture<?> all = client.muster().readAsync("map", "large", "all");

        assertThat(busyDuring(all)).containsExactly(a);
        assertThat((Map<?, ?>) all.join()).hasSize(KEYS);
        assertThat(busyDuring(client.muster().readAsync("map", "small", "all"))).isEmpty();
    }

    @Test
    void soItDoesWithTheAddingUpOfAWideSum() {
        int[] wide = new Random(1).ints(2_200_000, 1, 9).toArray();
        busyDuring(client.muster().callAsync("map", "wide", "merge", "k", wide));

        assertThat(busyDuring(client.muster().readAsync("map", "wide", "get", "k")))
                .containsExactly(a);
        assertThat(busyDuring(client.muster().readAsync("map", "large", "get", "1")))
                .isEmpty();
    }

    @Test
    void everyReplicaHandsOverARecordedOne() {
        CompletableFuture<?> keys = cluster.connectAs("worker", null).muster().callAsync("map", "large", "keys");

        assertThat(busyDuring(keys)).containsOnly(a, b, c);
        assertThat((List<?>) keys.join()).hasSize(KEYS);
    }

    @Test
    void writesAndARefillGoOnBetweenSuchReads() {
        IntStream.range(0, 3).forEach(_ -> keepReading(clientOnlyOf(a)));
        wipe(c);
        c.start();

        assertReturns(client.call(ADD), 1);
        untilHealthy();
    }

    private void keepReading(SimulatedClient reader) {
        var _ = reader.muster()
                .readAsync("map", "large", "keys", "9998")
                .thenRun(() -> reader.process().after(MILLISECOND / 10, () -> keepReading(reader)));
    }

    /** The nodes that give the group's state to their other thread for this call. */
    private Set<Machine> busyDuring(CompletableFuture<?> call) {
        Set<Machine> busy = new HashSet<>();
        world.runUntil(
                () -> {
                    cluster.members().stream()
                            .filter(machine ->
                                    machine.running().node().replicas().stream().anyMatch(replica -> replica.isBusy()))
                            .forEach(busy::add);
                    return false;
                },
                2 * SECOND);
        assertThat(call).isCompleted();
        return busy;
    }
}
