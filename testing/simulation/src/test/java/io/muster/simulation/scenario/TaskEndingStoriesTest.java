package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.muster.client.DidNotHappenException;
import io.muster.client.Task;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set ends, one way or the other, and everybody hears of it. */
class TaskEndingStoriesTest extends WaveStory {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tooManyWritesAbortTheSetEvenIfTheBodyGoesOn(boolean goesOn) {
        Answer driver = raw(clientOf(a), "await", 1);
        Answer run = work(clientOf(c), 1, task -> {
            IntStream.range(0, TaskCalls.MAX_WRITES).forEach(_ -> task.map(SUM).merge("k", 1));
            if (goesOn) {
                assertThat(catchThrowable(() -> task.map(SUM).merge("k", 1))).isNotNull();
            } else {
                task.map(SUM).merge("k", 1);
            }
        });

        assertThat(resultOf(run).status()).isEqualTo(Status.TOO_LARGE);
        assertThat(resultOf(driver).status()).isEqualTo(Status.ABORTED);
        assertThat(sum()).isNull();
    }

    @Test
    void aNodeThatIsSentTooManyWritesAbortsTheSet() {
        handOut(1);
        Answer driver = raw(clientOf(a), "await", 1);
        List<byte[]> writes =
                Collections.nCopies(TaskCalls.MAX_WRITES + 1, merging(1).getFirst());

        assertThat(resultOf(finish(clientOf(c), 1, 0, writes)).status()).isEqualTo(Status.TOO_LARGE);
        assertThat(resultOf(driver).status()).isEqualTo(Status.ABORTED);
    }

    @Test
    void aBodyWhoseTaskAnotherHasWonHearsOfAnAbort() {
        List<Task> running = new ArrayList<>();
        SimulatedClient slow = clientOf(c);
        slow.follow(tasksOf(slow, 2).runAsync(task -> {
            running.add(task);
            return new CompletableFuture<>();
        }));
        within(SECOND, () -> !running.isEmpty());
        assertAllSucceed(List.of(raw(clientOf(b), "finish", 2, 9, 0, merging(1))));
        world.runFor(SECOND);
        resultOf(raw(clientOf(b), "abort"));
        world.runFor(150 * MILLISECOND);

        assertThat(catchThrowable(running.getFirst()::check)).isInstanceOf(DidNotHappenException.class);
    }

    @Test
    void manyMergesOfManyKeysAllCount() {
        Answer run = work(
                clientOf(c),
                2,
                task -> IntStream.range(0, 1000)
                        .forEach(line -> task.map(SUM).mergeAll(Map.of("k", line, "word" + line, 1))));

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(999_000L);
        assertThat(read("map", SUM, "size").value()).isEqualTo(1001L);
    }

    @Test
    void aBatchThatIsSlowToStageIsKeptThoughItsWorkersLeaseHasLapsed() {
        SimulatedClient worker = clientOnlyOf(c);
        resultOf(raw(worker, "claim", 1, 0, false, 0, "w", 30, 1, false));
        network.delay(packet -> between(a, c).test(packet) ? 100 * MILLISECOND : 0);
        List<byte[]> pieces = IntStream.range(0, 30_000)
                .mapToObj(write -> Operations.encode("value", ON_A + write % 2, "set", write))
                .toList();
        Answer finish = raw(worker, "finish", 1, 0, 0, pieces);
        within(60 * SECOND, () -> timesReached(Moment.BATCH_DECIDED) > 0 || finish.isGiven());

        assertThat(timesReached(Moment.BATCH_IN_DOUBT)).isPositive();
        assertThat(timesReached(Moment.WRITES_DISCARDED)).isZero();
        assertThat(((Map<?, ?>) valueOf(tasksOf(clientOf(a), 1).statusAsync())).get("writing"))
                .isEqualTo(1L);
    }
}
