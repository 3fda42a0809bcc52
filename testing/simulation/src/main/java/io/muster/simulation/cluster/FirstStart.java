package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.node.identity.Founder;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.map.ClusterMap;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.state.core.Slots;
import io.muster.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the server does with a folder that has no identity yet. Each way ends with the machine starting on the result. */
final class FirstStart {
    private static final long ROUND_GAP = 2 * MILLISECOND;

    private final Cluster cluster;
    private final Machine machine;
    private final SimulatedProcess life;
    private final Store store;
    private final Set<String> callers = new TreeSet<>();
    private byte @Nullable [] statement;
    private long rounds;

    FirstStart(Cluster cluster, Machine machine, SimulatedProcess life, Store store) {
        this.cluster = cluster;
        this.machine = machine;
        this.life = life;
        this.store = store;
    }

    /** What it tells a founder that asks. */
    byte @Nullable [] statement() {
        return statement;
    }

    void onDialed(Machine caller) {
        if (cluster.isInTodaysCluster(caller)) {
            callers.add(caller.address());
        }
    }

    void init() {
        Founder.prepare(store, machine.id(), cluster.foundingMap());
        onceSynced(machine::restart);
    }

    void foundAsAgreed() {
        ClusterMap plan = cluster.foundingMap();
        new NodeIdentity(machine.id(), plan.withClusterId(plan.clusterName() + ":agreed")).found(store);
        onceSynced(machine::restart);
    }

    void join(ClusterMap map) {
        cluster.world().count(machine, "started on a blank disk");
        new NodeIdentity(machine.id(), map).join(store);
        onceSynced(machine::restart);
    }

    void found(Store.Contents contents, RandomGenerator random) {
        Founder founder = Founder.start(store, contents, random);
        onceSynced(() -> {
            statement = founder.statement();
            ask(founder);
        });
    }

    private void ask(Founder founder) {
        Map<String, List<byte[]>> statements = new TreeMap<>();
        Set<String> addresses = new TreeSet<>(founder.whomToAsk());
        addresses.addAll(callers);
        if (cluster.haveFoundersMet()) {
            cluster.joinOptions().reviseIfAllHaveMoved(machine, cluster.foundingMap());
            cluster.joinOptions().seedsOf(machine).forEach(seed -> addresses.add(seed.address()));
        }
        if (addresses.isEmpty() && cluster.newestMap().members().size() > 1) {
            // A sole founder that nobody dials would create a new cluster, as the manual says. So somebody has to.
            life.after(50 * ROUND_GAP, () -> ask(founder));
            return;
        }
        for (String address : addresses) {
            Machine other = cluster.findMachineAt(address);
            byte[] said = other == null ? null : other.foundingStatement();
            if (said != null) {
                statements.put(address, List.of(said));
            }
        }
        life.after(cluster.network().delay(), () -> {
            Founder.Outcome outcome = founder.endPoll(statements);
            if (outcome == Founder.Outcome.HAS_IDENTITY) {
                onceSynced(machine::restart);
            } else if (outcome == Founder.Outcome.TOO_LATE
                    && (cluster.health().primaryOf(Slots.DIRECTORY) >= 0
                            || Founder.joinsByMap(cluster.newestMap(), machine.id(), this::answers))) {
                cluster.world().count(machine, "founder came too late, and joined");
                join(cluster.newestMap());
            } else {
                life.after(ROUND_GAP * Math.min(++rounds, 50), () -> ask(founder));
            }
        });
    }

    private boolean answers(int node) {
        Machine voter = cluster.machineOf(node);
        return voter.running() != null && voter.foundingStatement() != null && cluster.isInTodaysCluster(voter);
    }

    private void onceSynced(Runnable then) {
        store.flush();
        if (store.isOutOfRoom()) {
            store.freeBytes(); // Tries again.
        }
        life.after(MILLISECOND, store.synced() < store.written() ? () -> onceSynced(then) : then);
    }
}
