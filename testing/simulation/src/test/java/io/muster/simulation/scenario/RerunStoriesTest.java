package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.SharedQueue;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Faithful reruns that meet what their first runs let go of. */
class RerunStoriesTest extends TaskStory {
    private static final byte[] STATE = {1};

    @Test
    void aRerunGetsTheItemThatItsFirstRunReleased() {
        SharedQueue jobs = clientOf(c).muster().queue(ON_A);
        valueOf(jobs.putAsync("too hard"));
        for (int run = 0; run < 2; run++) {
            Muster ada = clientNamed("ada", c).muster();
            var item = ada.queue(ON_A).receiveAsync();
            assertThat(valueOf(item.thenApply(SharedQueue.Item::value))).isEqualTo("too hard");
            valueOf(ada.callAsync("queue", ON_A, "release", item.join().lease()));
            assertThat(valueOf(ada.counter(ON_B).incrementAndGetAsync())).isEqualTo(1L);
            valueOf(jobs.deleteAsync());
        }
    }

    @Test
    void aRerunThatReleasesAConfirmedItemGetsItAgain() {
        SharedQueue jobs = clientOf(c).muster().queue(ON_A);
        valueOf(jobs.putAsync("confirmed"));
        valueOf(jobs.putAsync("next"));
        valueOf(clientNamed("ada", c).muster().queue(ON_A).takeAsync());

        Muster rerun = clientNamed("ada", c).muster();
        for (int attempt = 0; attempt < 2; attempt++) {
            var item = rerun.queue(ON_A).receiveAsync();
            assertThat(valueOf(item.thenApply(SharedQueue.Item::value))).isEqualTo("confirmed");
            valueOf(rerun.callAsync("queue", ON_A, "release", item.join().lease()));
        }
    }

    @Test
    void aRerunPassesASetThatItsFirstRunDeleted() {
        for (int run = 0; run < 2; run++) {
            SimulatedClient ada = clientNamed("ada", c);
            assertReturns(work(ada, 2, task -> task.counter(ON_B).add(1)), null);
            assertThat(valueOf(ada.muster().callAsync("tasks", SET, "delete"))).isEqualTo(true);
        }
    }

    @Test
    void aCheckpointThatWasRepeatedDoesNotSupersedeTheEqualOneAfterAResume() {
        SimulatedClient first = clientNamed("ada", c);
        valueOf(first.muster().counter(ON_B).getAsync());
        first.openSockets().forEach(socket -> socket.stallCalls(150 * MILLISECOND));
        for (int attempt = 0; attempt < 3; attempt++) {
            var saved = first.muster().withDeadline(Duration.ofMillis(1)).checkpointAsync(STATE);
            assertThat(resultOf(first.follow(saved)).status()).isEqualTo(Status.NO_ANSWER);
        }

        SimulatedClient rerun = clientNamed("ada", c);
        assertReturns(rerun.follow(rerun.muster().resumeAsync().thenApply(state -> state.isPresent())), false);
        valueOf(rerun.muster().counter(ON_B).getAsync());
        world.runFor(SECOND);

        assertReturns(first.follow(first.muster().resumeAsync().thenApply(state -> state.isPresent())), true);
        assertReturns(rerun.follow(rerun.muster().checkpointAsync(STATE)), null);
    }
}
