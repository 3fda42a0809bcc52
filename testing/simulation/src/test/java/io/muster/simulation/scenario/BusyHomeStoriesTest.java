package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve nodes judge each other's speed, while one of them holds piles. */
@AlsoOnLimitedLinks
class BusyHomeStoriesTest extends WaveStory {
    private static final int NODES = 12;
    private static final int TOTALS = 10;

    private final Machine home = cluster.machineOf(5);
    private int calls;

    @Override
    Setup setup() {
        return new Setup(NODES);
    }

    /** Idle nodes are not timed. */
    @BeforeEach
    void giveEveryNodeWork() {
        cluster.members().forEach(machine -> keepCounting(clientOnlyOf(machine)));
    }

    private void keepCounting(SimulatedClient client) {
        client.call(ModelRequest.of("counter", "c" + calls++ % 100, "add", 1))
                .then(_ -> client.process().after(50 * MILLISECOND, () -> keepCounting(client)));
    }

    /** Each has its turn, so that the later ones have neighbours that have moved as much. */
    @Test
    void aHomeWhoseLinkIsFullOfPulledTotalsIsNoOutlier() {
        world.runFor(11 * SECOND);
        network.uplinks().limit(4 << 20);
        for (Machine busy : cluster.members()) {
            List<SimulatedClient> workers = workers(TOTALS, this::clientOnlyOf, busy);
            long began = world.now();
            List<Answer> merges = IntStream.range(0, TOTALS)
                    .mapToObj(i -> workers.get(i)
                            .follow(workers.get(i).muster().map("stats-" + i).mergeAsync("k", wide(1, 250_000))))
                    .toList();
            within(60 * SECOND, () -> someoneStandsAside() || merges.stream().allMatch(Answer::isGiven));

            assertThat(cluster.newestMap().describeAside())
                    .as("while %s is busy", busy)
                    .isEmpty();
            assertAllSucceed(merges);
            assertThat(world.now() - began).as("long enough for a verdict").isGreaterThan(3 * SECOND);
        }
        assertThat(counted(PathEvent.COMBINED_CALLS_PULLED)).isEqualTo(NODES * TOTALS);
    }

    @Test
    void aHomeThatGivesWayFreesItsReservationsFirst() {
        handOut(2);
        world.runFor(20 * SECOND);
        Answer first = finish(clientOf(home), 2, 0, mergingWide(1));
        assertNoAnswerFor(100 * MILLISECOND, first);
        assertThat(home.running().node().pileBytes()).isPositive();

        network.delay(packet -> packet.from().equals(home) ? 30 * MILLISECOND : 0);
        within(8 * SECOND, this::someoneStandsAside);
        assertThat(timesReached(Moment.WRITES_STAGED)).as("the wave is open").isZero();
        within(300 * MILLISECOND, () -> home.running().node().pileBytes() == 0);

        assertAllSucceed(List.of(first, finish(clientOnlyOf(b), 2, 1, mergingWide(10))));
        assertTotals(11);
    }

    private boolean someoneStandsAside() {
        return !cluster.newestMap().describeAside().isEmpty();
    }
}
