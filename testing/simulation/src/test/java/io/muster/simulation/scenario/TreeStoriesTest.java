package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.JunctionSettings;
import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Every node of a square has a worker that merges and reads 64 KiB, and the primary is in its first corner. Run it with
 * -Dwidth=29 to count a large cluster's links and bytes.
 */
class TreeStoriesTest extends CombiningStory {
    private static final int WIDTH = Integer.getInteger("width", 7);
    private static final int BRANCHES = 2 * (WIDTH - 1);
    private static final int GOSSIP_NEIGHBOURS = 6;
    private static final int BYTES = 64 << 10;
    private static final ModelRequest LARGE_MERGE = ModelRequest.of("map", TOTAL.name(), "merge", "sums", large(1));

    private final List<SimulatedClient> workers =
            workers(1, this::clientOnlyOf, cluster.machines().toArray(Machine[]::new));
    private final Map<List<Machine>, Long> bytesByLink = new HashMap<>();
    private final Set<Machine> primarysPeers = new HashSet<>();

    @Override
    Setup setup() {
        return new Setup(WIDTH * WIDTH).groups(1, 3).junctions(new JunctionSettings(2, 2, 0));
    }

    @BeforeEach
    void watch() {
        world.runFor(2 * SECOND); // Nodes that start with no replicas seek the directory until they hear gossip.
        network.drop(packet -> {
            if (packet.bytes() != null) {
                bytesByLink.merge(List.of(packet.from(), packet.to()), (long) packet.bytes().length, Long::sum);
            }
            if (packet.to().equals(a)) {
                primarysPeers.add(packet.from());
            }
            return false;
        });
    }

    @Test
    void largeTotalsAreAddedUpOnTheirWay() {
        Cut gathering = network.hold(packet -> packet.lane() == Lane.BULK);
        List<Answer> merges = callAll(workers, LARGE_MERGE);
        world.runFor(20 * MILLISECOND);
        bytesByLink.clear();
        gathering.heal();
        assertAllSucceed(merges);

        long received = bytesTo(a);
        System.out.printf("%d nodes: the primary got %d KiB from %d%n", workers.size(), received >> 10, peers());
        assertThat(peers()).isLessThanOrEqualTo(BRANCHES + GOSSIP_NEIGHBOURS);
        assertThat(received).isLessThan(2L * BRANCHES * BYTES);
        assertReturns(send(TOTAL), large(workers.size()));
    }

    @Test
    void aBusyPrimaryGetsFewTotalsThoughTheNodesFinishFarApart() {
        Cut backlog = network.hold(this::bringsCalls);
        List<Answer> merges = new ArrayList<>();
        for (SimulatedClient worker : workers) {
            merges.add(worker.call(LARGE_MERGE));
            world.runFor(500 * MILLISECOND / workers.size());
        }
        bytesByLink.clear(); // Held packets are counted again when they are let go.
        backlog.heal();
        assertAllSucceed(merges);

        System.out.printf("%d nodes, far apart: the primary got %d KiB%n", workers.size(), bytesTo(a) >> 10);
        // One from each node of its row, and from each junction its own, the first that it got, and the rest.
        assertThat(bytesTo(a) / BYTES).isLessThanOrEqualTo(4L * (WIDTH - 1));
        assertReturns(send(TOTAL), large(workers.size()));
    }

    @Test
    void totalsAreAddedUpAgainForANewPrimaryAndThoseThatRanAreLeftOut() {
        List<SimulatedClient> early = workers.subList(WIDTH, 2 * WIDTH);
        List<SimulatedClient> late = workers.subList(2 * WIDTH, workers.size());
        network.drop(packet -> packet.from().equals(a) && packet.to().id() >= WIDTH);
        List<Answer> merges = new ArrayList<>(callAll(early, LARGE_MERGE));
        world.runFor(20 * MILLISECOND);
        network.drop(around(a));
        merges.addAll(callAll(late, LARGE_MERGE));
        Cut gathering = network.hold(packet -> packet.lane() == Lane.BULK);
        world.runFor(900 * MILLISECOND);
        long logged = b.running().status().logBytesWritten();
        gathering.heal();
        assertAllSucceed(merges);

        logged = b.running().status().logBytesWritten() - logged;
        System.out.printf("%d nodes, after a failover: %d KiB were logged%n", workers.size(), logged >> 10);
        assertThat(logged).isLessThan((long) BRANCHES * BYTES);
        assertReturns(workers.getLast().call(TOTAL), large(merges.size()));
    }

    @Test
    void aLargeResultCrossesEachLinkOnce() {
        resultOf(workers.getFirst().call(LARGE_MERGE));
        world.runFor(50 * MILLISECOND);
        bytesByLink.clear();

        callAll(workers, TOTAL).forEach(read -> assertReturns(read, large(1)));

        assertThat(bytesByLink.values()).allMatch(bytes -> bytes < BYTES * 5 / 4);
        assertThat(bytesByLink)
                .extractingFromEntries(
                        link -> link.getValue() > BYTES / 2 ? link.getKey().getFirst() : null)
                .filteredOn(a::equals)
                .hasSize(BRANCHES);
    }

    @Test
    void aSlowPrimaryIsNotSentEverythingAgain() {
        Cut backlog = network.hold(this::bringsCalls);
        List<Answer> merges = callAll(workers, LARGE_MERGE);
        world.runFor(1400 * MILLISECOND);
        backlog.heal();

        assertAllSucceed(merges);
        world.runFor(100 * MILLISECOND);
        assertThat(counted(COMBINED_CALLS_RESENT)).isZero();
    }

    @Test
    void aVerySlowPrimaryGetsNoMoreLinksAndKeepsItsTerm() {
        long term = replicaOn(a).term();
        Cut backlog = network.hold(this::bringsCalls);
        List<Answer> adds = callAll(workers, ADD);
        world.runFor(4 * SECOND);
        backlog.heal();

        assertAllSucceed(adds);
        assertThat(peers()).isLessThanOrEqualTo(BRANCHES + GOSSIP_NEIGHBOURS);
        assertThat(replicaOn(a).term()).isEqualTo(term);
    }

    @Test
    void totalsAndResultsGoRoundABrokenBranchUntilItHeals() {
        Machine junction = cluster.machineOf(3 * WIDTH);
        Cut gap = network.drop(between(junction, a));
        List<Answer> merges = callAll(workers, LARGE_MERGE);
        within(400 * MILLISECOND, () -> merges.stream().allMatch(Answer::isGiven));
        List<Answer> reads = callAll(workers, TOTAL);
        within(50 * MILLISECOND, () -> reads.stream().allMatch(Answer::isGiven));
        reads.forEach(read -> assertReturns(read, large(workers.size())));

        gap.heal();
        world.runFor(SECOND);
        assertAllSucceed(callAll(workers, ADD));
        bytesByLink.clear();
        assertAllSucceed(callAll(workers, LARGE_MERGE));
        assertThat(bytesByLink.get(List.of(junction, a))).isGreaterThan(BYTES / 2);
    }

    private long bytesTo(Machine machine) {
        return bytesByLink.entrySet().stream()
                .filter(link -> link.getKey().getLast().equals(machine))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private boolean bringsCalls(Packet packet) {
        return packet.to().equals(a) && packet.lane() != Lane.CONTROL;
    }

    private int peers() {
        return primarysPeers.size();
    }

    private static Vector large(long merges) {
        return Vector.of(new SplittableRandom(1)
                .longs(BYTES / Long.BYTES, -1L << 50, 1L << 50)
                .map(each -> each * merges)
                .toArray());
    }
}
