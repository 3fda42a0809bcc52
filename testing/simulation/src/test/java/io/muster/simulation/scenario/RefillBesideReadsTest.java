package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Threads are slow here, so that readers of a whole map keep its group's state on the other thread nearly always. */
class RefillBesideReadsTest extends Story {
    private static final int CHUNKS = 600;
    private static final int READERS = 30;
    private static final int CHUNK_BYTES = 20_000;

    private final SimulatedClient client = clientOnlyOf(a);
    private int reads;
    private long lastChunkAt;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).stateBytes(256 << 20).logBytes(8 << 20).wakeDelay(MILLISECOND);
    }

    /** The model is too slow for a map of this size. */
    @Override
    void everyPromiseWasKept() {
        cluster.compareReplicas();
    }

    @Test
    void aRefillGetsSeveralChunksBetweenTwoLongReads() {
        change(
                "map",
                "large",
                "merge-all",
                IntStream.range(0, 40_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1L)));
        IntStream.range(0, CHUNKS).forEach(i -> change("value", "v" + i, "set", new byte[CHUNK_BYTES]));
        wipe(c);
        c.start();
        IntStream.range(0, READERS).forEach(_ -> keepReading(clientOnlyOf(a)));
        until(c, Moment.SNAPSHOT_BEGUN);
        reads = 0;
        TreeSet<Integer> readsBeforeChunks = new TreeSet<>();
        network.drop(packet -> {
            if (packet.to().equals(c) && packet.bytes() != null && packet.bytes().length >= CHUNK_BYTES) {
                readsBeforeChunks.add(reads);
                lastChunkAt = world.now();
            }
            return false;
        });

        within(MINUTE, () -> c.replicas().stream().anyMatch(replica -> replica.objects() > CHUNKS));

        assertThat(readsBeforeChunks.last()).isBetween(1, CHUNKS / 3);
        assertThat(readsBeforeChunks).hasSizeLessThan(CHUNKS / 10);
        assertThat(reads - readsBeforeChunks.last()).isLessThanOrEqualTo(3 * READERS);
        assertThat(world.now() - lastChunkAt).isLessThan(500 * MILLISECOND);
    }

    private void change(String type, String name, String method, Object argument) {
        CompletableFuture<?> call = client.muster().callAsync(type, name, method, argument);
        within(MINUTE, call::isDone);
        assertThat(call).isCompleted();
    }

    private void keepReading(SimulatedClient reader) {
        reads++;
        var _ = reader.muster()
                .readAsync("map", "large", "keys", "9998")
                .thenRun(() -> reader.process().after(MILLISECOND / 10, () -> keepReading(reader)));
    }
}
