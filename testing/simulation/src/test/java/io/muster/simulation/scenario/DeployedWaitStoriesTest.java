package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An unnamed wait on a deployed type has a lease. Here {@code take} waits for an even count, and adds one. */
class DeployedWaitStoriesTest extends Story {
    private static final ModelRequest TURN = ModelRequest.of("turn", TAG + "t", "add");
    private static final ModelRequest TAKE = ModelRequest.of("turn", TAG + "t", "take");
    private static final ModelRequest LONG_TAKE = ModelRequest.of("turn", TAG + "t", "take", "x".repeat(20_000));
    private static final ModelRequest LOOK = ModelRequest.of("turn", TAG + "t", "get");

    @BeforeEach
    void deploy() {
        Map<String, ?> methods = Map.of(
                "turn",
                Map.of("add", "changes", "get", "reads", "take", "waits", "take-turn", "waits", "watch", "waits"));
        cluster.operator().changeEveryGroup("deploy", List.of(1, new byte[1], methods), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        assertReturns(send(TURN), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 7000})
    void aKilledClientsWaitTakesNothing(int millisLater) {
        waiter(b, TAKE).kill();
        world.runFor(millisLater * MILLISECOND);
        assertThatNobodyTakes();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 7000})
    void norDoesOneWithLongArguments(int millisLater) {
        waiter(b, LONG_TAKE).kill();
        world.runFor(millisLater * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aLongWaitThatLapsedIsMadeAgainWithItsArguments() {
        SimulatedClient client = clientOf(b);
        Answer take = client.call(LONG_TAKE);
        assertNoAnswerFor(20 * SECOND, take);
        client.process().pause();
        world.runFor(12 * SECOND);
        assertThatNobodyTakes();

        client.process().resume();
        assertReturns(take, 3);
        assertReturns(send(TURN), 4);
        assertReturns(send(LOOK), 4);
    }

    @Test
    void aLongWaitKeepsItsPlaceBetweenItsWholeCopies() {
        Answer first = clientOf(b).call(LONG_TAKE);
        world.runFor(SECOND);
        waiter(c, TAKE);
        world.runFor(MINUTE);

        assertReturns(send(TURN), 2);
        assertReturns(first, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWaitThatDiesWithItsNodeTakesNothing(boolean isPrimary) {
        Machine home = isPrimary ? a : b;
        waiter(home, TAKE).process().pause();
        home.crash();
        world.runFor(50 * MILLISECOND);
        assertThatNobodyTakes();
    }

    @Test
    void aFrozenClientsWaitIsMadeAgainOnceWhenItThaws() {
        SimulatedClient client = clientOf(b);
        Answer take = client.call(TAKE);
        assertNoAnswerFor(SECOND, take);
        client.process().pause();
        world.runFor(12 * SECOND);
        assertThatNobodyTakes();

        client.process().resume();
        assertReturns(take, 3);
        assertReturns(send(TURN), 4);
        assertReturns(send(LOOK), 4);
    }

    @Test
    void liveClientsKeepTheirPlacesThroughAFailover() {
        Answer first = clientOf(b).call(TAKE);
        world.runFor(SECOND);
        Answer second = clientOf(c).call(LONG_TAKE);
        world.runFor(SECOND);
        Answer third = clientOf(b).call(TAKE);
        world.runFor(20 * SECOND);
        a.cutPower();
        world.runFor(20 * SECOND);

        int count = 1;
        for (Answer take : List.of(first, second, third)) {
            assertReturns(clientOf(c).call(TURN), ++count);
            assertReturns(take, ++count);
        }
    }

    @Test
    void aCallThatNeedNotWaitStillRunsAfterItsClientsDeath() {
        cluster.members().forEach(machine -> machine.setCanRunCode(false));
        waiter(b, TURN).kill();
        world.runFor(10 * SECOND);
        cluster.members().forEach(machine -> machine.setCanRunCode(true));
        assertReturns(send(TURN), 3);
    }

    @Test
    void aGenericCallThatWasGivenUpIsResumed() {
        SimulatedClient client = clientOf(b);
        var first = client.muster().callAsync("turn", TAG + "t", "take");
        world.runFor(SECOND);
        first.cancel(false);
        assertReturns(send(TURN), 2);
        assertReturns(client.follow(client.muster().callAsync("turn", TAG + "t", "take")), 3);
        assertReturns(client.follow(client.muster().readAsync("turn", TAG + "t", "$waits", "take")), true);
        assertReturns(client.follow(client.muster().readAsync("turn", TAG + "t", "$waits", "add")), false);
    }

    @Test
    void aResumedWaitKeepsItsPlaceThroughAFailover() {
        SimulatedClient client = clientOf(a);
        Muster limited = client.muster().withWaitLimit(Duration.ofMinutes(2));
        giveUp(limited, "take");
        Answer first = client.follow(limited.awaitAsync("turn", TAG + "t", "take"));
        world.runFor(SECOND);
        waiter(c, TAKE);
        a.crash();
        world.runFor(2 * SECOND);

        assertReturns(clientOf(c).call(TURN), 2);
        assertReturns(first, 3);
    }

    @Test
    void aCopyEndsItsWaitWhileAnotherIsInDoubt() {
        SimulatedClient client = clientOf(c);
        giveUp(client.muster(), "take");
        waiter(b, TAKE).process().pause();
        world.runFor(3500 * MILLISECOND);

        Answer take = client.follow(
                client.muster().withWaitLimit(Duration.ofMillis(200)).awaitAsync("turn", TAG + "t", "take"));
        within(SECOND, take::isGiven);
        assertThat(take.result().status()).isEqualTo(Status.WAIT_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aRepeatedWatchSeesAConditionThatTheNextWaiterEnds(int timesGivenUp) {
        SimulatedClient client = clientOf(b);
        for (int tries = 0; tries < timesGivenUp; tries++) {
            giveUp(client.muster(), "watch");
        }
        Answer watch = client.follow(client.muster().awaitAsync("turn", TAG + "t", "watch"));
        world.runFor(SECOND);
        waiter(c, TAKE);
        assertReturns(send(TURN), 2);
        assertReturns(watch, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"turn", "queue"})
    void aWaitThatLapsedWhileItsClientWasFrozenDoesNotStartItsLimitAgain(String type) {
        SimulatedClient client = clientOf(b);
        Muster limited = client.muster().withWaitLimit(Duration.ofSeconds(15));
        Answer take = client.follow(limited.awaitAsync(type, TAG + type.charAt(0), "take"));
        assertNoAnswerFor(SECOND, take);
        client.process().pause();
        world.runFor(17 * SECOND);
        client.process().resume();
        within(2 * SECOND, take::isGiven);
        assertThat(take.result().status()).isEqualTo(Status.WAIT_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 60})
    void aNamedClientsRepeatedGenericCallEndsAtItsOwnLimit(int oldSeconds) {
        SimulatedClient ada = cluster.connectAs("ada", null);
        var first =
                ada.muster().withWaitLimit(Duration.ofSeconds(oldSeconds)).callAsync("turn", TAG + "t", "take-turn");
        world.runFor(SECOND);
        first.cancel(false);

        Answer repeat =
                ada.follow(ada.muster().withWaitLimit(Duration.ofSeconds(5)).callAsync("turn", TAG + "t", "take-turn"));
        assertNoAnswerFor(4 * SECOND, repeat);
        within(2 * SECOND, repeat::isGiven);
        assertThat(repeat.result().status()).isEqualTo(Status.WAIT_LIMIT);
    }

    @Test
    @ExpectedToFail("a named client does not know that its generic call waits")
    void aRerunThatSkipsAReadSeesWhatCameBeforeItsGenericStepWasReleased() {
        Muster first = cluster.connectAs("ada", null).muster();
        valueOf(first.counter(TAG + "trees").getAsync());
        send(ModelRequest.of("counter", TAG + "trees", "add", 7L));
        world.runFor(SECOND);
        assertReturns(send(TURN), 2);

        Muster rerun = cluster.connectAs("ada", null).muster();
        valueOf(rerun.step("gate").callAsync("turn", TAG + "t", "watch"));

        assertThat(valueOf(rerun.counter(TAG + "trees").getAsync())).isEqualTo(7);
    }

    private <T> T valueOf(CompletableFuture<T> call) {
        within(MINUTE, call::isDone);
        return call.join();
    }

    private void giveUp(Muster view, String method) {
        var wait = view.awaitAsync("turn", TAG + "t", method);
        world.runFor(SECOND);
        wait.cancel(false);
    }

    private SimulatedClient waiter(Machine home, ModelRequest request) {
        SimulatedClient client = clientOf(home);
        assertNoAnswerFor(3 * SECOND, client.call(request));
        return client;
    }

    private void assertThatNobodyTakes() {
        assertReturns(clientOf(c).call(TURN), 2);
        assertReturns(clientOf(c).call(LOOK), 2);
    }
}
