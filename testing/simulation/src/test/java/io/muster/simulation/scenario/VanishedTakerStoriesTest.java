package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VanishedTakerStoriesTest extends Story {
    private static final ModelRequest TAKE = ModelRequest.of("queue", TAG + "jobs", "take");
    private static final ModelRequest PUT = ModelRequest.of("queue", TAG + "jobs", "put", "job");
    private static final ModelRequest SIZE = ModelRequest.of("queue", TAG + "jobs", "size");
    private static final long TERM = 10 * SECOND;

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 7000, 11_000})
    void aKilledClientsTakeSwallowsNothing(int millisLater) {
        taker(b).kill();
        world.runFor(millisLater * MILLISECOND);
        assertThatNobodyTakes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTakeThatDiesWithItsNodeSwallowsNothing(boolean isPrimary) {
        Machine home = isPrimary ? a : b;
        taker(home).process().pause();
        home.crash();
        world.runFor(50 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void anItemIsKeptFromATakerThatHasBeenSilentForThreeSeconds() {
        taker(b).process().pause();
        world.runFor(3300 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void anItemIsKeptFromATakerWhoseNodeHasBeenSilentForThreeSeconds() {
        taker(b).process().pause();
        var _ = b.pause();
        world.runFor(3300 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void anItemThatIsPutJustAfterATakerHasFrozenIsKept() {
        taker(b).process().pause();
        world.runFor(50 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aBurstOfItemsStopsShortOfADeadTaker() {
        Answer first = clientOf(c).call(TAKE);
        world.runFor(SECOND);
        SimulatedClient second = clientOf(b);
        assertNoAnswerFor(SECOND, second.call(TAKE));
        List<SimulatedClient> producers = List.of(clientOf(a), clientOf(a));
        second.kill();
        world.runFor(50 * MILLISECOND);
        producers.stream().map(producer -> producer.call(PUT)).toList().forEach(this::resultOf);

        assertReturns(first, "job");
        assertThatTheItemStays();
    }

    @Test
    void aTakerThatWasFrozenForLessThanItsLeaseKeepsItsPlace() {
        SimulatedClient first = clientOf(b);
        Answer take = first.call(TAKE);
        world.runFor(SECOND);
        Answer second = clientOf(c).call(TAKE);
        first.process().pause();
        world.runFor(3300 * MILLISECOND);
        assertReturns(send(PUT), 1);
        world.runFor(SECOND);
        first.process().resume();
        assertReturns(take, "job");
        assertNoAnswerFor(SECOND, second);
    }

    @Test
    void aTakerThatThawsAfterItsItemHasGoneToAnotherWaitsForTheNext() {
        SimulatedClient first = clientOf(b);
        Answer take = first.call(TAKE);
        world.runFor(SECOND);
        first.process().pause();
        assertReturns(send(PUT), 1);
        assertReturns(send(TAKE), "job");
        first.process().resume();
        assertNoAnswerFor(TERM, take);
        call(ModelRequest.of("queue", TAG + "jobs", "put", "next"));
        assertReturns(take, "next");
    }

    @Test
    void aDeadTakersItemReturnsToItsPlace() {
        taker(b).kill();
        assertReturns(send(PUT), 1);
        call(ModelRequest.of("queue", TAG + "jobs", "put", "next"));
        world.runFor(TERM + SECOND);
        assertReturns(send(TAKE), "job");
    }

    @Test
    void takersThatKeepFreezingHoldUpNoPutForEver() {
        Answer put = null;
        for (int second = 0; second < 14; second++) {
            SimulatedClient taker = clientOf(b);
            var _ = taker.call(TAKE);
            world.runFor(SECOND);
            taker.process().pause();
            put = second == 4 ? send(PUT) : put;
        }
        assertThat(Objects.requireNonNull(put).isGiven()).isTrue();
    }

    @Test
    void aPermitThatIsReleasedJustAfterAWaitersDeathIsKept() {
        SimulatedClient holder = clientOf(c);
        resultOf(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "init", 1)));
        Object lease = resultOf(holder.follow(holder.muster().awaitAsync("semaphore", TAG + "lock", "acquire", 1)))
                .value();
        SimulatedClient waiter = clientOf(b);
        assertNoAnswerFor(SECOND, waiter.follow(waiter.muster().awaitAsync("semaphore", TAG + "lock", "acquire", 1)));
        waiter.kill();
        world.runFor(50 * MILLISECOND);

        assertReturns(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "release", lease)), true);
        world.runFor(TERM);
        assertReturns(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "available")), 1);
    }

    @Test
    void aSilentWaiterHoldsUpNoReleaseUntilItsLeaseHasExpired() {
        SimulatedClient holder = clientOf(c);
        resultOf(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "init", 1)));
        var acquire = holder.muster().awaitAsync("semaphore", TAG + "lock", "acquire", 1, 6000);
        Object lease = resultOf(holder.follow(acquire)).value();
        SimulatedClient waiter = clientOf(b);
        assertNoAnswerFor(SECOND, waiter.follow(waiter.muster().awaitAsync("semaphore", TAG + "lock", "acquire", 1)));
        waiter.process().pause();
        world.runFor(3300 * MILLISECOND);

        assertReturns(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "release", lease)), true);
        world.runFor(TERM);
        assertReturns(holder.follow(holder.muster().callAsync("semaphore", TAG + "lock", "available")), 1);
    }

    @Test
    void aClientThatDiesWithItsHomeAndThePrimarySwallowsNothing() {
        SimulatedClient client = taker(a);
        client.process().pause();
        a.cutPower();
        world.runFor(8 * SECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aFrozenClientSwallowsNothingAndCarriesOnWhenItThaws() {
        SimulatedClient client = clientOf(b);
        Answer take = client.call(TAKE);
        world.runFor(SECOND);
        client.process().pause();
        world.runFor(10 * SECOND);
        assertThatNobodyTakes();

        world.runFor(5 * MINUTE);
        client.socket().sever();
        client.process().resume();
        assertReturns(take, "job");
    }

    @Test
    void liveClientsKeepTheirPlacesThroughLongWaitsFailoversAndReconnections() {
        List<Answer> takes = List.of(c, a, b).stream()
                .map(home -> {
                    Answer take = clientOf(home).call(TAKE);
                    world.runFor(100 * MILLISECOND);
                    return take;
                })
                .toList();
        world.runFor(20 * SECOND);
        cluster.liveClients().getFirst().socket().sever();
        world.runFor(10 * SECOND);
        a.cutPower();
        world.runFor(20 * SECOND);

        for (int job = 0; job < takes.size(); job++) {
            call(ModelRequest.of("queue", TAG + "jobs", "put", job));
            assertReturns(takes.get(job), job);
        }
    }

    private SimulatedClient taker(Machine home) {
        SimulatedClient client = clientOf(home);
        assertNoAnswerFor(3 * SECOND, client.call(TAKE));
        assertThat(replicaOn(a).waiters()).isOne();
        return client;
    }

    private void assertThatNobodyTakes() {
        assertReturns(clientOf(c).call(PUT), 1);
        assertThatTheItemStays();
    }

    /** It is free again within one term. */
    private void assertThatTheItemStays() {
        world.runFor(TERM);
        assertReturns(clientOf(c).call(ModelRequest.of("queue", TAG + "jobs", "peek")), "job");
        assertReturns(clientOf(c).call(SIZE), 1);
    }
}
