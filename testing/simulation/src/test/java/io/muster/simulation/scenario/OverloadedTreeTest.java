package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.JunctionSettings;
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
import org.junit.jupiter.api.Test;

/** A square of three by three, whose primary has too much under way to take the last row's totals. */
class OverloadedTreeTest extends CombiningStory {
    private static final int QUEUED_BYTES = 64 << 10;
    private static final int FILLER_BYTES = 4 << 10;

    private final Machine junction = cluster.machineOf(6);
    private final List<SimulatedClient> workers =
            workers(1, this::clientOnlyOf, cluster.machineOf(7), cluster.machineOf(8));

    @Override
    Setup setup() {
        return new Setup(9)
                .groups(1, 3)
                .junctions(new JunctionSettings(2, 2, 0))
                .queuedBytes(QUEUED_BYTES);
    }

    @Test
    void totalsAreAddedUpAndWaitWithoutBeingSentAgain() {
        Cut uncommitted =
                network.hold(packet -> oneWay(a, b).or(oneWay(a, c)).test(packet) && packet.lane() != Lane.CONTROL);
        // Many short calls, since small totals may pass one long one, and from several nodes, since a relay lets in
        // only so much.
        Vector filler = Vector.of(
                new SplittableRandom(1).longs(FILLER_BYTES / Long.BYTES).toArray());
        for (int key = 0; key < 2 * QUEUED_BYTES / FILLER_BYTES; key++) {
            clientOnlyOf(List.of(a, b, c).get(key % 3))
                    .call(ModelRequest.of("map", TOTAL.name(), "put", "filler " + key, filler));
        }
        world.runFor(20 * MILLISECOND);
        Cut gathering = network.hold(packet -> packet.to().equals(junction));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(20 * MILLISECOND);
        gathering.heal();
        assertNoAnswerFor(100 * MILLISECOND, merges.toArray(Answer[]::new));
        uncommitted.heal();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
        assertThat(counted(COMBINED_CALLS_ADDED_AT_JUNCTION)).isOne();
        assertReturns(send(TOTAL), times(workers.size()));
    }
}
