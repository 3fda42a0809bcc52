package io.muster.simulation.oldmessages;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.node.link.Topic;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Versions;
import io.muster.replication.Entry;
import io.muster.replication.MessageCodec;
import io.muster.replication.RaftMessage.Append;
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
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated cluster of version 6, which works through faults. */
public final class Traffic {
    private static final long DURATION = 12 * SECOND;

    private Traffic() {}

    /** Hears of an entry each time that a primary sends it. */
    public interface Entries {
        void onAppend(int group, long index, long term, byte[] bytes);
    }

    public static void playLogs(long seed, Entries entries) {
        play(seed, _ -> new Setup(4), packet -> {
            for (Message message : Version6Reader.messagesOf(packet)) {
                if (message.kind().equals("REPLICATION/Append")) {
                    ByteReader in = new ByteReader(HexFormat.of().parseHex(message.hex()));
                    Topic.read(in);
                    int group = in.natural();
                    Append append = (Append) MessageCodec.read(in);
                    long index = append.previous().index();
                    for (Entry entry : append.entries()) {
                        entries.onAppend(
                                group, ++index, entry.term(), entry.bytes().toArray());
                    }
                }
            }
        });
    }

    static Cluster play(long seed, Consumer<byte[]> onPacket) {
        return play(seed, Setup::draw, onPacket);
    }

    private static Cluster play(long seed, Function<Dice, Setup> setups, Consumer<byte[]> onPacket) {
        World world = new World(seed, null);
        Dice dice = world.newDice();
        Setup setup = setups.apply(dice).beginAtVersion(Versions.VERSION_6);
        Cluster cluster = new Cluster(world, setup);
        cluster.network().delay(packet -> {
            if (packet.bytes() != null) {
                onPacket.accept(packet.bytes());
            }
            return 0;
        });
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
