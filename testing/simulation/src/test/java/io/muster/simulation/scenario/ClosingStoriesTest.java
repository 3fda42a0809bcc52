package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.OutcomeUnknownException;
import io.muster.client.SharedQueue;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingStoriesTest extends Story {
    private static final String JOBS = TAG + "jobs";

    private final SimulatedClient other = clientOf(c);
    private final SharedQueue jobs = other.muster().queue(JOBS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closingEndsATakeAtOnceAndSaysWhy(boolean isNamed) {
        SimulatedClient taker = isNamed ? clientNamed("ada", b) : clientOf(b);
        var take = taker.muster().queue(JOBS).takeAsync();
        world.runFor(SECOND);
        taker.muster().close();
        world.runFor(SECOND);
        assertThat(take.exceptionNow()).hasMessageContaining("closed");
        assertReturns(other.follow(jobs.putAsync(1).thenCompose(_ -> jobs.pollAsync())), 1);
    }

    @Test
    void aNamedTakeThatIsConfirmingAsItsClientClosesGetsItsItem() {
        putTwo();
        SimulatedClient taker = clientNamed("ada", b);
        valueOf(taker.muster().counter(TAG + "warm").getAsync());
        int[] frames = {0};
        taker.afterSending(_ -> frames[0]++);
        var take = taker.muster().queue(JOBS).takeAsync();
        assertThat(world.runUntil(() -> frames[0] == 2, SECOND)).isTrue();

        taker.muster().close();

        assertThat(valueOf(take)).isEqualTo(1L);
        assertPolls(2);
    }

    @Test
    void aCancelledTakeLeavesItsItemInPlace() {
        var take = clientOf(b).muster().queue(JOBS).takeAsync();
        world.runFor(SECOND);
        take.cancel(false);
        putTwo();
        world.runFor(SECOND);
        assertPolls(1, 2);
    }

    @Test
    void anItemThatWasConfirmedForNobodyGoesToTheBackOfItsQueueThroughAFailover() {
        putTwo();
        SimulatedClient hasty = clientOf(b);
        takeUntilItsConfirmIsSent(hasty).cancel(false);
        a.crash();
        hasty.muster().close();
        world.runFor(5 * SECOND);
        a.start();
        assertThat(hasty.thrownByClose()).isEmpty();
        assertPolls(2, 1);
    }

    @Test
    void theCloserAloneGetsTheItemOfATakeWhoseConfirmIsNotAnswered() {
        putTwo();
        SimulatedClient taker = cluster.connect("taker", cluster.builder().deadline(Duration.ofSeconds(1)), null);
        CompletableFuture<?> take = takeUntilItsConfirmIsSent(taker);
        cluster.members().forEach(machine -> machine.hideFromClients(5 * SECOND));
        taker.muster().close();
        within(2 * SECOND, take::isDone);
        assertThat(take.exceptionNow())
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class,
                        error -> assertThat(error.items()).isEmpty());
        assertThat(taker.thrownByClose())
                .singleElement()
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class,
                        error -> assertThat(error.items()).containsExactly(1L));
    }

    /** As with any queue. A caller that cannot afford this receives the item, and confirms it once its work is done. */
    @Test
    void aTakerThatDiesOnceItHasConfirmedDiesWithItsItem() {
        putTwo();
        SimulatedClient taker = clientOf(b);
        var _ = takeUntilItsConfirmIsSent(taker);
        taker.kill();
        world.runFor(MINUTE);
        assertPolls(2);
    }

    private CompletableFuture<?> takeUntilItsConfirmIsSent(SimulatedClient taker) {
        resultOf(taker.call(ADD));
        int[] frames = {0};
        taker.afterSending(_ -> frames[0]++);
        CompletableFuture<?> take = taker.muster().queue(JOBS).takeAsync();
        assertThat(world.runUntil(() -> frames[0] == 2, SECOND)).isTrue();
        return take;
    }

    private void putTwo() {
        resultOf(other.follow(jobs.putAsync(1).thenCompose(_ -> jobs.putAsync(2))));
    }

    private void assertPolls(int... items) {
        for (int item : items) {
            assertReturns(other.follow(jobs.pollAsync()), item);
        }
        assertReturns(other.follow(jobs.sizeAsync()), 0);
    }
}
