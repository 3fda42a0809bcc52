package io.muster.simulation.oldmessages;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.fault.Nemesis;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.workload.BulkRounds;
import io.muster.simulation.workload.RandomCalls;
import io.muster.simulation.workload.TaskRun;
import io.muster.simulation.workload.TrainingRun;
import java.util.function.Consumer;

/** A simulated cluster of version 6, which works through faults. */
final class Traffic {
    private static final long DURATION = 12 * SECOND;

    private Traffic() {}

    static Cluster play(long seed, Consumer<byte[]> onPacket) {
        World world = new World(seed, null);
        Dice dice = world.newDice();
        Setup setup = Setup.draw(dice);
        Cluster cluster = new Cluster(world, setup);
        cluster.network().delay(packet -> {
            if (packet.bytes() != null) {
                onPacket.accept(packet.bytes());
            }
            return 0;
        });
        new RandomCalls(cluster, null);
        new BulkRounds(cluster, setup, dice);
        cluster.operator().createNamespace("training", namespace -> new TrainingRun(cluster, namespace, DURATION));
        cluster.operator().createNamespace("tasks", namespace -> new TaskRun(cluster, namespace, DURATION));
        new Nemesis(cluster);
        world.runFor(DURATION);
        return cluster;
    }
}
