package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.DidNotHappenException;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployed type's {@code take} waits for an even count, and adds one. Its {@code watch} only waits. */
class DeployedWaitStoriesTest extends Story {
    private static final ModelRequest TURN = ModelRequest.of("turn", TAG + "t", "add");
    private static final ModelRequest TAKE = ModelRequest.of("turn", TAG + "t", "take");
    private static final ModelRequest LONG_TAKE = ModelRequest.of("turn", TAG + "t", "take", "x".repeat(20_000));
    private static final ModelRequest LOOK = ModelRequest.of("turn", TAG + "t", "get");

    @BeforeEach
    void deploy() {
        Map<String, ?> methods = Map.of(
                "turn",
                Map.of("add", "changes", "get", "reads", "take", "waits", "take-turn", "waits", "watch", "watches"));
        cluster.operator().changeEveryGroup("deploy", List.of(1, new byte[1], methods), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        assertReturns(send(TURN), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void anUnnamedClientsWaitThatWouldChangeItsObjectIsRefused(int argumentBytes) {
        SimulatedClient client = clientOf(b);
        String argument = "x".repeat(argumentBytes);
        var wait = client.muster().awaitAsync("turn", TAG + "t", "take", argument);
        var generic = client.muster().callAsync("turn", TAG + "t", "take", argument);
        for (CompletableFuture<?> call : List.of(wait, generic)) {
            within(SECOND, call::isDone);
            assertThat(call.exceptionNow())
                    .isInstanceOf(DidNotHappenException.class)
                    .hasMessageContaining("named");
        }
        assertReturns(send(TURN), 2);
        assertReturns(send(LOOK), 2);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void whatAKilledClientsWaitTakesGoesToItsRerun(boolean isLong, boolean diesWithThePrimary) {
        ModelRequest take = isLong ? LONG_TAKE : TAKE;
        SimulatedClient run = clientNamed("ada", a);
        assertNoAnswerFor(3 * SECOND, run.call(take, run.muster(), "ada#1"));
        run.kill();
        if (diesWithThePrimary) {
            a.crash();
        }
        assertReturns(clientOf(c).call(TURN), 2);
        assertReturns(clientOf(c).call(TURN), 4);
        SimulatedClient rerun = clientNamed("ada", b);
        assertReturns(rerun.call(take, rerun.muster(), "ada#1"), 3);
        assertReturns(clientOf(c).call(LOOK), 4);
    }

    @Test
    void aLongWaitKeepsItsPlace() {
        Answer first = waiter(b, LONG_TAKE);
        world.runFor(SECOND);
        waiter(c, TAKE);
        world.runFor(MINUTE);

        assertReturns(send(TURN), 2);
        assertReturns(first, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFrozenClientsWaitRunsOnce(boolean isLong) {
        SimulatedClient client = clientNamed("ada", b);
        Answer take = client.call(isLong ? LONG_TAKE : TAKE);
        assertNoAnswerFor(SECOND, take);
        client.process().pause();
        world.runFor(12 * SECOND);
        assertReturns(send(TURN), 2);
        client.process().resume();
        assertReturns(take, 3);
        assertReturns(send(TURN), 4);
        assertReturns(send(LOOK), 4);
    }

    @Test
    void liveClientsKeepTheirPlacesThroughAFailover() {
        Answer first = waiter(b, TAKE);
        world.runFor(SECOND);
        Answer second = waiter(c, LONG_TAKE);
        world.runFor(SECOND);
        Answer third = waiter(b, TAKE);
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
        SimulatedClient client = clientOf(b);
        assertNoAnswerFor(3 * SECOND, client.call(TURN));
        client.kill();
        world.runFor(10 * SECOND);
        cluster.members().forEach(machine -> machine.setCanRunCode(true));
        assertReturns(send(TURN), 3);
    }

    @Test
    void aGenericCallThatWasGivenUpIsResumed() {
        SimulatedClient client = clientNamed("ada", b);
        var first = client.muster().callAsync("turn", TAG + "t", "take");
        world.runFor(SECOND);
        first.cancel(false);
        assertReturns(send(TURN), 2);
        assertReturns(client.follow(client.muster().callAsync("turn", TAG + "t", "take")), 3);
        assertReturns(client.follow(client.muster().readAsync("turn", TAG + "t", "get")), 3);
    }

    @Test
    void aResumedWaitKeepsItsPlaceThroughAFailover() {
        SimulatedClient client = clientNamed("ada", a);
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
    void aRepeatEndsItsWaitAtItsOwnLimitBesideAnother() {
        SimulatedClient client = clientNamed("ada", c);
        giveUp(client.muster(), "take");
        waiter(b, TAKE);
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
    void aFrozenClientsWaitDoesNotStartItsLimitAgain(String type) {
        SimulatedClient client = clientOf(b);
        Muster limited = client.muster().withWaitLimit(Duration.ofSeconds(15));
        Answer take =
                client.follow(limited.awaitAsync(type, TAG + type.charAt(0), type.equals("turn") ? "watch" : "take"));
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
    void aRerunThatSkipsAReadBeforeAGenericStepIsRefused() {
        Muster first = cluster.connectAs("ada", null).muster();
        valueOf(first.counter(TAG + "trees").getAsync());
        send(ModelRequest.of("counter", TAG + "trees", "add", 7L));
        world.runFor(SECOND);
        assertReturns(send(TURN), 2);

        Muster rerun = cluster.connectAs("ada", null).muster();
        valueOf(rerun.step("gate").callAsync("turn", TAG + "t", "watch"));

        assertThatThrownBy(() -> valueOf(rerun.counter(TAG + "trees").getAsync()))
                .hasMessageContaining("unrecorded()");
        assertThat(valueOf(rerun.unrecorded().counter(TAG + "trees").getAsync()))
                .isEqualTo(7);
    }

    private void giveUp(Muster view, String method) {
        var wait = view.awaitAsync("turn", TAG + "t", method);
        world.runFor(SECOND);
        wait.cancel(false);
    }

    private Answer waiter(Machine home, ModelRequest request) {
        Answer answer =
                clientNamed("waiter-" + cluster.liveClients().size(), home).call(request);
        assertNoAnswerFor(3 * SECOND, answer);
        return answer;
    }
}
