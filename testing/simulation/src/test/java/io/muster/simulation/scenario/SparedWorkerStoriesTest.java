package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.state.core.Slots;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fault that reaches neither a worker, its home nor its set's group costs the worker no lease. */
class SparedWorkerStoriesTest extends TaskStory {
    enum Harm {
        CRASH,
        POWER_LOSS,
        PAUSE,
        ISOLATION,
        STALLED_DISK
    }

    /** The set's group is on nodes 0 to 2, and the group of the task's write on nodes 1 to 3. */
    @Override
    Setup setup() {
        return new Setup(5).groups(2, 3);
    }

    @ParameterizedTest
    @EnumSource
    void aTaskOfSixLeasesNeedsOnlyOneAttempt(Harm harm) {
        Machine bystander = cluster.machineOf(3);
        SimulatedClient worker = clientOnlyOf(cluster.machineOf(4));
        Answer run = worker.follow(tasksOf(worker, 1)
                .withLease(Duration.ofSeconds(1))
                .withMaxAttempts(1)
                .withoutDuplicates()
                .runAsync(task -> {
                    task.counter(ON_B).add(1);
                    CompletableFuture<Void> end = new CompletableFuture<>();
                    worker.process().after(6 * SECOND, () -> end.complete(null));
                    return end;
                }));
        world.runFor(SECOND / 4);
        // A lapse shows only if somebody else wants the task.
        SimulatedClient rival = clientOnlyOf(a);
        Answer rivalsRun = work(
                rival,
                tasksOf(rival, 1).withMaxAttempts(1).withoutDuplicates(),
                task -> task.counter(ON_B).add(100));
        world.runFor(SECOND / 4);
        assertThat(cluster.newestMap().groupOwning(Slots.ofName(SET)).nodes()).doesNotContain(bystander.id());

        switch (harm) {
            case CRASH -> bystander.crash();
            case POWER_LOSS -> bystander.cutPower();
            case PAUSE -> bystander.pause();
            case ISOLATION -> network.drop(around(bystander));
            case STALLED_DISK -> bystander.drive().stall(10 * SECOND);
        }

        assertAllSucceed(List.of(run, rivalsRun));
        assertThat(valueOf(worker.muster().counter(ON_B).getAsync())).isEqualTo(1);
    }
}
