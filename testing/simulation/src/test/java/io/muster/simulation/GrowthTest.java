package io.muster.simulation;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterMap;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes are joined by many at once. Run it with -Dnodes=850 to time a large cluster. */
class GrowthTest {
    private static final int NODES = Integer.getInteger("nodes", 60);
    private static final int COUNTERS = 200;

    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(
            world, new Setup(3).zones(machine -> "zone-" + machine % 3).logBytes(64 << 10));

    @Test
    void theFoundersNeverHoldMoreThanAFewTimesTheirShareOfGroups() {
        assertThat(world.pollUntil(() -> cluster.health().isHealthy(), 100 * MILLISECOND, MINUTE))
                .isTrue();
        SimulatedClient client = cluster.connect("client", null);
        addToEach(client, 1);
        long start = world.now();
        IntStream.range(3, NODES).forEach(_ -> cluster.operator().join());

        List<Integer> held = new ArrayList<>();
        boolean grown = world.pollUntil(
                () -> {
                    held.add(cluster.machineOf(0).replicas().size());
                    ClusterMap map = cluster.newestMap();
                    return map.members().size() == NODES
                            && map.isSettled()
                            && cluster.health().isHealthy();
                },
                SECOND,
                2 * MINUTE);

        int most = held.stream().max(Integer::compare).orElseThrow();
        System.out.printf(
                "3 to %d nodes: %d s, and at most %d replicas on a founder%n",
                NODES, (world.now() - start) / SECOND, most);
        assertThat(grown).isTrue();
        assertThat(most).isLessThanOrEqualTo(100);
        addToEach(client, 2);
        cluster.history().check();
    }

    private void addToEach(SimulatedClient client, long expected) {
        List<Answer> answers = IntStream.range(0, COUNTERS)
                .mapToObj(i -> client.call(ModelRequest.of("counter", "c" + i, "add", 1)))
                .toList();
        world.pollUntil(() -> answers.stream().allMatch(Answer::isGiven), 10 * MILLISECOND, MINUTE);
        assertThat(answers).extracting(Answer::result).containsOnly(ModelResult.ok(expected));
    }
}
