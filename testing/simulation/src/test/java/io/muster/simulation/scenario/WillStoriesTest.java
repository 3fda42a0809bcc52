package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.SharedQueue;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dead client held is free at once, and nothing else that ends a connection frees anything. */
class WillStoriesTest extends Story {
    private static final String JOBS = TAG + "jobs";
    private static final long NOTICE = 300 * MILLISECOND;

    private final SimulatedClient holder = clientOf(b).leavingWills();
    private final SimulatedClient other = clientOf(c);
    private final SharedQueue jobs = other.muster().queue(JOBS);

    @ParameterizedTest
    @ValueSource(ints = {200, 3050, 4050, 60_000})
    void aKilledHoldersItemIsFreeAtOnceHoweverLongItWasHeld(int millis) {
        hold();
        world.runFor(millis * MILLISECOND);
        assertFreedByDeath();
    }

    @Test
    void aKilledWaiterDoesNotKeepTheNextItem() {
        var unused = holder.muster().queue(JOBS).takeAsync();
        world.runFor(SECOND);
        holder.kill();
        valueOf(jobs.putAsync("job"));
        world.runFor(NOTICE);

        assertThat(valueOf(jobs.peekAsync())).isEqualTo("job");
    }

    @Test
    void aDeathEndsNeitherAnothersLeaseNorATermNorAPermit() {
        valueOf(jobs.putAllAsync(List.of("kept", "with a term")));
        valueOf(jobs.receiveAsync());
        valueOf(holder.muster().awaitAsync("queue", JOBS, "receive", 60_000));
        valueOf(other.muster().semaphore("lock").initAsync(1));
        valueOf(holder.muster().awaitAsync("semaphore", "lock", "acquire", 1));
        hold();

        assertFreedByDeath();
        assertThat(valueOf(other.muster().semaphore("lock").availablePermitsAsync()))
                .isZero();
    }

    @Test
    void aDeathDoesNotBringADeletedQueueBack() {
        hold();
        valueOf(jobs.deleteAsync());
        holder.kill();
        world.runFor(SECOND);

        assertThat(valueOf(jobs.deleteAsync())).isFalse();
    }

    @Test
    void aClientThatComesBackKeepsItsItemUntilItDies() {
        hold();
        for (int i = 0; i < 5; i++) {
            holder.openSockets().forEach(ClientSocket::sever);
            assertHeldFor(1100 * MILLISECOND);
        }
        assertFreedByDeath();
    }

    @Test
    void itMayComeBackWhileItsGroupHasNoPrimary() {
        hold();
        Runnable resume = a.pause();
        holder.openSockets().forEach(ClientSocket::sever);
        holder.process().pause();
        world.runFor(250 * MILLISECOND);
        holder.process().resume();
        world.runFor(2 * SECOND);
        resume.run();

        assertHeldFor(SECOND);
    }

    @Test
    void aClientThatMovesKeepsItsItemEvenIfItsNewNodeIsSlowToHearIt() {
        hold();
        ClientSocket old = holder.socket();
        old.stallReplies(SECOND);
        holder.afterSending(_ -> world.after(0, () -> {
            if (holder.socket() != old && holder.socket().sentBytes() > 30) { // Its hello has passed.
                holder.socket().stallCalls(300 * MILLISECOND);
            }
        }));

        assertHeldFor(6 * SECOND);
        assertThat(holder.openSockets()).doesNotContain(old);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noNodesRestartFreesAnItem(boolean isGraceful) {
        hold();
        for (Machine machine : List.of(b, a, c, b)) {
            if (isGraceful) {
                machine.stopGracefully();
            } else {
                machine.crash();
            }
            assertHeldFor(3 * SECOND);
            machine.start();
            untilHealthy();
        }
        world.runFor(SECOND);
        assertFreedByDeath();
    }

    @Test
    void aClientThatClosesLeavesNoConnection() {
        hold();
        holder.muster().close();
        world.runFor(6 * SECOND);

        assertThat(holder.openSockets()).isEmpty();
    }

    @Test
    void aFleetThatDiesAtOnceHasAllItsItemsFreed() {
        List<SimulatedClient> fleet = IntStream.range(0, 300)
                .mapToObj(_ -> clientOf(b).leavingWills())
                .toList();
        valueOf(jobs.putAllAsync(IntStream.range(0, fleet.size()).boxed().toList()));
        fleet.forEach(worker -> valueOf(worker.muster().queue(JOBS).receiveAsync()));
        world.runFor(SECOND);
        fleet.forEach(SimulatedClient::kill);
        world.runFor(NOTICE);

        assertThat(valueOf(jobs.pollManyAsync(1000, Duration.ZERO))).hasSameSizeAs(fleet);
    }

    private void hold() {
        valueOf(jobs.putAsync("job"));
        valueOf(holder.muster().queue(JOBS).receiveAsync());
        world.runFor(150 * MILLISECOND);
    }

    /** Its holder never asks again, so an item that has once been freed stays free. */
    private void assertHeldFor(long time) {
        world.runFor(time);
        assertThat(valueOf(jobs.peekAsync())).isNull();
    }

    private void assertFreedByDeath() {
        assertHeldFor(0);
        holder.kill();
        world.runFor(NOTICE);
        assertThat(valueOf(jobs.peekAsync())).isEqualTo("job");
    }
}
