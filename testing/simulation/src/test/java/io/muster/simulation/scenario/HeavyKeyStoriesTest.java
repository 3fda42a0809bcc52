package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.node.status.PathEvent.SHARED_RESULTS_PULLED;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of 25 nodes has one party of an allreduce, whose totals together are heavy. Calls go straight to the primary. */
class HeavyKeyStoriesTest extends PileStory {
    private static final int NODES = 25;

    private final List<SimulatedClient> parties =
            workers(1, this::clientOf, cluster.machines().toArray(Machine[]::new));

    @Override
    Setup setup() {
        return new Setup(NODES).groups(1, 3).queuedBytes(4 * BYTES);
    }

    @Test
    void noNodeMovesMuchMoreThanTwiceTheRootOfTheirNumber() {
        List<Long> before = bytesMoved();
        reduce().forEach(total -> assertReturns(total, bulk(NODES)));
        List<Long> after = bytesMoved();

        // Five totals in, four results out to branches, and two copies of the log's entry. A home that is answered
        // alone gets one more.
        assertThat(IntStream.range(0, NODES)
                        .mapToLong(i -> (after.get(i) - before.get(i)) / BYTES)
                        .max()
                        .orElseThrow())
                .isBetween(11L, 13L);
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
    }

    @Test
    void theRowOfAJunctionThatDiesIsPulledDirectly() {
        Machine[] junction = {null};
        network.drop(packet -> {
            if (junction[0] == null
                    && packet.to().equals(a)
                    && packet.from().id() > 2
                    && totalsFrom(packet.from()).test(packet)) {
                junction[0] = packet.from();
                return true;
            }
            return false;
        });
        List<Answer> totals = reduce();
        within(SECOND, () -> junction[0] != null);
        assertThat(junction[0].running().status().count(COMBINED_CALLS_ADDED_AT_JUNCTION))
                .isPositive();
        junction[0].crash();

        totals.forEach(total -> assertReturns(total, bulk(NODES)));
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @Test
    void nodesThatCannotReachTheirBranchOfTheResultGetItAllTheSame() {
        List<Answer> totals = reduce();
        until(a, Moment.COMBINED_RAN);
        Cut branches = network.drop(
                packet -> !packet.from().equals(a) && !packet.to().equals(a) && packet.lane() != Lane.CONTROL);

        totals.forEach(total -> assertReturns(total, bulk(NODES)));
        assertThat(counted(SHARED_RESULTS_PULLED)).isGreaterThan(NODES / 2);
        branches.heal();
    }

    private List<Long> bytesMoved() {
        return cluster.machines().stream().map(network.uplinks()::bytesMovedBy).toList();
    }

    private List<Answer> reduce() {
        return IntStream.range(0, NODES)
                .mapToObj(party -> parties.get(party)
                        .call(ModelRequest.of("allreduce", "gradient", "reduce", NODES, party, 0, "sum", bulk(1))))
                .toList();
    }
}
