package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_PULLED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of three nodes leads about eight groups, which share its log. */
class PullTurnStoriesTest extends PileStory {
    private static final int GROUPS = 24;

    @Override
    Setup setup() {
        return new Setup(3).groups(GROUPS, 3).queuedBytes(QUEUED_BYTES);
    }

    @Test
    void pilesStayOpenWhileOtherGroupsTotalsFillTheLog() {
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, c);
        Cut totals = holdTotalsBesideSmallCalls(c);
        List<Answer> merges = new ArrayList<>(mergeIntoEachGroup(workers.getFirst()));
        world.runFor(10 * MILLISECOND);
        merges.addAll(mergeIntoEachGroup(workers.getLast()));
        world.runFor(10 * MILLISECOND);
        totals.heal();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_PULLED)).isLessThanOrEqualTo(2 * GROUPS - 8);
    }

    @Test
    void totalsThatNeverComeHoldUpOtherGroupsOnlyBriefly() {
        SimulatedClient worker = workers(1, this::clientOnlyOf, c).getFirst();
        SimulatedClient neighbour = clientOnlyOf(b);
        assertAllSucceed(callEachGroup(neighbour, "counter", "add", 1));
        Cut totals = network.hold(andAllBehind(totalsFrom(c)));
        List<Answer> merges = together(() -> mergeIntoEachGroup(worker));
        for (int i = 0; i < 18; i++) {
            world.runFor(20 * MILLISECOND);
            var _ = callEachGroup(neighbour, "counter", "add", 1);
            if (i == 0) {
                assertThat(counted(COMBINED_CALLS_PULLED)).isLessThan(GROUPS);
            }
        }
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(GROUPS);
        totals.heal();
        assertAllSucceed(merges);
    }

    /** As on a real connection. If later packets passed a total, they would prove it lost, and it would be pulled again. */
    private static Predicate<Packet> andAllBehind(Predicate<Packet> first) {
        Set<Packet> lanes = new HashSet<>();
        return packet -> {
            Packet lane = new Packet(packet.from(), packet.to(), packet.lane(), null);
            if (first.test(packet)) {
                lanes.add(lane);
            }
            return lanes.contains(lane);
        };
    }

    private Cut holdTotalsBesideSmallCalls(Machine home) {
        assertAllSucceed(callEachGroup(clientOnlyOf(home), "counter", "add", 1));
        return network.hold(totalsFrom(home));
    }

    private static List<Answer> mergeIntoEachGroup(SimulatedClient worker) {
        return callEachGroup(worker, "map", "merge", "sums", bulk(1));
    }

    private static List<Answer> callEachGroup(SimulatedClient worker, String type, String method, Object... arguments) {
        int slots = Slots.COUNT / GROUPS;
        return IntStream.range(0, GROUPS)
                .mapToObj(group -> tagIn(group * slots + GROUPS, (group + 1) * slots) + type)
                .map(name -> worker.call(ModelRequest.of(type, name, method, arguments)))
                .toList();
    }
}
