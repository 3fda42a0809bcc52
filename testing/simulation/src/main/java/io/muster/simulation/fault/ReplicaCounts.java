package io.muster.simulation.fault;

import static io.muster.placement.map.ClusterMap.FEWEST_REPLICAS;
import static io.muster.placement.map.ClusterMap.MOST_REPLICAS;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.placement.map.ClusterMap;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.kernel.Dice;
import java.util.function.BooleanSupplier;

/** An operator who changes the count of replicas back and forth, and knows when any two disks may be lost. */
final class ReplicaCounts {
    private final Cluster cluster;
    private int count;
    private boolean isAsking;
    private boolean hasReachedFive;
    private boolean stopped;

    ReplicaCounts(Cluster cluster) {
        this.cluster = cluster;
        count = cluster.newestMap().replicas();
    }

    /** No change begins while the cluster relies on having five. */
    void keepChanging(Dice dice, BooleanSupplier needsFive) {
        long longest = dice.oneOf(1, 4, 12) * SECOND;
        cluster.world().after(dice.nextLong(count == MOST_REPLICAS ? longest : SECOND), () -> {
            if (stopped) {
                return;
            }
            if (!isAsking && !needsFive.getAsBoolean()) {
                askFor(count == MOST_REPLICAS ? FEWEST_REPLICAS : MOST_REPLICAS);
            }
            keepChanging(dice, needsFive);
        });
    }

    void stop() {
        stopped = true;
    }

    /** Whether every group has committed a fifth voter, and is to keep five. */
    boolean hasFiveEverywhere() {
        if (count == MOST_REPLICAS && !isAsking && !hasReachedFive) {
            ClusterMap map = cluster.newestMap();
            hasReachedFive = map.replicas() == MOST_REPLICAS
                    && map.groups().stream()
                            .allMatch(group -> !group.moving() && group.target().size() == MOST_REPLICAS);
        }
        return hasReachedFive;
    }

    private void askFor(int wanted) {
        isAsking = true;
        hasReachedFive = false;
        cluster.operator().setReplicas(wanted, result -> {
            isAsking = false;
            if (result.isOk()) {
                count = wanted;
                cluster.world().count("operator", "count of replicas changed to " + wanted);
            }
        });
    }
}
