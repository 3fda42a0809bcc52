package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates a cluster again with the same name and addresses, beside whichever of its other nodes still run. Its old clients
 * and tokens must be refused within seconds. It ends the cluster's history, so it comes after every other check.
 */
public final class Recreation {
    private static final long AT_ONCE = 3 * SECOND;

    private final Cluster cluster;
    private final World world;

    public Recreation(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world();
    }

    public void play() {
        List<Machine> founders = cluster.foundersInPlace();
        if (founders.isEmpty()
                || founders.stream().anyMatch(machine -> cluster.newestMap().hasRemoved(machine.id()))) {
            return;
        }
        cluster.liveClients().forEach(SimulatedClient::kill);
        Namespace token = new Namespace(cluster.newestMap().clusterId(), "night", 1);
        SimulatedClient survivor = clientOf(founders, null);
        require(add(survivor, MINUTE).result().isOk(), "a healthy cluster refused a call");

        cluster.foundAgain();
        world.pollUntil(
                () -> founders.stream().allMatch(machine -> machine.running() != null), 10 * MILLISECOND, MINUTE);
        SimulatedClient newcomer = clientOf(founders, null);
        world.runUntil(newcomer.follow(newcomer.muster().namespaces().createAsync(token.name()))::isGiven, MINUTE);
        Answer first = add(newcomer, MINUTE);
        require(first.isGiven() && first.result().number() == 1, "the new cluster does not serve, or is not empty");
        for (SimulatedClient old : List.of(survivor, clientOf(founders, token))) {
            Answer answer = add(old, AT_ONCE);
            require(answer.isGiven(), "a client of the old cluster was left waiting");
            require(!answer.result().isOk(), "the new cluster served a client of the old one");
        }
        world.count("cluster", "created again under the same name");
    }

    private SimulatedClient clientOf(List<Machine> founders, @Nullable Namespace namespace) {
        Muster.Builder builder = Muster.builder()
                .deadline(SimulatedClient.PATIENT)
                .addresses(founders.stream().map(Machine::address).toList())
                .pinned();
        return cluster.connect("client", builder, namespace);
    }

    private Answer add(SimulatedClient client, long limit) {
        Answer answer = client.follow(client.muster().counter("after-the-run").incrementAndGetAsync());
        world.runUntil(answer::isGiven, limit);
        return answer;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Violation(otherwise);
        }
    }
}
