package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.GroupPlacement;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five replicas have no spare node here, and must still be no less safe than three. */
class ExactlyFiveNodesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).zones(machine -> "zone-" + machine % 3);
    }

    @Test
    void aDeathDuringTheGrowthIsRepairedWithThreeReplicasUntilANodeJoins() {
        add(3);
        askForFive();
        within(MINUTE, () -> cluster.newestMap().groups().stream().anyMatch(GroupPlacement::moving));
        a.crash();

        untilEachGroupHasVoters(3);
        assertThat(cluster.health().problems())
                .filteredOn(line -> !line.endsWith("to hand over to the preferred primary"))
                .singleElement()
                .asString()
                .contains("4 active nodes for 5 replicas");
        b.crash();
        assertReturns(send(ADD), 4);

        b.start();
        within(MINUTE, () -> cluster.health().problems().size() == 1);
        cluster.operator().join();
        untilEachGroupHasVoters(5);
        untilHealthy();
    }

    @Test
    void groupsOfFiveWaitForOneDeadNodeButNotForTwo() {
        add(3);
        askForFive();
        untilEachGroupHasVoters(5);

        a.crash();
        world.runFor(MINUTE);
        assertThat(cluster.newestMap().groups())
                .allMatch(group -> group.target().size() == 5);

        b.crash();
        untilEachGroupHasVoters(3);
        c.crash();
        assertReturns(send(ADD), 4);

        List.of(a, b, c).forEach(Machine::start);
        untilEachGroupHasVoters(5);
        untilHealthy();
    }

    private void askForFive() {
        cluster.operator().setReplicas(5, _ -> {});
        within(10 * SECOND, () -> cluster.newestMap().replicas() == 5);
    }

    private void untilEachGroupHasVoters(int count) {
        world.pollUntil(() -> eachGroupHasLiveVoters(count), 100 * MILLISECOND, 6 * MINUTE);
        assertThat(eachGroupHasLiveVoters(count)).as(this::describeReplicas).isTrue();
    }

    private boolean eachGroupHasLiveVoters(int count) {
        ClusterHealth health = cluster.health();
        return cluster.newestMap().isSettled()
                && cluster.newestMap().groups().stream()
                        .map(group -> health.votersOf(group.id()))
                        .allMatch(voters -> voters.size() == count
                                && voters.stream()
                                        .allMatch(id -> cluster.machineOf(id).running() != null));
    }
}
