package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.JunctionSettings;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A square of three by three, with the primary in its first corner and the workers in its last row. */
class CombiningJunctionStoriesTest extends CombiningStory {
    private final Machine junction = cluster.machineOf(6);
    private final List<SimulatedClient> workers =
            workers(3, this::clientOnlyOf, cluster.machineOf(7), cluster.machineOf(8));

    @Override
    Setup setup() {
        return new Setup(9).groups(1, 3).junctions(new JunctionSettings(2, 2, 0));
    }

    @Test
    void aJunctionAddsUpItsRowsCombinedCalls() {
        assertAllSucceed(mergeAndMeetAtTheJunction());
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
        assertReturns(send(TOTAL), times(workers.size()));
    }

    @Test
    void homesResendTheirPartsOfWhatAJunctionLost() {
        network.drop(oneWay(junction, a).and(CombiningJunctionStoriesTest::hasTotal));
        List<Answer> merges = mergeAndMeetAtTheJunction();
        junction.crash();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_RESENT)).isPositive();
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertReturns(send(TOTAL), times(workers.size()));
    }

    @Test
    void aJunctionsTotalThatComesAfterItsPartsAddsNothing() {
        Cut late = network.hold(oneWay(junction, a).and(CombiningJunctionStoriesTest::hasTotal));
        assertAllSucceed(mergeAndMeetAtTheJunction());
        late.heal();
        world.runFor(100 * MILLISECOND);

        assertReturns(send(TOTAL), times(workers.size()));
    }

    @Test
    void homesGoRoundAJunctionThatCannotPassOnEvenTheirNotices() {
        Cut late = network.hold(oneWay(junction, a));
        assertAllSucceed(callAll(workers, MERGE));
        late.heal();
        world.runFor(100 * MILLISECOND);

        assertReturns(send(TOTAL), times(workers.size()));
    }

    private static boolean hasTotal(Packet packet) {
        return packet.bytes() != null && packet.bytes().length > 4 * times(1).elements().length;
    }

    private List<Answer> mergeAndMeetAtTheJunction() {
        Cut gathering = network.hold(packet -> packet.to().equals(junction));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(20 * MILLISECOND);
        gathering.heal();
        within(20 * MILLISECOND, () -> counted(COMBINED_CALLS_ADDED_AT_JUNCTION) > 0);
        return merges;
    }
}
