package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Tasks;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often a fleet on twelve nodes logs its sums. */
class WaveCountsTest extends WaveStory {
    private static final int STAGINGS_PER_WAVE = 2 * 3;

    @Override
    Setup setup() {
        return new Setup(12).groups(12, 3);
    }

    private Answer launch(SimulatedClient worker, Tasks tasks, LongSupplier taskTime) {
        return worker.follow(tasks.runAsync(task -> {
            CompletableFuture<Object> done = new CompletableFuture<>();
            worker.process().after(taskTime.getAsLong(), () -> {
                List.of(SUM, ON_B).forEach(map -> task.map(map).merge("k", wide(1, LENGTH)));
                done.complete(task);
            });
            return done;
        }));
    }

    private List<SimulatedClient> fleet(int size) {
        return IntStream.range(0, size)
                .mapToObj(i -> clientOf(cluster.machineOf(i % 12)))
                .toList();
    }

    @Test
    void sixOverlappingTasksForEachWorkerTakeTwoWavesAtMost() {
        var dice = world.newDice();
        assertAllSucceed(fleet(48).stream()
                .map(worker -> launch(
                        worker,
                        worker.muster().tasks(SET, 6 * 48).overlapping(),
                        () -> SECOND / 2 + dice.nextLong(SECOND)))
                .toList());
        assertTotals(6 * 48);
        assertThat(timesReached(Moment.WRITES_STAGED)).isBetween(4L, 2L * STAGINGS_PER_WAVE);
    }

    @ParameterizedTest
    @CsvSource({"12, 4, true", "12, 8, false", "48, 8, true"})
    void onlyASmallSetWithManyMapsTakesNoWave(int tasks, int maps, boolean takesWaves) {
        List<String> names = new ArrayList<>(List.of(SUM, ON_B));
        IntStream.range(names.size(), maps).forEach(map -> names.add("more-" + map));
        assertAllSucceed(fleet(12).stream()
                .map(worker -> worker.follow(worker.muster().tasks(SET, tasks).runAsync(task -> {
                    names.forEach(map -> task.map(map).merge("k", wide(1, LENGTH)));
                    return CompletableFuture.completedFuture(task);
                })))
                .toList());
        assertTotals(tasks);
        assertThat(timesReached(Moment.TASKS_RESERVED) > 0).isEqualTo(takesWaves);
    }

    @ParameterizedTest
    @CsvSource({"0, 10000, 1", "10, 10000, 4", "10, 2000, 4"})
    void aThousandTasksThatEndOverTenSecondsTakeFewWaves(int kills, int leaseMillis, int mostWaves) {
        var dice = world.newDice();
        List<SimulatedClient> workers = fleet(1000);
        List<Answer> survivors = new ArrayList<>();
        for (int i = 0; i < workers.size(); i++) {
            SimulatedClient worker = workers.get(i);
            Tasks tasks = worker.muster().tasks(SET, 1000).withLease(Duration.ofMillis(leaseMillis));
            if (i < kills) {
                launch(worker, tasks, () -> MINUTE);
                world.after((i + 1) * SECOND, worker::kill);
            } else {
                survivors.add(launch(worker, tasks, () -> SECOND + dice.nextLong(10 * SECOND)));
            }
        }
        assertAllSucceed(survivors);
        assertTotals(1000);
        assertThat(timesReached(Moment.WRITES_STAGED)).isBetween(4L, (long) mostWaves * STAGINGS_PER_WAVE);
    }
}
