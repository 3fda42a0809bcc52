package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import java.util.List;

/** Pauses the groups as a backup does, opens a snapshot that it never fetches, and may not end the pause either. */
public final class AbandonedBackups implements Workload {
    private final Cluster cluster;
    private final Dice dice;
    private long backup;
    private boolean finishing;

    public AbandonedBackups(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().newDice();
        beginLater();
    }

    private void beginLater() {
        cluster.world().after(dice.nextLong(4 * SECOND), () -> {
            if (!finishing) {
                cluster.operator().changeEveryGroup("pause", List.of(++backup), this::whilePaused);
            }
        });
    }

    private void whilePaused() {
        int group = dice.pick(cluster.newestMap().groups()).id();
        SimulatedClient client = cluster.connect("backup", null);
        client.follow(client.muster().readAsync(Operation.NODE_TYPE, "node", "backup-open", group, backup))
                .then(opened -> {
                    client.kill();
                    cluster.world()
                            .count(client, opened.isOk() ? "backup's snapshot opened" : "backup's snapshot refused");
                    if (dice.chance(0.7)) {
                        cluster.operator().changeEveryGroup("resume", List.of(backup), this::beginLater);
                    }
                });
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return cluster.operator().isIdle();
    }
}
