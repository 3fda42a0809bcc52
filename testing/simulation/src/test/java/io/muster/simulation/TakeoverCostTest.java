package io.muster.simulation;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what reruns add to the logs. Run it with -Dnodes=48 -Dworkers=4800 to measure a large cluster. */
class TakeoverCostTest {
    private static final int NODES = Integer.getInteger("nodes", 4);
    private static final int WORKERS = Integer.getInteger("workers", 200);

    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(world, new Setup(NODES));

    /** Entries are counted once, and bytes on every replica. */
    private record Cost(long entries, long logBytes, double millis) {}

    @Test
    void aLoneRerunCallsEachGroupOnceAndManyShareTheirCalls() {
        assertThat(world.pollUntil(() -> cluster.health().isHealthy(), 100 * MILLISECOND, MINUTE))
                .isTrue();
        int groups = cluster.newestMap().groups().size();
        run("warm-up", "early", WORKERS, 1);

        run("one first run", "lone", 1, 1);
        Cost lone = run("one rerun", "lone", 1, 2);
        run("first runs", "worker", WORKERS, 1);
        Cost many = run("reruns", "worker", WORKERS, 2);

        assertThat(lone.entries).isBetween((long) groups, groups + 3L);
        assertThat(many.logBytes / WORKERS).isLessThan(lone.logBytes / 3);
    }

    /** Each worker begins at the same instant, and adds to a counter of its own so many times. */
    private Cost run(String what, String prefix, int workers, int calls) {
        List<SimulatedClient> clients = IntStream.range(0, workers)
                .mapToObj(i -> cluster.connectAs(prefix + "-" + i, null))
                .toList();
        await(clients.stream()
                .map(client -> client.muster().unrecorded().counter("c").getAsync())
                .toList());
        Cost before = totals();

        List<CompletableFuture<Long>> last = List.of();
        for (int call = 0; call < calls; call++) {
            last = IntStream.range(0, workers)
                    .mapToObj(i -> clients.get(i).muster().counter(prefix + i).incrementAndGetAsync())
                    .toList();
        }
        await(last);

        assertThat(last).allMatch(count -> count.resultNow() == calls);
        double millis = totals().millis - before.millis;
        world.runFor(20 * MILLISECOND); // For the slower followers.
        Cost cost = new Cost(totals().entries - before.entries, totals().logBytes - before.logBytes, millis);
        System.out.printf(
                "%s, %d workers, %d groups: %s%n",
                what, workers, cluster.newestMap().groups().size(), cost);
        clients.forEach(SimulatedClient::kill);
        return cost;
    }

    private void await(List<CompletableFuture<Long>> futures) {
        CompletableFuture<?> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
        assertThat(world.runUntil(all::isDone, MINUTE)).isTrue();
    }

    private Cost totals() {
        Map<Integer, Long> indexes = new HashMap<>();
        long bytes = 0;
        for (Machine machine : cluster.members()) {
            machine.replicas().forEach(replica -> indexes.merge(replica.group(), replica.appliedIndex(), Math::max));
            bytes += machine.running().status().logBytesWritten();
        }
        return new Cost(
                indexes.values().stream().mapToLong(Long::longValue).sum(), bytes, (double) world.now() / MILLISECOND);
    }
}
