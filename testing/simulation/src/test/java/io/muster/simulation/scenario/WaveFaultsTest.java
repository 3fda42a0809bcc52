package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Three nodes end a set with large totals for the same maps, which their primaries add up. */
@AlsoOnLimitedLinks
class WaveFaultsTest extends CombiningStory {
    private static final int TASKS = 6;
    private static final int MAPS = 16;
    private static final int LENGTH = 10_000;

    private int attempts;

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    /** Only workers that have done such a set before say which of its tasks they want, and so that they want no more. */
    private List<Answer> begin(int maps, int length, Machine... homes) {
        List<SimulatedClient> workers = workers(TASKS / homes.length, this::clientOf, homes);
        assertAllSucceed(run(workers, "first", task -> {}));
        return run(workers, "second", task -> {
            double[] mark = new double[length];
            Arrays.fill(mark, TASKS, length, 1);
            mark[task.index()] = 1 + 1000 * ++attempts; // The count, and above it whose attempt it is.
            IntStream.range(0, maps).forEach(map -> task.map("stats-" + map).merge("k", mark));
        });
    }

    private List<Answer> run(List<SimulatedClient> workers, String set, Consumer<Task> work) {
        CompletableFuture<Boolean> go = new CompletableFuture<>();
        List<Answer> runs = workers.stream()
                .map(worker -> worker.follow(worker.muster()
                        .tasks(set, TASKS)
                        .withLease(Duration.ofSeconds(1))
                        .runAsync(task -> {
                            work.accept(task);
                            return go;
                        })))
                .toList();
        world.runFor(50 * MILLISECOND);
        return together(() -> {
            go.complete(true);
            return runs;
        });
    }

    private void assertEachCountedOnce(List<Answer> runs, int maps) {
        assertAllSucceed(runs);
        SimulatedClient reader = cluster.connect("reader", null);
        List<double[]> totals = IntStream.range(0, maps)
                .mapToObj(map -> valueOf(reader.muster().map("stats-" + map).getDoublesAsync("k")))
                .toList();
        assertThat(totals).allMatch(total -> Arrays.equals(total, totals.getFirst()), "has the same attempts");
        assertThat(Arrays.stream(totals.getFirst()).limit(TASKS)).allMatch(mark -> mark % 1000 == 1);
        assertThat(totals.getFirst()[TASKS]).isEqualTo(TASKS);
    }

    @Test
    void eachMapIsStagedOnceForAllNodes() {
        assertEachCountedOnce(begin(MAPS, LENGTH, a, b, c), MAPS);
        assertThat(timesReached(Moment.WRITES_STAGED)).isEqualTo(MAPS * 3L);
    }

    @Test
    void mergesOfFiveMegabytesAreAddedUpAtTheirNode() {
        assertEachCountedOnce(begin(1, 5 << 17, c), 1);
        assertThat(timesReached(Moment.WRITES_STAGED)).isLessThan(TASKS * 3L);
    }

    static Stream<Arguments> faults() {
        return Stream.of(Moment.TASKS_RESERVED, Moment.WRITES_STAGED, Moment.BATCH_DECIDED, Moment.WRITES_APPLIED)
                .flatMap(moment -> IntStream.range(0, 6).mapToObj(i -> Arguments.of(moment, i % 3, i < 3)));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aNodeThatDiesOrFreezesMeanwhileSpoilsNothing(Moment moment, int node, boolean dies) {
        Machine victim = List.of(a, b, c).get(node);
        List<Answer> runs = begin(MAPS, LENGTH, a, b, c);
        until(a, moment);
        if (dies) {
            victim.crash();
        } else {
            Runnable thaw = victim.pause();
            world.runFor(1500 * MILLISECOND);
            thaw.run();
        }
        assertEachCountedOnce(runs, MAPS);
    }
}
