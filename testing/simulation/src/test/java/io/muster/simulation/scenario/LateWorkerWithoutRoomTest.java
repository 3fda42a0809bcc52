package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.client.Task;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A late worker, or a rerun, comes to a set over its quota, through a node at which nobody else works. */
class LateWorkerWithoutRoomTest extends TaskStory {
    private static final int TASKS = 3;

    @Test
    void itPassesASetThatIsDone() {
        assertThat(endingAfter(first -> doTasks(first, _ -> {}))).isEqualTo(Status.OK);
    }

    @Test
    void itHearsThatTheSetWasAborted() {
        Status ending = endingAfter(first -> {
            doTasks(first, Task::leave);
            valueOf(tasksOf(first, TASKS).abortAsync("enough"));
        });
        assertThat(ending).isEqualTo(Status.ABORTED);
    }

    @Test
    void itIsRefusedAtASetThatMakesNoProgress() {
        assertThat(endingAfter(first -> doTasks(first, Task::leave))).isEqualTo(Status.FULL);
    }

    private void doTasks(SimulatedClient worker, Consumer<Task> body) {
        assertAllSucceed(List.of(work(worker, TASKS, body)));
    }

    private Status endingAfter(Consumer<SimulatedClient> earlierWork) {
        Namespace run = valueOf(clientOf(a).muster().namespaces().createAsync("run", null, 1 << 20));
        SimulatedClient first = connect("first", a, run);
        earlierWork.accept(first);
        valueOf(first.muster().value(SUM).setAsync(new byte[1_100_000]));
        world.runFor(SECOND);
        return resultOf(work(connect("late", c, run), TASKS, _ -> {})).status();
    }

    private SimulatedClient connect(String name, Machine home, Namespace run) {
        return cluster.connect(
                name, cluster.builder().addresses(home.address()).pinned().namespace(run), null);
    }
}
