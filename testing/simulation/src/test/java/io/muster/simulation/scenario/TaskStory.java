package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.client.engine.calls.Operations;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Slots;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A leads the group of the set and of the total, B leads another, and C is only the workers' home. */
abstract class TaskStory extends CombiningStory {
    static final String ON_A = tagIn(0, Slots.COUNT / 2);
    static final String SET = ON_A + "level";
    static final String SUM = ON_A + "sum";
    static final String ON_B = TAG + "model";

    @Override
    Setup setup() {
        return new Setup(3).groups(2, 3);
    }

    Tasks tasksOf(SimulatedClient client, int count) {
        return client.muster().tasks(SET, count).withLease(Duration.ofMillis(300));
    }

    Answer work(SimulatedClient worker, Tasks tasks, Consumer<Task> work) {
        return worker.follow(tasks.runAsync(task -> {
            work.accept(task);
            return CompletableFuture.completedFuture(null);
        }));
    }

    Answer work(SimulatedClient worker, int count, Consumer<Task> work) {
        return work(worker, tasksOf(worker, count), work);
    }

    static Answer raw(SimulatedClient client, String method, Object... arguments) {
        return client.follow(client.muster().callAsync("tasks", SET, method, arguments));
    }

    void claim(SimulatedClient client, int count, int worker) {
        assertThat(resultOf(raw(client, "claim", count, worker, false, 0, "w", 60_000, 1, false))
                        .isOk())
                .isTrue();
    }

    static List<byte[]> merging(long amount) {
        return List.of(Operations.encode("map", SUM, "merge", "k", amount));
    }

    ModelResult read(String type, String name, String method, Object... arguments) {
        SimulatedClient reader = cluster.connect("reader", null);
        return resultOf(reader.follow(reader.muster().readAsync(type, name, method, arguments)));
    }

    Object sum() {
        return read("map", SUM, "get", "k").value();
    }

    long objectsOnA() {
        return a.running().node().replicas().stream()
                .filter(group -> group.id() != Slots.DIRECTORY)
                .mapToLong(group -> group.state().view().objectCount())
                .sum();
    }
}
