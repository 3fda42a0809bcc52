package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A client at each node that never moves, so that a node which is cut off or deposed keeps being asked (P5). Each adds
 * to one counter, and reads it without waiting for its earlier calls.
 */
public final class Probes implements Workload {
    private final Cluster cluster;
    private final Dice dice;
    private final String counter;
    private final long meanPause;
    private final Map<Machine, SimulatedClient> probes = new LinkedHashMap<>();
    private final Map<Machine, String> addresses = new LinkedHashMap<>();
    private boolean finishing;

    public Probes(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().newDice();
        counter = "probe-" + dice.nextInt(1000);
        meanPause = dice.spread(40 * MILLISECOND, 200 * MILLISECOND);
        for (Machine home : cluster.members()) {
            Muster.Builder builder = cluster.builder().addresses(home.address()).pinned();
            SimulatedClient probe = cluster.connect("probe", builder, null);
            probes.put(home, probe);
            addresses.put(home, home.address());
            soon(probe, this::add);
            soon(probe, this::read);
        }
    }

    private void add(SimulatedClient probe) {
        probe.call(ModelRequest.of("counter", counter, "add", dice.between(1, 1_000_000)))
                .then(_ -> soon(probe, this::add));
    }

    private void read(SimulatedClient probe) {
        probe.call(
                ModelRequest.of("counter", counter, "get"), probe.muster().withDeadline(Duration.ofSeconds(2)), null);
        soon(probe, this::read);
    }

    private void soon(SimulatedClient probe, Consumer<SimulatedClient> step) {
        probe.process().after(dice.nextLong(2 * meanPause), () -> {
            if (!finishing) {
                step.accept(probe);
            }
        });
    }

    /** After a swap of addresses, a probe's may lead to a node that has left. */
    private boolean reachesAMember(Machine home) {
        return home.isMember()
                && cluster.machineAt(requireNonNull(addresses.get(home))).isMember();
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return probes.entrySet().stream()
                .noneMatch(probe ->
                        reachesAMember(probe.getKey()) && probe.getValue().awaitsAnswers());
    }
}
