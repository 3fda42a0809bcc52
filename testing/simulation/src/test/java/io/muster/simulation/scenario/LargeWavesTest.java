package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waves whose parts for one slot come to more than a node can hold at once. Each of twelve homes does one task. */
class LargeWavesTest extends WaveStory {
    private static final int HOMES = 12;
    private static final int PILE_BYTES = 4 << 20;

    private long mostHeld;

    @Override
    Setup setup() {
        return new Setup(HOMES).groups(HOMES, 3).queuedBytes(PILE_BYTES / 32);
    }

    private Answer launch(SimulatedClient worker, Consumer<Task> body) {
        return worker.follow(worker.muster().tasks(SET, HOMES).runAsync(task -> {
            body.accept(task);
            CompletableFuture<Object> done = new CompletableFuture<>();
            worker.process().after(SECOND, () -> done.complete(task));
            return done;
        }));
    }

    private Map<String, Object> totalsAfter(Consumer<Task> body) {
        List<SimulatedClient> workers =
                cluster.machines().stream().map(this::clientOnlyOf).toList();
        List<Answer> runs = workers.stream().map(worker -> launch(worker, body)).toList();
        within(MINUTE, () -> {
            for (Machine machine : cluster.machines()) {
                mostHeld = Math.max(mostHeld, machine.running().node().pileBytes());
            }
            return runs.stream().allMatch(Answer::isGiven);
        });
        assertAllSucceed(runs);
        within(SECOND, () -> pileBytes() == 0);
        return valueOf(workers.getFirst().muster().map(SUM).allAsync());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partsWithDifferentKeysAreNeverAllOnOneNode(boolean byMergeAll) {
        int keys = 50;
        var totals = totalsAfter(task -> IntStream.range(0, keys).forEach(key -> {
            String name = task.index() + "/" + key;
            if (byMergeAll) {
                task.map(SUM).mergeAll(Map.of(name, wide(1, LENGTH)));
            } else {
                task.map(SUM).merge(name, wide(1, LENGTH));
            }
        }));
        assertThat(totals.values()).hasSize(HOMES * keys).containsOnly((Object) wide(1, LENGTH));
        assertThat(mostHeld).isLessThan(PILE_BYTES);
    }

    @Test
    void theSlotsOfOneGroupArePulledNoFasterThanTheyAreStaged() {
        List<String> maps = IntStream.range(0, 24)
                .mapToObj(i -> tagIn(1000 * i, 1000 * i + 1000))
                .toList();
        totalsAfter(task -> maps.forEach(map -> task.map(map).merge("k" + task.index(), wide(1, 2 * LENGTH))));
        assertThat(mostHeld).isLessThan(PILE_BYTES);
        for (String map : maps) {
            assertThat(read("map", map, "size").number()).isEqualTo(HOMES);
        }
    }

    @Test
    void partsWithTheSameKeysAreStillLoggedOnceByEachReplica() {
        int keys = 15;
        var totals = totalsAfter(task ->
                IntStream.range(0, keys).forEach(key -> task.map(SUM).merge("k" + key, wide(1, LENGTH))));
        assertThat(totals.values()).hasSize(keys).containsOnly((Object) wide(HOMES, LENGTH));
        assertThat(timesReached(Moment.WRITES_STAGED)).isEqualTo(3);
    }
}
