package io.muster.simulation.oldmessages;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.fault.Nemesis;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.workload.BulkRounds;
import io.muster.simulation.workload.Crowds;
import io.muster.simulation.workload.LeaseContests;
import io.muster.simulation.workload.RandomCalls;
import io.muster.simulation.workload.Reruns;
import io.muster.simulation.workload.TaskRun;
import io.muster.simulation.workload.TrainingRun;
import io.muster.simulation.workload.UserTypeCalls;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated cluster that has yet to be raised, which works through faults. */
public final class Traffic {
    private static final long DURATION = 12 * SECOND;

    private Traffic() {}

    /** At the previous release's version. */
    public static void playLogs(long seed, Cluster.LogWatcher entries) {
        play(seed, _ -> new Setup(4).beginAtPreviousVersion(), cluster -> cluster.onAppend(entries));
    }

    /** At version 6. */
    static Cluster play(long seed, Consumer<byte[]> onPacket) {
        return play(
                seed,
                dice -> Setup.draw(dice).beginAtVersion(Versions.VERSION_6),
                cluster -> cluster.network().delay(packet -> {
                    if (packet.bytes() != null) {
                        onPacket.accept(packet.bytes());
                    }
                    return 0;
                }));
    }

    private static Cluster play(long seed, Function<Dice, Setup> setups, Consumer<Cluster> tap) {
        World world = new World(seed, null);
        Dice dice = world.newDice();
        Setup setup = setups.apply(dice);
        Cluster cluster = new Cluster(world, setup);
        tap.accept(cluster);
        new RandomCalls(cluster, null);
        new UserTypeCalls(cluster);
        new Crowds(cluster);
        new Reruns(cluster, dice.split());
        if (seed % 2 == 0) {
            new BulkRounds(cluster, setup, dice);
        } else {
            new LeaseContests(cluster, dice);
        }
        cluster.operator().createNamespace("training", namespace -> new TrainingRun(cluster, namespace, DURATION));
        cluster.operator().createNamespace("tasks", namespace -> new TaskRun(cluster, namespace, DURATION));
        new Nemesis(cluster);
        world.runFor(DURATION);
        return cluster;
    }
}
