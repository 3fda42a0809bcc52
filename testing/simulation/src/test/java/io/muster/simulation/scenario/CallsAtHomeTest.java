package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A relay that is short of room for waits has calls that it answers itself, by making calls of its own. */
class CallsAtHomeTest extends Story {
    private static final int WORKERS = 40;

    @Override
    Setup setup() {
        return super.setup().queuedBytes(1024).networkLatency(30 * MILLISECOND);
    }

    @Test
    void eachNamedWorkerBeginsOnce() {
        long before = timesReached(Moment.RANGE_CALL);
        List<Answer> answers = IntStream.range(0, WORKERS)
                .mapToObj(i -> {
                    SimulatedClient worker = clientNamed("worker-" + i, b);
                    return worker.call(
                            ModelRequest.of("counter", TAG + i, "add", 1), worker.muster(), "worker-" + i + "#1");
                })
                .toList();

        answers.forEach(answer -> assertReturns(answer, 1));
        world.runFor(5 * SECOND);
        assertThat(timesReached(Moment.RANGE_CALL) - before)
                .as("on three replicas")
                .isEqualTo(3L * WORKERS);
    }

    @Test
    void tasksGetDone() {
        List<CompletableFuture<?>> loops = IntStream.range(0, WORKERS)
                .<CompletableFuture<?>>mapToObj(_ -> clientOnlyOf(b)
                        .muster()
                        .tasks(TAG + "level", WORKERS)
                        .runAsync(task -> {
                            task.counter(TAG + "trees").add(1);
                            return CompletableFuture.completedFuture(task);
                        }))
                .toList();

        loops.forEach(this::valueOf);
        assertThat(valueOf(clientOf(a).muster().counter(TAG + "trees").getAsync()))
                .isEqualTo(WORKERS);
    }
}
