package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Operations;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tasks whose sums are large enough for waves. */
abstract class WaveStory extends TaskStory {
    static final int LENGTH = 2100;

    /** No packing shortens it. */
    static long[] wide(long amount, int length) {
        long[] vector = new long[length];
        Arrays.fill(vector, amount << 40);
        return vector;
    }

    static List<byte[]> mergingWide(long amount) {
        return Stream.of(SUM, ON_B)
                .map(map -> Operations.encode("map", map, "merge", "k", wide(amount, LENGTH)))
                .toList();
    }

    /** Worker N gets task N. */
    void handOut(int count) {
        SimulatedClient client = clientOnlyOf(a);
        IntStream.range(0, count).forEach(worker -> claim(client, count, worker));
    }

    /** By a worker that wants no further task, so it is answered once all are done. */
    static Answer finish(SimulatedClient worker, int count, int task, List<byte[]> writes) {
        return raw(worker, "finish", count, task, task, writes, false, 0, "w", 60_000, 1, true, new long[0]);
    }

    void assertTotals(long amount) {
        for (String map : List.of(SUM, ON_B)) {
            assertThat(valueOf(cluster.connect("reader", null).muster().map(map).getLongsAsync("k")))
                    .containsOnly(amount << 40);
        }
    }

    long pileBytes() {
        return cluster.machines().stream()
                .map(Machine::running)
                .filter(Objects::nonNull)
                .mapToLong(running -> running.node().pileBytes())
                .sum();
    }
}
