package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home claims a worker's next task while it writes the last, so the worker must still be renewing by then. */
class NextTaskLeaseTest extends WaveStory {
    private static final int COUNT = 3;

    @Test
    void aWorkerWhoseTaskAWaveHeldForAWhileKeepsItsNextTaskDuringSlowWrites() {
        SimulatedClient worker = clientOnlyOf(c);
        List<Task> begun = new ArrayList<>();
        CompletableFuture<Void> body = new CompletableFuture<>();
        Answer run = worker.follow(tasksOf(worker, COUNT).withMaxAttempts(1).runAsync(task -> {
            begun.add(task);
            return body;
        }));
        within(SECOND, () -> !begun.isEmpty());
        claim(clientOnlyOf(a), COUNT, 1);
        world.runFor(3 * SECOND); // A wave waits for a task that has run so long.

        SimulatedClient rival = clientOnlyOf(b);
        raw(rival, "finish", COUNT, 7, begun.getFirst().index(), true, mergingWide(1));
        until(a, Moment.TASKS_RESERVED);
        b.crash();
        rival.kill();
        worker.process().after(0, () -> {
            IntStream.range(0, 600)
                    .forEach(write -> begun.getFirst().value(ON_A + write % 2).set(write));
            body.complete(null);
        });
        for (int i = 0; i < 100 && !status("unclaimed").equals(0L); i++) {
            world.runFor(100 * MILLISECOND);
        }
        assertThat(status("unclaimed")).as("its home has claimed its next task").isEqualTo(0L);
        world.runFor(700 * MILLISECOND);
        assertThat(status("lapsed")).isEqualTo(0L);
        assertThat(begun).as("its writes are still being made").hasSize(1);

        b.start();
        assertAllSucceed(List.of(run, finish(clientOnlyOf(a), COUNT, 1, merging(1))));
    }

    private Object status(String field) {
        return ((Map<?, ?>) read("tasks", SET, "status").value()).get(field);
    }
}
