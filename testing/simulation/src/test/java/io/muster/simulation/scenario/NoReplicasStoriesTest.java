package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home that has no replica hears no heartbeats, and knows of primaries only what it asks. */
class NoReplicasStoriesTest extends Story {
    private final Machine home = cluster.members().stream()
            .filter(machine -> machine.replicas().isEmpty())
            .findFirst()
            .orElseThrow();

    @Override
    Setup setup() {
        return new Setup(7).groups(1, 3);
    }

    @Test
    void itSendsItsClientsAwayWhileItIsCutOffTogetherWithOneReplica() {
        SimulatedClient client = clientOf(home);
        assertReturns(client.call(ADD), 1L);
        assertThat(world.pollUntil(this::isCutOff, 10 * MILLISECOND, 10 * SECOND))
                .isFalse();

        Cut cut = network.drop(SimulatedNetwork.around(home, c));
        Answer answer = client.call(ADD);
        within(2 * SECOND, answer::isGiven);
        assertThat(isCutOff()).isTrue();

        cut.heal();
        within(SECOND, () -> !isCutOff());
    }

    @Test
    void andWhileTheTwoHearTheOthersButCannotSend() {
        SimulatedClient client = clientOf(home);
        assertReturns(client.call(ADD), 1L);
        List<Machine> muted = List.of(home, c);

        Cut cut = network.drop(packet -> muted.contains(packet.from()) && !muted.contains(packet.to()));
        Answer answer = client.call(ADD);
        within(2 * SECOND, answer::isGiven);
        assertThat(world.pollUntil(() -> !isCutOff(), 10 * MILLISECOND, 3 * SECOND))
                .isFalse();

        cut.heal();
        within(5 * SECOND, () -> !isCutOff());
    }

    @Test
    void aCallThatWasLostInAnElectionIsSentAgainThoughTheFirstGuessWins() {
        cluster.members().forEach(Machine::cutPower);
        Cut leaderless = network.drop(packet -> List.of(a, b, c).containsAll(List.of(packet.from(), packet.to())));
        Cut unheard = network.drop(SimulatedNetwork.oneWay(home, a));
        Cut noDetour = network.drop(packet -> packet.to().equals(a) && packet.lane() == Lane.DATA);
        cluster.members().forEach(Machine::start);
        world.runFor(1500 * MILLISECOND);
        Answer answer = clientOnlyOf(home).call(ADD);
        assertNoAnswerFor(400 * MILLISECOND, answer);

        List.of(leaderless, noDetour).forEach(Cut::heal);
        assertThat(primary()).isEqualTo(a);
        unheard.heal();
        within(300 * MILLISECOND, answer::isGiven);
    }

    private boolean isCutOff() {
        return home.running().node().isCutOff();
    }
}
