package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_COMBINED;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The home has room for about eight piles. */
class FullPilesTest extends PileStory {
    private static final int QUEUE = 8 << 10;
    private static final int WORKERS = 30;

    private final Machine home = cluster.machineOf(3);

    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3).queuedBytes(QUEUE);
    }

    @Test
    void mergesWaitForRoomAndAreThenCombined() {
        List<SimulatedClient> workers = workers(WORKERS, this::clientOnlyOf, home);
        Cut pulls = network.hold(packet -> packet.to().equals(home) && packet.lane() == Lane.DATA);
        List<Answer> merges = IntStream.range(0, WORKERS)
                .mapToObj(i -> workers.get(i).call(mergeInto("key " + i)))
                .toList();
        world.runFor(200 * MILLISECOND);
        assertThat(home.running().node().pileBytes()).isBetween(32L * QUEUE, 32L * QUEUE + 3 * BYTES);
        pulls.heal();

        assertAllSucceed(merges);
        assertThat(counted(CALLS_COMBINED)).isEqualTo(WORKERS);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }
}
