package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To a set, a worker that never heard of its task is as silent as one that the task killed. Only the second may abort it. */
class UnheardTaskStoriesTest extends TaskStory {
    private final List<Task> begun = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void workersThatDieBeforeTheyHearOfATaskUseUpNoneOfItsAttempts(int limit) {
        for (long deaths = 1; deaths <= limit + 2; deaths++) {
            SimulatedClient deaf = deafWorker();
            work(deaf, tasksOf(deaf, 1, limit), begun::add);
            world.runFor(100 * MILLISECOND);
            deaf.kill();
            world.runFor(SECOND);
            assertThat(outstanding().get("attempts")).isEqualTo(deaths);
        }
        assertThat(begun).isEmpty();

        assertAnotherWorkerFinishes(1, limit);
    }

    @Test
    void aGrantThatTakesLongerThanItsLeaseToArriveFailsNoAttempt() {
        SimulatedClient late = deafWorker();
        Answer run = work(late, tasksOf(late, 1, 1), begun::add);
        within(SECOND, () -> status().get("lapsed").equals(1L));
        assertThat(begun).isEmpty();

        assertAnotherWorkerFinishes(1, 1);
        assertAllSucceed(List.of(run));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aWorkerThatDiesWhileItFinishesOneTaskIsNotBlamedForTheNext(int batch) {
        SimulatedClient worker = clientOnlyOf(c);
        work(worker, tasksOf(worker, 2, 1).inBatchesOf(batch), task -> {
            begun.add(task);
            task.map(SUM).merge("k", 1);
            worker.socket().stallReplies(MINUTE);
        });
        world.runFor(100 * MILLISECOND);
        worker.kill();
        world.runFor(SECOND);
        assertThat(begun).hasSize(1);
        assertThat(outstanding().get("state")).isEqualTo("lapsed");

        assertAnotherWorkerFinishes(2, 1);
    }

    /** A set that allows the usual ten attempts does not hear of the first. */
    @ParameterizedTest
    @CsvSource({"1, 1, 1", "3, 1, 3", "3, 3, 3", "10, 1, 11", "10, 3, 11"})
    void aTaskThatKillsItsWorkersAtOnceAbortsItsSet(int limit, int batch, int deaths) {
        Answer driver = raw(clientOnlyOf(a), "await", 3);
        for (int worker = 0; worker < 2 * deaths && !driver.isGiven(); worker++) {
            SimulatedClient victim = clientOnlyOf(c);
            victim.follow(tasksOf(victim, 3, limit).inBatchesOf(batch).runAsync(task -> {
                if (task.index() != 1) {
                    return CompletableFuture.completedFuture(null);
                }
                begun.add(task);
                victim.kill();
                return new CompletableFuture<>();
            }));
            world.runFor(2 * SECOND);
        }
        assertThat(resultOf(driver).status()).isEqualTo(Status.ABORTED);
        assertThat(status().get("aborted"))
                .asString()
                .startsWith("task 1 failed")
                .endsWith("died or went silent");
        assertThat(begun).hasSize(deaths);
    }

    private Tasks tasksOf(SimulatedClient worker, int count, int limit) {
        return tasksOf(worker, count).withMaxAttempts(limit).withoutDuplicates();
    }

    /** Its calls arrive, and no answer does. */
    private SimulatedClient deafWorker() {
        SimulatedClient worker = clientOnlyOf(c);
        resultOf(worker.call(GET));
        worker.socket().stallReplies(2 * SECOND);
        return worker;
    }

    private void assertAnotherWorkerFinishes(int count, int limit) {
        SimulatedClient worker = clientOnlyOf(b);
        assertAllSucceed(List.of(work(
                worker, tasksOf(worker, count, limit), task -> task.map(SUM).merge("k", 1))));
        assertThat(sum()).isEqualTo((long) count);
    }

    private Map<?, ?> status() {
        return (Map<?, ?>) read("tasks", SET, "status").value();
    }

    private Map<?, ?> outstanding() {
        return (Map<?, ?>) ((List<?>) status().get("outstanding")).getFirst();
    }
}
