package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The nodes stand in a square of eleven by eleven, with the primary in its first corner. */
class JunctionStoriesTest extends Story {
    private static final int WIDTH = 11;
    private static final int GOSSIP_NEIGHBOURS = 6;

    private final Machine junction = cluster.machineOf(5 * WIDTH);
    private final SimulatedClient client = clientOnlyOf(cluster.machineOf(5 * WIDTH + 7));

    @Override
    Setup setup() {
        return new Setup(WIDTH * WIDTH).groups(1, 3);
    }

    @Test
    void aPrimaryHearsEveryNodesCallsOnFewLinks() {
        Set<Machine> senders = new HashSet<>();
        network.drop(packet -> {
            if (packet.to().equals(a) && packet.lane() == Lane.DATA) {
                senders.add(packet.from());
            }
            return false;
        });
        cluster.machines().forEach(home -> resultOf(clientOnlyOf(home).call(ADD)));

        assertReturns(send(GET), WIDTH * WIDTH);
        assertThat(senders).hasSize(2 * (WIDTH - 1));
    }

    @Test
    void aFailoverOpensNoLinksOutsideTheSquare() {
        List<SimulatedClient> clients = cluster.machines().stream()
                .filter(home -> !home.equals(a))
                .map(this::clientOnlyOf)
                .toList();
        clients.forEach(each -> resultOf(each.call(ADD)));
        Set<Machine> senders = new HashSet<>();
        network.drop(packet -> {
            if (packet.to().equals(b)) {
                senders.add(packet.from());
            }
            return false;
        });

        a.cutPower();
        List<Answer> answers = clients.stream().map(each -> each.call(ADD)).toList();

        within(2 * SECOND, () -> answers.stream().allMatch(Answer::isGiven));
        assertThat(senders).hasSizeLessThanOrEqualTo(2 * (WIDTH - 1) + GOSSIP_NEIGHBOURS);
        assertReturns(client.call(GET), 2L * clients.size());
    }

    @Test
    void callsTakeALongerWayWhenNeitherJunctionCanReachThePrimary() {
        network.drop(between(junction, a));
        network.drop(between(cluster.machineOf(7), a));

        Answer answer = client.call(ADD);
        within(SECOND, answer::isGiven);
        assertReturns(answer, 1);
    }

    @Test
    void largeCallsGetRoundAJunctionThatPassesOnlySmallOnes() {
        network.drop(between(junction, a).and(packet -> packet.lane() == Lane.BULK));

        Answer answer = client.call(ModelRequest.of("value", TAG + "model", "set", "x".repeat(64 << 10)));

        within(15 * SECOND, answer::isGiven);
        assertThat(answer.result().isOk()).isTrue();
    }

    @Test
    void aDeadJunctionCostsOneResendAndIsThenAvoided() {
        assertReturns(client.call(ADD), 1);
        junction.cutPower();
        for (int count = 2; count <= 4; count++) {
            within(600 * MILLISECOND, client.call(ADD)::isGiven);
        }

        Answer later = client.call(ADD);
        within(50 * MILLISECOND, later::isGiven);
        assertReturns(later, 5);
    }

    @Test
    void readsAndWritesGetRoundAJunctionThatCannotReachThePrimary() {
        network.drop(between(junction, a));

        within(2 * SECOND, client.call(ADD)::isGiven);
        Answer read = client.call(GET);
        within(2 * SECOND, read::isGiven);
        assertReturns(read, 1);
    }
}
