package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** C misses many calls. When it is back it hears how far the group has got, but the entries are slow to come. */
class CatchUpStoriesTest extends Story {
    private Cut slowEntries;

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @BeforeEach
    void restartFarBehind() {
        add(1);
        world.runFor(2 * SECOND); // Until its disk shows that it has served.
        c.crash();
        add(100);
        slowEntries = network.hold(packet -> packet.to().equals(c) && packet.lane() == Lane.DATA);
        c.start();
    }

    @Test
    void aNodeKeepsClientsAwayBeforeItKnowsThatItIsBehind() {
        network.hold(oneWay(a, c));
        within(SECOND, () -> c.running().node().isServing());
        assertThat(homeOfNewClient()).isNotEqualTo(c.address());
    }

    @Test
    void aNodeKeepsClientsAwayUntilItHasKeptUpForAWhile() {
        world.runFor(3 * SECOND);
        assertThat(homeOfNewClient()).isNotEqualTo(c.address());
        untilEntriesAreApplied();
        assertThat(homeOfNewClient()).as("in what may be a lull").isNotEqualTo(c.address());
        world.runFor(2 * SECOND);
        assertThat(homeOfNewClient()).isEqualTo(c.address());
    }

    @Test
    void aNodeIsNotHandedTheLeadUntilItHasKeptUpForAWhile() {
        world.runFor(3 * SECOND);
        untilEntriesAreApplied();
        askToHandOver();
        assertThat(primary()).isEqualTo(a);
        world.runFor(2 * SECOND);
        askToHandOver();
        assertThat(primary()).isEqualTo(c);
    }

    private void untilEntriesAreApplied() {
        assertThat(replicaOn(c).appliedIndex()).isLessThan(replicaOn(a).appliedIndex());
        slowEntries.heal();
        within(SECOND, () -> replicaOn(c).appliedIndex() == replicaOn(a).appliedIndex());
        world.runFor(300 * MILLISECOND);
    }

    private String homeOfNewClient() {
        SimulatedClient client = clientOf(c);
        client.call(GET);
        world.runFor(50 * MILLISECOND);
        return client.muster().node().orElseThrow();
    }

    private void askToHandOver() {
        a.running()
                .execute(() -> a.running().node().replicas().stream()
                        .filter(group -> group.id() == GROUP)
                        .forEach(group -> group.handOver(c.id())));
        world.runFor(300 * MILLISECOND);
    }
}
