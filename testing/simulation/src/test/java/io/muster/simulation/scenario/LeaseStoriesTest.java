package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.SharedQueue;
import io.muster.client.SharedSemaphore;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease ends only for a reason that its holder knows of. */
class LeaseStoriesTest extends Story {
    private static final String GPUS = TAG + "gpus";
    private static final String JOBS = TAG + "jobs";

    private final SimulatedClient holder = clientOnlyOf(b);
    private final Muster hasty = holder.muster().withDeadline(Duration.ofSeconds(1));
    private final SimulatedClient other = clientOf(c);
    private final SharedSemaphore gpus = other.muster().semaphore(GPUS);
    private final SharedQueue jobs = other.muster().queue(JOBS);

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aLiveHolderKeepsItsLeaseWhileDisksStallAndADeadOneThenLosesIt(int disks) {
        hold();
        SimulatedClient adder = keepAdding(100 * MILLISECOND);
        List.of(c, b, a).subList(0, disks).forEach(machine -> machine.drive().stall(25 * SECOND));
        world.runFor(30 * SECOND);
        adder.kill();

        assertThat(valueOf(gpus.availablePermitsAsync())).isZero();
        holder.kill();
        world.runFor(10 * SECOND + 100 * MILLISECOND);
        assertThat(valueOf(gpus.availablePermitsAsync())).isOne();
    }

    @Test
    void closingSparesALeaseThatAnotherClientGaveATimeToLive() {
        valueOf(gpus.renewAsync(hold(), Duration.ofMinutes(10)));

        holder.muster().close();
        world.runFor(20 * SECOND);

        assertThat(valueOf(gpus.availablePermitsAsync())).isZero();
    }

    @Test
    void aRenewThatDidNotHappenLeavesTheLeaseRenewed() {
        long lease = hold();
        cutOffHolder();

        var renew = hasty.semaphore(GPUS).renewAsync(lease, Duration.ofMinutes(10));
        world.runFor(20 * SECOND);

        assertThat(renew.exceptionNow()).isInstanceOf(DidNotHappenException.class);
        assertThat(valueOf(gpus.availablePermitsAsync())).isZero();
    }

    @Test
    void aReleaseThatIsRefusedLeavesTheLeaseRenewed() {
        var release = hasty.callAsync("semaphore", GPUS, "release", hold(), "too much");
        world.runFor(20 * SECOND);

        assertThat(release.exceptionNow()).isInstanceOf(DidNotHappenException.class);
        assertThat(valueOf(gpus.availablePermitsAsync())).isZero();
    }

    @Test
    void aConfirmThatWasGivenUpHasAnUnknownOutcomeWhichItsRepeatLearns() {
        valueOf(jobs.putAsync("job"));
        long lease = valueOf(hasty.queue(JOBS).receiveAsync()).lease();
        cutOffHolder();

        assertThat(resultOf(holder.follow(hasty.queue(JOBS).confirmAsync(lease)))
                        .status())
                .isEqualTo(Status.NO_ANSWER);

        assertReturns(holder.follow(holder.muster().queue(JOBS).confirmAsync(lease)), null);
        assertThat(valueOf(jobs.sizeAsync())).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aDeleteBetweenAGrantAndItsConfirmEndsTheTake(boolean isNamed, boolean grantIsLost) {
        SimulatedClient taker = isNamed ? clientNamed("ada", b) : holder;
        var take = taker.follow(taker.muster().queue(JOBS).takeAsync());
        world.runFor(SECOND);

        taker.openSockets().forEach(socket -> socket.stallReplies(150 * MILLISECOND));
        valueOf(jobs.putAsync("last").thenCompose(_ -> jobs.deleteAsync()));
        if (grantIsLost) {
            taker.openSockets().forEach(ClientSocket::sever);
        }

        assertThat(resultOf(take).status()).isEqualTo(Status.DELETED);
        assertThat(valueOf(jobs.deleteAsync())).isFalse();
    }

    @Test
    void aDeleteBetweenAGrantAndItsTimeToLiveEndsTheAcquire() {
        valueOf(gpus.initAsync(1));
        long first = valueOf(gpus.acquireAsync(1));
        var acquire = holder.follow(holder.muster().awaitAsync("semaphore", GPUS, "acquire", 1, 60_000));
        world.runFor(SECOND);

        holder.openSockets().forEach(socket -> socket.stallReplies(150 * MILLISECOND));
        valueOf(gpus.releaseAsync(first).thenCompose(_ -> gpus.deleteAsync()));

        assertThat(resultOf(acquire).status()).isEqualTo(Status.DELETED);
    }

    private long hold() {
        valueOf(gpus.initAsync(1));
        return valueOf(holder.muster().semaphore(GPUS).acquireAsync(1));
    }

    private void cutOffHolder() {
        b.crash();
        world.after(3 * SECOND, b::start);
        holder.openSockets().forEach(ClientSocket::sever);
        world.runFor(100 * MILLISECOND);
    }
}
