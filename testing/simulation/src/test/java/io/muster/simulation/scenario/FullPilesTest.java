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
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home has room for about eight piles. */
@AlsoOnLimitedLinks
class FullPilesTest extends PileStory {
    private static final int QUEUE = 8 << 10;
    private static final int WORKERS = 30;

    private final Machine home = cluster.machineOf(3);

    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3).queuedBytes(QUEUE);
    }

    /** The relay lets in only eight at once anyway, so only the longer merges show that the piles' own share holds. */
    @ParameterizedTest
    @ValueSource(ints = {BYTES, 3 * BYTES})
    void mergesWaitForRoomAndAreThenCombined(int bytes) {
        Vector vector = Vector.of(new SplittableRandom(1)
                .longs(bytes / Long.BYTES, -1L << 50, 1L << 50)
                .toArray());
        List<SimulatedClient> workers = workers(WORKERS, this::clientOnlyOf, home);
        Cut pulls = network.hold(packet -> packet.to().equals(home) && packet.lane() == Lane.DATA);
        List<Answer> merges = IntStream.range(0, WORKERS)
                .mapToObj(i -> workers.get(i).call(ModelRequest.of("map", TOTAL.name(), "merge", "key " + i, vector)))
                .toList();
        world.runFor(200 * MILLISECOND);
        assertThat(home.running().node().pileBytes()).isBetween(32L * QUEUE, 32L * QUEUE + 3 * BYTES);
        pulls.heal();

        assertAllSucceed(merges);
        assertThat(counted(CALLS_COMBINED)).isEqualTo(WORKERS);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }
}
