package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import io.muster.client.Task;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write that comes after its task has ended aborts the set, by way of the client's spare connection. */
class SpareConnectionTest extends TaskStory {
    private final SimulatedClient worker =
            cluster.connect("worker", cluster.builder().addresses(c.address()).deadline(Duration.ofSeconds(2)), null);

    @Test
    void itGoesToTheNodesThatItsClientHasLearnedOf() {
        Task ended = finishTheOnlyTask();
        c.crash();
        world.runFor(5 * SECOND);
        worker.muster().close();

        writeLate(ended);
        c.start();

        assertThat(read("tasks", SET, "status").value()).asInstanceOf(MAP).containsKey("aborted");
    }

    @Test
    void theClientInsistsOnAnAbortThatGotNoAnswer() {
        Task ended = finishTheOnlyTask();
        cluster.members().forEach(Machine::crash);

        writeLate(ended);
        cluster.members().forEach(Machine::start);
        world.runFor(20 * SECOND);

        assertThat(read("tasks", SET, "status").value()).asInstanceOf(MAP).containsKey("aborted");
    }

    private Task finishTheOnlyTask() {
        List<Task> tasks = new ArrayList<>();
        assertReturns(work(worker, 1, tasks::add), null);
        return tasks.getLast();
    }

    private void writeLate(Task ended) {
        assertThatIllegalStateException().isThrownBy(() -> ended.counter(ON_B).add(1));
        world.runFor(5 * SECOND);
    }
}
