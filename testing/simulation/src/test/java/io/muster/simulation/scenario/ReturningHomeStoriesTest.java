package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node comes back from a pause or a cut, with calls of clients that may have died meanwhile. */
class ReturningHomeStoriesTest extends Story {
    private static final int QUEUES = 4;

    /** A client that loses power never ends its connection. */
    @ParameterizedTest
    @CsvSource({"take,true,false", "take,false,true", "take,false,false", "poll,false,true", "poll,false,false"})
    void aThawedHomeTakesNothingForTheDead(String method, boolean isParked, boolean endsConnection) {
        List<SimulatedClient> takers = clientsOnlyOf(b);
        if (isParked) {
            callEach(takers, method);
            world.runFor(2 * SECOND);
        }
        Runnable thaw = b.pause();
        if (!isParked) {
            callEach(takers, method);
        }
        world.runFor(2 * SECOND);
        takers.forEach(
                endsConnection
                        ? SimulatedClient::kill
                        : taker -> taker.process().pause());
        world.runFor(15 * SECOND);
        putInEach();

        thaw.run();
        assertThatEachItemStays();
    }

    @ParameterizedTest
    @ValueSource(strings = {"take", "poll"})
    void aHomeThatWasCutOffTakesNothingForTheDead(String method) {
        List<SimulatedClient> takers = clientsOnlyOf(b);
        SimulatedNetwork.Cut cut = network.drop(SimulatedNetwork.around(b));
        b.hideFromClients(8 * SECOND);
        callEach(takers, method);
        world.runFor(100 * MILLISECOND);
        takers.forEach(SimulatedClient::kill);
        world.runFor(7 * SECOND);
        putInEach();

        cut.heal();
        assertThatEachItemStays();
    }

    @Test
    void aThawedPrimaryGivesNothingToTheDead() {
        List<SimulatedClient> takers = clientsOnlyOf(a);
        callEach(takers, "take");
        world.runFor(2 * SECOND);
        List<Runnable> thaws = List.of(a.pause(), b.pause(), c.pause());
        takers.forEach(taker -> taker.process().pause());
        world.runFor(15 * SECOND);

        thaws.forEach(Runnable::run);
        putInEach();
        assertThatEachItemStays();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void liveClientsThatStayAreServedAfterTheThaw(boolean isParked) {
        List<SimulatedClient> takers = clientsOnlyOf(b);
        List<Answer> takes = callEach(takers, "take");
        world.runFor(isParked ? 10 * SECOND : 0);
        Runnable thaw = b.pause();
        world.runFor(15 * SECOND);
        putInEach();

        thaw.run();
        within(4 * SECOND, () -> takes.stream().allMatch(Answer::isGiven));
        takes.forEach(take -> assertReturns(take, "job"));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void aClientThatWasOnlyIdleIsNotHeldUp(int seconds) {
        List<SimulatedClient> takers = clientsOnlyOf(b);
        putInEach();
        world.runFor(seconds * SECOND);

        List<Answer> takes = callEach(takers, "take");
        within(200 * MILLISECOND, () -> takes.stream().allMatch(Answer::isGiven));
    }

    @Test
    void aRenewalIsNotHeldUpAfterTheThaw() {
        SimulatedClient holder = clientOnlyOf(b);
        resultOf(holder.follow(holder.muster().callAsync("semaphore", "gpus", "init", 1)));
        var lease = holder.muster().awaitAsync("semaphore", "gpus", "acquire", 1, 3450);
        within(SECOND, lease::isDone);
        Runnable thaw = b.pause();
        world.runFor(2900 * MILLISECOND);
        Answer renewal = holder.follow(holder.muster().callAsync("semaphore", "gpus", "renew", lease.join(), 5000));
        world.runFor(100 * MILLISECOND);

        thaw.run();
        assertReturns(renewal, true);
    }

    @Test
    void aHomeTakesNothingForTheDeadAfterAShortPause() {
        List<SimulatedClient> takers = clientsOnlyOf(b);
        Runnable thaw = b.pause();
        callEach(takers, "take");
        world.runFor(100 * MILLISECOND);
        takers.forEach(SimulatedClient::kill);
        world.runFor(1500 * MILLISECOND);
        putInEach();

        thaw.run();
        assertThatEachItemStays();
    }

    private List<SimulatedClient> clientsOnlyOf(Machine home) {
        List<SimulatedClient> clients =
                IntStream.range(0, QUEUES).mapToObj(_ -> clientOnlyOf(home)).toList();
        clients.forEach(client -> resultOf(client.call(ADD)));
        return clients;
    }

    private static List<Answer> callEach(List<SimulatedClient> takers, String method) {
        return IntStream.range(0, QUEUES)
                .mapToObj(i -> takers.get(i).call(ModelRequest.of("queue", TAG + i, method)))
                .toList();
    }

    private void putInEach() {
        SimulatedClient producer = clientOnlyOf(c);
        for (int i = 0; i < QUEUES; i++) {
            assertReturns(producer.call(ModelRequest.of("queue", TAG + i, "put", "job")), 1);
        }
    }

    private void assertThatEachItemStays() {
        world.runFor(15 * SECOND); // A late request's lease begins only when it arrives.
        for (int i = 0; i < QUEUES; i++) {
            assertReturns(send(ModelRequest.of("queue", TAG + i, "peek")), "job");
            assertReturns(send(ModelRequest.of("queue", TAG + i, "size")), 1);
        }
    }
}
