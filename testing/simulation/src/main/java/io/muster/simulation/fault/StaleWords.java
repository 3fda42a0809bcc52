package io.muster.simulation.fault;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.replica.GroupReplica;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Of five voters, B gives its word to A alone, goes back to a disk from before that, and recovers without A. Then A gets D's
 * word, which with its own and B's old one would be a quorum, while B goes on with the other two. It leaves the cluster cut up.
 */
public final class StaleWords {
    private static final String COUNTER = "after-a-stale-word";
    private static final long PATIENCE = 4 * SECOND;

    private final Cluster cluster;
    private final World world;
    private final SimulatedNetwork network;
    private final int group;

    /** The primary first. */
    private final List<Machine> voters = new ArrayList<>();

    /** The cluster must be healthy. */
    public StaleWords(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world();
        network = cluster.network();
        group = cluster.newestMap().groupOwning(Slots.ofName(COUNTER)).id();
        int primary = cluster.health().primaryOf(group);
        Stream.concat(Stream.of(primary), cluster.health().votersOf(group).stream())
                .distinct()
                .forEach(node -> voters.add(cluster.machineOf(node)));
    }

    /** A is the primary, and the word is an acknowledgement. Returns whether it came to that. */
    public boolean playAcknowledgement() {
        Machine a = voters.get(0);
        Machine b = voters.get(1);
        Machine d = voters.get(2);
        SimulatedClient client = clientOf(a);
        Answer warmUp = client.follow(client.muster().counter(COUNTER).getAsync());
        world.runUntil(warmUp::isGiven, PATIENCE);

        MemoryDisk.Copy old = b.drive().disk().copy();
        Cut lonely = network.drop(between(a, b).negate());
        long before = lastIndexOn(a);
        Answer add = client.follow(client.muster().counter(COUNTER).incrementAndGetAsync());
        boolean hasWord = world.runUntil(
                () -> replicaOn(a)
                        .map(held -> held.replica.leader())
                        .filter(leader -> leader.matchIndexOf(b.id()) > before)
                        .isPresent(),
                PATIENCE);
        if (!hasWord || !recoverBehindItsBack(a, b, d, old, lonely)) {
            return false;
        }
        world.runFor(PATIENCE);
        boolean wasConfirmed = add.isGiven() && add.result().isOk();
        SimulatedClient reader = clientOf(b);
        Answer read = reader.follow(reader.muster().counter(COUNTER).getAsync());
        world.runUntil(read::isGiven, PATIENCE);
        if (wasConfirmed
                && read.isGiven()
                && read.result().isOk()
                && read.result().number() == 0) {
            throw new Violation("an earlier life's acknowledgement confirmed a call that was then lost");
        }
        world.count(b, "recovered beside a primary that held its acknowledgement");
        return true;
    }

    /** A stands for election, and the word is a vote. Two primaries of one term would log different entries, which the audit sees. */
    public boolean playVote() {
        Machine a = voters.get(3);
        Machine b = voters.get(1);
        Machine d = voters.get(2);
        MemoryDisk.Copy old = b.drive().disk().copy();
        Cut late = network.hold(oneWay(a, d));
        Cut lonely = network.drop(between(a, b).or(oneWay(a, d)).negate());
        stand(a);
        boolean hasWord = world.runUntil(
                () -> replicaOn(b)
                        .filter(held -> held.replica.hardState().votedFor() == a.id()
                                && held.replica.leaderId() < 0
                                && !held.replica.awaitsDisk())
                        .isPresent(),
                PATIENCE);
        world.runFor(SECOND / 10);
        if (!hasWord || !recoverBehindItsBack(a, b, d, old, lonely)) {
            return false;
        }
        late.heal();
        stand(b);
        world.runFor(PATIENCE);
        world.count(b, "recovered beside a candidate that held its vote");
        return true;
    }

    /** A sleeps, and the others reach only B, so that nobody begins a term before A and D are left to themselves. */
    private boolean recoverBehindItsBack(Machine a, Machine b, Machine d, MemoryDisk.Copy old, Cut lonely) {
        Runnable wake = a.pause();
        b.cutPower();
        b.drive().disk().restoreSnapshot(old);
        Predicate<Packet> witnessed =
                packet -> Stream.of(packet.from(), packet.to()).allMatch(voters::contains)
                        && around(b).and(between(a, b).negate()).test(packet);
        Cut star = network.drop(witnessed.or(oneWay(a, d)).negate());
        lonely.heal();
        b.start();
        boolean hasRecovered = world.runUntil(
                () -> replicaOn(b).filter(held -> !held.replica.isRecovering()).isPresent(), 2 * PATIENCE);
        network.drop(around(a, d));
        star.heal();
        wake.run();
        return hasRecovered;
    }

    private void stand(Machine machine) {
        RunningNode running = machine.running();
        if (running != null) {
            running.execute(() -> replicaOn(machine).ifPresent(held -> held.replica.standNow()));
        }
    }

    private long lastIndexOn(Machine machine) {
        return replicaOn(machine).map(held -> held.replica.log().lastIndex()).orElse(0L);
    }

    private Optional<GroupReplica> replicaOn(Machine machine) {
        return Stream.ofNullable(machine.running())
                .flatMap(running -> running.node().replicas().stream())
                .filter(held -> held.id == group)
                .findAny();
    }

    private SimulatedClient clientOf(Machine home) {
        return cluster.connect(
                "client", cluster.builder().addresses(home.address()).pinned(), null);
    }
}
