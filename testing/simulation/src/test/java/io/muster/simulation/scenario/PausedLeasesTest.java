package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Tasks;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup's pause keeps renewals out of a group, so it takes nothing from a lease. */
class PausedLeasesTest extends TaskStory {
    private long backups;

    /** The pauses begin and end at many points between two renewals, and the longest lift by themselves. */
    @ParameterizedTest
    @ValueSource(ints = {300, 700, 1500})
    void aLiveWorkerKeepsItsTask(int leaseMillis) {
        SimulatedClient worker = clientOf(c);
        CompletableFuture<Void> body = new CompletableFuture<>();
        Answer run = worker.follow(onlyAttemptOf(worker, leaseMillis).runAsync(_ -> body));
        world.runFor(SECOND);
        SimulatedClient idle = clientOf(a);
        Answer rival = work(idle, onlyAttemptOf(idle, leaseMillis), _ -> {});
        for (long i = 0; i < 60; i++) {
            world.runFor(SECOND + i * 30 * MILLISECOND);
            changeEveryGroup("pause", ++backups);
            world.runFor((2100 - i * 25) * MILLISECOND);
            changeEveryGroup("resume", backups);
        }
        assertNoAnswerFor(SECOND, rival);

        worker.process().after(0, () -> body.complete(null));
        assertAllSucceed(List.of(run, rival));
    }

    @Test
    @ExpectedToFail(
            value = "a lease of under a second rests after two late renewals in quick succession, to spare a slow log",
            withExceptions = AssertionError.class)
    void evenIfTwoRenewalsInARowOfAVeryShortLeaseMeetPauses() {
        SimulatedClient worker = clientOf(c);
        worker.follow(onlyAttemptOf(worker, 300).runAsync(_ -> new CompletableFuture<>()));
        world.runFor(SECOND);
        SimulatedClient idle = clientOf(a);
        Answer rival = work(idle, onlyAttemptOf(idle, 300), _ -> {});
        for (int i = 0; i < 40; i++) {
            world.runFor(i % 2 == 0 ? 2 * SECOND : 2L * i * MILLISECOND);
            changeEveryGroup("pause", ++backups);
            world.runFor(SECOND);
            changeEveryGroup("resume", backups);
        }
        assertNoAnswerFor(SECOND, rival);
    }

    @Test
    void liveHoldersKeepTheirLeasesAndDeadOnesThenLoseThem() {
        SimulatedClient holder = clientOf(c);
        Muster other = clientOf(a).muster();
        valueOf(other.semaphore(ON_A).initAsync(1));
        valueOf(other.queue(ON_B).putAsync("job"));
        valueOf(holder.muster().semaphore(ON_A).acquireAsync(1));
        long item = valueOf(holder.muster().queue(ON_B).receiveAsync()).lease();
        for (int i = 0; i < 6; i++) {
            changeEveryGroup("pause", ++backups);
            world.runFor(1900 * MILLISECOND);
            changeEveryGroup("resume", backups);
        }
        world.runFor(SECOND);

        assertThat(valueOf(other.semaphore(ON_A).availablePermitsAsync())).isZero();
        valueOf(holder.muster().queue(ON_B).confirmAsync(item));
        holder.kill();
        world.runFor(10 * SECOND + 100 * MILLISECOND);
        assertThat(valueOf(other.semaphore(ON_A).availablePermitsAsync())).isOne();
    }

    private Tasks onlyAttemptOf(SimulatedClient client, int leaseMillis) {
        return tasksOf(client, 1)
                .withLease(Duration.ofMillis(leaseMillis))
                .withMaxAttempts(1)
                .withoutDuplicates();
    }

    private void changeEveryGroup(String method, long backup) {
        AtomicBoolean isDone = new AtomicBoolean();
        cluster.operator().changeEveryGroup(method, List.of(backup), () -> isDone.set(true));
        within(SECOND, isDone::get);
    }
}
