package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactlyOnceStoriesTest extends Story {
    private static final ModelRequest AWAIT = ModelRequest.of("barrier", TAG + "step", "await", 2);

    @Override
    Setup setup() {
        return super.setup().forgetAfterMillis(5_000);
    }

    @Test
    void aRetryAfterThePrimaryDiedGetsTheOriginalResult() {
        Answer unheard = callAndLoseTheReply(clientOf(a), ADD);
        a.crash();
        assertReturns(send(ADD), 2);

        assertReturns(unheard, 1);
        assertReturns(send(GET), 2);
    }

    @Test
    void alsoWhenEveryReplicaWasRebuiltFromASnapshot() {
        SimulatedClient client = clientOf(a);
        Answer unheard = callAndLoseTheReply(client, ADD);
        client.process().pause();
        add(200);
        assertThat(timesReached(Moment.SNAPSHOT_ADOPTED)).isGreaterThan(3);
        cluster.members().forEach(this::restart);

        client.process().resume();
        assertReturns(unheard, 1);
        assertReturns(send(GET), 201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasHeardNoPeerSinceItsStartLetsNoOldStampThrough(boolean wiped) {
        Cut silence = restartUnheardAfterALongTime(wiped);
        Answer first = clientOnlyOf(c).call(ADD);
        world.runFor(SECOND);
        silence.heal();
        assertReturns(first, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasHeardNoPeerSinceItsStartSendsClientsElsewhere(boolean wiped) {
        restartUnheardAfterALongTime(wiped);
        Muster.Builder builder = cluster.builder().addresses(List.of(c.address(), a.address()));
        assertReturns(
                cluster.connect("client", builder.preferGivenAddresses(), null).call(ADD), 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoNodesThatWereAwayAndHearOnlyEachOtherGiveOutNoOldStamp(boolean frozen) {
        List<Machine> pair = Stream.generate(cluster.operator()::join).limit(2).toList();
        within(MINUTE, () -> pair.stream().allMatch(Machine::isMember));
        untilHealthy();
        Machine primary = primary();
        List<Machine> away = cluster.members().stream()
                .filter(machine -> machine.replica(groupOfObjects()).isEmpty())
                .toList();
        assertThat(away).hasSize(2);
        Cut silence = network.drop(around(away.getFirst(), away.getLast()));
        List<Runnable> returns =
                away.stream().map(frozen ? Machine::pause : this::kill).toList();
        world.runFor(30 * SECOND);
        resultOf(clientOnlyOf(primary).call(ADD));
        world.runFor(30 * SECOND);
        returns.forEach(Runnable::run);
        world.runFor(2 * SECOND);

        Answer first = clientOnlyOf(away.getFirst()).call(ADD);
        world.runFor(SECOND);
        silence.heal();
        assertReturns(first, 2);
    }

    private Runnable kill(Machine machine) {
        machine.crash();
        return machine::start;
    }

    private Cut restartUnheardAfterALongTime(boolean wiped) {
        if (wiped) {
            wipe(c);
        } else {
            c.crash();
        }
        world.runFor(30 * SECOND);
        add(1);
        world.runFor(30 * SECOND); // Until the group has forgotten that client, and all stamps before its own.
        Cut silence = network.hold(around(c));
        c.start();
        world.runFor(2 * SECOND);
        return silence;
    }

    @Test
    void aRetryAfterItsRecordIsGoneIsRefusedAsUnknown() {
        SimulatedClient client = clientOf(a);
        Answer unheard = callAndLoseTheReply(client, ADD);
        client.process().pause();
        world.runFor(30 * SECOND);

        client.process().resume();
        assertThat(resultOf(unheard).status()).isEqualTo(Status.EXPIRED);
        assertReturns(client.call(ADD), 2);
    }

    @Test
    void aCheckpointWhoseRecordIsGoneIsRepeatedAndSucceeds() {
        SimulatedClient client = clientNamed("ada", a);
        byte[] state = {7};
        List<byte[]> stores = new ArrayList<>();
        client.afterSending(frame -> {
            if (new String(frame, ISO_8859_1).contains(TurnCalls.STORE)) {
                stores.add(frame);
            }
        });
        valueOf(client.muster().resumeAsync());
        Answer unheard = client.follow(client.muster().checkpointAsync(state));
        assertThat(world.runUntil(() -> !stores.isEmpty(), MINUTE)).isTrue();
        client.socket().stallReplies(100 * MILLISECOND);
        assertNoAnswerFor(50 * MILLISECOND, unheard);
        client.socket().sever();
        client.process().pause();
        assertThat(valueOf(clientNamed("ada", b).muster().resumeAsync())).contains(state);
        world.runFor(30 * SECOND);

        client.process().resume();
        assertThat(resultOf(unheard).status()).isEqualTo(Status.OK);
        assertThat(stores)
                .as("the first, its copy that expires, and the new one")
                .hasSize(3);
        assertThat(valueOf(clientNamed("ada", b).muster().resumeAsync())).contains(state);
    }

    @Test
    void aJumpOfThePrimarysClockForgetsNobody() {
        SimulatedClient client = clientOf(a);
        Answer unheard = callAndLoseTheReply(client, ADD);
        client.process().pause();
        a.running().process().jumpClock(600 * MINUTE);
        add(3);

        client.process().resume();
        assertReturns(unheard, 1);
    }

    @Test
    void norDoesALongTimeWithoutAPrimary() {
        Answer waiter = send(AWAIT);
        SimulatedClient client = clientOf(a);
        Answer unheard = callAndLoseTheReply(client, ADD);
        client.process().pause();
        Cut everything = network.drop(_ -> true);
        world.runFor(MINUTE);
        everything.heal();
        add(1);

        client.process().resume();
        assertReturns(unheard, 1);
        assertReturns(send(AWAIT), 0);
        assertReturns(waiter, 0);
    }
}
