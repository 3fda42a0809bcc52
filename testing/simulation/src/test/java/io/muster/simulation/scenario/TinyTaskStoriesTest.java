package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With overlap, a batch's tiny tasks finish in one call. */
class TinyTaskStoriesTest extends TaskStory {
    private static final int COUNT = 200;

    @Override
    Setup setup() {
        return super.setup().beginAtVersion(Versions.VERSION_6);
    }

    private void raise() {
        cluster.operator().finishUpgrade();
        within(MINUTE, cluster.operator()::isUpgradeFinished);
    }

    private Tasks batchesOf(SimulatedClient worker) {
        return tasksOf(worker, COUNT).inBatchesOf(100).overlapping();
    }

    private static void count(Task task) {
        task.map(SUM).merge("k", 1);
    }

    /** Tasks that follow one another with no call between them begin at the same instant. */
    private int pausesIn(SimulatedClient worker, Tasks tasks) {
        Set<Long> instants = new HashSet<>();
        assertAllSucceed(List.of(work(worker, tasks, task -> {
            instants.add(world.now());
            count(task);
        })));
        assertThat(sum()).isEqualTo((long) COUNT);
        return instants.size();
    }

    @Test
    void eachBatchTakesOneCall() {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        assertThat(pausesIn(worker, batchesOf(worker))).isEqualTo(2);
    }

    @Test
    void withoutOverlapEachTaskWaitsForItsWrites() {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        assertThat(pausesIn(worker, tasksOf(worker, COUNT).inBatchesOf(100))).isEqualTo(COUNT);
    }

    @Test
    void soDoesEachBeforeTheRaiseWhenTeamsAreRefused() {
        SimulatedClient worker = clientOnlyOf(c);
        assertThat(pausesIn(worker, batchesOf(worker))).isEqualTo(COUNT);

        CompletableFuture<?> run =
                worker.muster().team("team", 1, 1).level(0).runAsync(CompletableFuture::completedFuture);
        assertThat(resultOf(worker.follow(run)).status()).isEqualTo(Status.FAILED);
        assertThat(run.exceptionNow()).hasMessageContaining("upgrade finish");
    }

    @Test
    void thoseBeforeALongTaskAreWrittenWhileItRuns() {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        CompletableFuture<Object> longTask = new CompletableFuture<>();
        Answer run = worker.follow(batchesOf(worker).runAsync(task -> {
            count(task);
            return task.index() == 40 ? longTask : CompletableFuture.completedFuture(null);
        }));
        world.runFor(SECOND);
        assertThat(sum()).isEqualTo(40L);
        assertThat(((Map<?, ?>) read("tasks", SET, "status").value()).get("lapsed"))
                .isEqualTo(0L);

        worker.process().after(0, () -> longTask.complete(true));
        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo((long) COUNT);
    }

    /** A node stages every copy, and one at a time once it is short of room, so a flood of them would hold it up for minutes. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClusterThatIsSlowToAnswerIsSentThemOnce(boolean behindLongTask) {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        List<byte[]> calls = new ArrayList<>();
        worker.afterSending(frame -> {
            if (new String(frame, ISO_8859_1).contains("finish-all")) {
                calls.add(frame);
            }
        });
        CompletableFuture<Object> last = new CompletableFuture<>();
        Answer run =
                worker.follow(tasksOf(worker, 3).inBatchesOf(3).overlapping().runAsync(task -> {
                    count(task);
                    cluster.machines().forEach(machine -> machine.drive().slowBy(400 * MILLISECOND));
                    return task.index() == 2 && behindLongTask ? last : CompletableFuture.completedFuture(null);
                }));
        world.runFor(SECOND);
        assertThat(run.isGiven()).isFalse();
        assertThat(calls).hasSize(1);

        worker.process().after(0, () -> last.complete(true));
        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(3L);
    }

    @Test
    void thoseBeforeATaskThatThrowsCount() {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        var unused = batchesOf(worker).runAsync(task -> {
            count(task);
            return task.index() == 40
                    ? CompletableFuture.failedFuture(new IllegalStateException())
                    : CompletableFuture.completedFuture(null);
        });
        world.runFor(SECOND);
        assertThat(sum()).isEqualTo(40L);
        assertThat((List<?>) read("tasks", SET, "failures").value())
                .singleElement()
                .matches(failure -> ((Map<?, ?>) failure).get("task").equals(40L));
    }

    @Test
    void oneThatAnotherHasWonCountsOnceAndSoDoTheRest() {
        raise();
        SimulatedClient worker = clientOnlyOf(c);
        CompletableFuture<Object> first = new CompletableFuture<>();
        List<Integer> begun = new ArrayList<>();
        Answer run = worker.follow(batchesOf(worker).runAsync(task -> {
            count(task);
            begun.add(task.index());
            return task.index() == 0 ? first : CompletableFuture.completedFuture(null);
        }));
        world.runFor(50 * MILLISECOND);
        assertAllSucceed(List.of(raw(clientOnlyOf(b), "finish", COUNT, 7, 50, merging(1))));
        worker.process().after(0, () -> first.complete(true));
        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo((long) COUNT);
        assertThat(begun).hasSize(COUNT);
    }

    @Test
    void oneThatKillsItsWorkersCostsNoMoreOfThemThanAlone() {
        raise();
        Answer driver = raw(clientOnlyOf(a), "await", COUNT);
        List<SimulatedClient> dead = new ArrayList<>();
        for (int launched = 0; launched < 30 && !driver.isGiven(); launched++) {
            SimulatedClient victim = clientOnlyOf(c);
            victim.follow(batchesOf(victim).runAsync(task -> {
                if (task.index() != 57) {
                    return CompletableFuture.completedFuture(null);
                }
                dead.add(victim);
                victim.kill();
                return new CompletableFuture<>();
            }));
            world.runFor(5 * SECOND);
            victim.kill();
        }
        assertThat(resultOf(driver).status()).isEqualTo(Status.ABORTED);
        assertThat(dead).hasSize(11);
    }
}
