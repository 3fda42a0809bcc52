package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One zone's links to the others lose their large packets, as with a wrong MTU. */
class ZoneWithoutBulkStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(12).zones(machine -> "zone-" + machine % 3);
    }

    @Test
    void itsClientsMoveOn() {
        Machine[] zone = cluster.members().stream()
                .filter(machine -> machine.id() % 3 == 0)
                .toArray(Machine[]::new);
        List<SimulatedClient> clients =
                List.of(zone).stream().map(this::clientOf).toList();
        clients.forEach(client -> resultOf(client.call(ADD)));
        var cut = network.drop(SimulatedNetwork.around(zone)
                .and(packet -> packet.lane() == Lane.BULK || (packet.bytes() != null && packet.bytes().length > 1400)));
        List<Answer> answers = new ArrayList<>();
        for (SimulatedClient client : clients) {
            for (int value = 0; value < 20; value++) {
                answers.add(
                        client.follow(client.muster().callAsync("value", "v" + value, "set", (Object) new byte[4096])));
            }
        }

        boolean areAnswered = world.runUntil(() -> answers.stream().allMatch(Answer::isGiven), 25 * SECOND);
        cut.heal();

        assertThat(areAnswered).isTrue();
    }
}
