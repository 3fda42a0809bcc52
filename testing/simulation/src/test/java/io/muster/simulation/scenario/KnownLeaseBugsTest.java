package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Task;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A live worker should keep what it holds, and a dead one should give it up at once. */
class KnownLeaseBugsTest {
    private static final String JOBS = Story.TAG + "jobs";

    @Nested
    class Wills extends Story {
        private final Muster other = clientOf(a).muster();

        /** Calls then wait in a relay's line, as they do behind thousands of workers. */
        @Override
        Setup setup() {
            return super.setup().queuedBytes(2048);
        }

        @Test
        @ExpectedToFail(
                value = "a node whose clock stood still carries out wills that their clients have long revoked",
                withExceptions = AssertionError.class)
        void aNodeThatWakesTakesNoLiveWorkerForDead() {
            List<SimulatedClient> fleet = IntStream.range(0, 200)
                    .mapToObj(_ -> clientOf(b).leavingWills())
                    .toList();
            valueOf(other.queue(JOBS)
                    .putAllAsync(IntStream.range(0, fleet.size()).boxed().toList()));
            fleet.forEach(worker -> valueOf(worker.muster().queue(JOBS).receiveAsync()));
            c.crash();
            world.runFor(3 * SECOND);
            Runnable wake = b.pause();
            world.runFor(16 * SECOND);
            a.drive().slowBy(150 * MILLISECOND);
            wake.run();
            world.runFor(5 * SECOND);

            assertThat(valueOf(other.queue(JOBS).pollManyAsync(1000, Duration.ZERO)))
                    .isEmpty();
        }

        @Test
        @ExpectedToFail(value = "a reset looks like a death after 200 ms", withExceptions = AssertionError.class)
        void aHolderThatComesBackAfterASecondKeepsItsItem() {
            SimulatedClient holder = holderOfQueues(1);
            holder.process().pause();
            holder.openSockets().forEach(ClientSocket::sever);
            world.runFor(SECOND);
            holder.process().resume();

            assertThat(freeItemsIn(1)).isZero();
        }

        @Test
        @ExpectedToFail(
                value = "one client's wills have room for only so many objects",
                withExceptions = AssertionError.class)
        void aDeadHoldersItemsOfManyQueuesAreAllFreeAtOnce() {
            SimulatedClient holder = holderOfQueues(300);
            world.runFor(15 * SECOND);
            holder.kill();
            world.runFor(SECOND);

            assertThat(freeItemsIn(300)).isEqualTo(300);
        }

        private SimulatedClient holderOfQueues(int count) {
            SimulatedClient holder = clientOf(b).leavingWills();
            for (int queue = 0; queue < count; queue++) {
                valueOf(other.queue(JOBS + queue).putAsync("job"));
                valueOf(holder.muster().queue(JOBS + queue).receiveAsync());
            }
            world.runFor(SECOND);
            return holder;
        }

        private long freeItemsIn(int count) {
            return IntStream.range(0, count)
                    .filter(queue -> valueOf(other.queue(JOBS + queue).peekAsync()) != null)
                    .count();
        }
    }

    @Nested
    class Overload extends TaskStory {
        @Override
        Setup setup() {
            return super.setup().queuedBytes(512).networkLatency(20 * MILLISECOND);
        }

        @Test
        @ExpectedToFail(
                value = "a lease's clock runs while its renewal waits in line",
                withExceptions = AssertionError.class)
        void aLiveWorkerKeepsItsTaskThoughRenewalsWaitForLongerThanItsLease() {
            SimulatedClient worker = clientOnlyOf(c);
            List<Task> begun = new ArrayList<>();
            worker.follow(worker.muster()
                    .tasks(SET, 1)
                    .withLease(Duration.ofMillis(1500))
                    .withMaxAttempts(1)
                    .runAsync(task -> {
                        begun.add(task);
                        return new CompletableFuture<>();
                    }));
            within(10 * SECOND, () -> !begun.isEmpty());

            IntStream.range(0, 100).forEach(_ -> keepRenewing(clientOnlyOf(c)));
            world.runFor(10 * SECOND);

            SimulatedClient rival = clientOnlyOf(a);
            assertNoAnswerFor(
                    SECOND,
                    work(rival, rival.muster().tasks(SET, 1).withMaxAttempts(1).withoutDuplicates(), _ -> {}));
        }

        private void keepRenewing(SimulatedClient client) {
            client.follow(client.muster().callAsync("semaphore", ON_A + "crowd", "renew", 1))
                    .then(_ -> client.process().after(0, () -> keepRenewing(client)));
        }
    }
}
