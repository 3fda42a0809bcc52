package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.Muster;
import io.muster.client.SharedSemaphore;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A semaphore has one permit. */
class PermitStoriesTest extends Story {
    private static final String NAME = TAG + "permit";
    private static final long TERM = 10 * SECOND;

    private final SimulatedClient other = cluster.connect("other", null);
    private final SimulatedClient holder = clientOf(b);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @BeforeEach
    void init() {
        assertReturns(holder.follow(semaphoreOf(holder).initAsync(1)), true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamedClientCannotAcquire(boolean isStep) {
        Muster ada = cluster.connectAs("ada", null).muster();
        Muster view = isStep ? ada.step("lock") : ada;
        assertThatThrownBy(
                        () -> view.awaitAsync("semaphore", NAME, "acquire", 1).getNow(null))
                .hasMessageContaining("a named client cannot hold a lease");
        assertFree(1);
    }

    @Test
    void aLiveHolderKeepsItsPermitWhileEveryNodeRestartsAndIsReplaced() {
        long lease = resultOf(acquire(holder)).number();
        Answer waiting = acquire(other);
        cluster.members().forEach(this::restart);
        untilHealthy();
        replaceEveryNode();
        untilFoundersHaveLeft();
        assertNoAnswerFor(3 * TERM, waiting);
        assertReturns(release(holder, lease), true);
        assertThat(resultOf(waiting).number()).isGreaterThan(lease);
    }

    @Test
    void aPausedHolderOverlapsItsSuccessorAfterOneTermAndHasTheLowerNumber() {
        long lease = resultOf(acquire(holder)).number();
        holder.process().pause();
        Answer successor = acquire(other);
        assertNoAnswerFor(TERM - SECOND / 10, successor);
        within(SECOND, successor::isGiven);
        assertThat(successor.result().number()).isGreaterThan(lease);
        holder.process().resume();
        assertThat(resultOf(release(holder, lease)).status()).isEqualTo(Status.LEASE_LOST);
        assertFree(0);
    }

    @Test
    void aGrantThatExpiredOnItsWayIsNotReturned() {
        Answer late = acquire(holder);
        world.runFor(MILLISECOND / 10);
        holder.process().pause();
        world.runFor(SECOND);
        assertFree(0);
        long lease = resultOf(acquire(other)).number();
        holder.process().resume();
        assertNoAnswerFor(TERM, late);
        assertReturns(release(other, lease), true);
        assertThat(resultOf(late).number()).isGreaterThan(lease);
    }

    /** The new primary replays the log only as far as the wait, and then meets a copy of the request. */
    @Test
    void aRepeatedRequestHoldsItsPermitThoughItsFirstGrantHasExpired() {
        long first = resultOf(acquire(other)).number();
        Answer waiting = acquire(holder);
        assertNoAnswerFor(SECOND, waiting);
        restart(primary()); // An election saves the commit index, and so a start replays just so far.
        untilHealthy();
        holder.process().pause();
        holder.socket().sever();
        assertReturns(release(other, first), true);
        world.runFor(TERM + SECOND);
        cluster.members().forEach(this::restart);
        cluster.members().forEach(machine -> machine.drive().slowBy(30 * MILLISECOND));
        holder.process().resume();
        assertThat(resultOf(waiting).number()).isGreaterThan(first);
        assertFree(0);
    }

    @Test
    void aDeadClientsLateRequestKeepsThePermitForOnlyOneTerm() {
        holder.socket().stallCalls(2 * SECOND);
        assertNoAnswerFor(100 * MILLISECOND, acquire(holder));
        holder.kill();
        assertReturns(release(other, resultOf(acquire(other)).number()), true);
        world.runFor(3 * SECOND + TERM);
        assertFree(1);
    }

    @Test
    void aLeaseWithATimeToLiveOutlivesItsClientAndCanBeHandedOver() {
        long lease = resultOf(holder.follow(holder.muster().awaitAsync("semaphore", NAME, "acquire", 1, 60_000)))
                .number();
        holder.muster().close();
        world.runFor(5 * TERM);
        assertFree(0);
        assertReturns(release(other, lease), true);
        assertFree(1);
    }

    @Test
    void aDeadWaiterIsNotGivenItsTimeToLive() {
        long lease = resultOf(acquire(other)).number();
        assertNoAnswerFor(SECOND, holder.follow(holder.muster().awaitAsync("semaphore", NAME, "acquire", 1, 60_000)));
        holder.kill();
        assertReturns(release(other, lease), true);
        world.runFor(TERM);
        assertFree(1);
    }

    private void assertFree(long permits) {
        assertReturns(other.follow(semaphoreOf(other).availablePermitsAsync()), permits);
    }

    private static SharedSemaphore semaphoreOf(SimulatedClient client) {
        return client.muster().semaphore(NAME);
    }

    private static Answer acquire(SimulatedClient client) {
        return client.follow(client.muster().awaitAsync("semaphore", NAME, "acquire", 1));
    }

    private static Answer release(SimulatedClient client, long lease) {
        return client.follow(semaphoreOf(client).releaseAsync(lease));
    }
}
