package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Six nodes in three zones begin with three replicas. The simulator itself checks the zones at each change of voters. */
class FiveReplicasStoriesTest extends Story {
    @Override
    Setup setup() {
        return new Setup(6).groups(1, 3).zones(machine -> "zone-" + machine % 3);
    }

    @Test
    void theCountChangesBothWaysUnderLoad() {
        keepAdding(50 * MILLISECOND);

        for (int count : List.of(5, 3)) {
            changeTo(count);
            ClusterHealth health = cluster.health();
            assertThat(cluster.newestMap().groups())
                    .allMatch(group -> health.votersOf(group.id()).size() == count);
        }
        assertThat(world.tally().of("zones checked at 5 voters")).isPositive();
    }

    @Test
    void twoOfFiveLoseTheirDisksAndAreRefilledWithNoOperator() {
        add(3);
        changeTo(5);
        List<Machine> two = voters().subList(0, 2);

        two.forEach(this::wipe);
        assertReturns(send(ADD), 4);
        two.forEach(Machine::start);

        untilHealthy();
        assertReturns(send(ADD), 5);
    }

    @Test
    void aNodeThatRebootsBesideADeadOneCountsAgainAtOnce() {
        add(3);
        changeTo(5);
        List<Machine> voters = voters();
        voters.subList(0, 2).forEach(Machine::cutPower);
        voters.get(1).start();

        assertReturns(send(ADD), 4);
        world.runFor(3 * SECOND);
        assertThat(voters.get(1).replicas()).noneMatch(ReplicaReport::recovering);
        untilHealthy();
        assertThat(voters()).hasSize(5).doesNotContain(voters.getFirst());
    }

    @Test
    void statusTellsOfAReplicaThatWaitsWhileItsGroupServes() {
        changeTo(5);
        List<Machine> voters = voters();
        Machine rebooted = voters.get(1);
        network.drop(between(rebooted, voters.get(2)));
        voters.subList(0, 2).forEach(Machine::cutPower);
        rebooted.start();

        assertReturns(send(ADD), 1);
        world.runFor(3 * SECOND);
        assertThat(cluster.health().warnings())
                .singleElement()
                .asString()
                .startsWith(rebooted.address() + " cannot prove its disk without "
                        + voters.get(0).address());
    }

    @Test
    void oneMoreNodeMayStopBesideADeadOneButNotBesideTwo() {
        changeTo(5);
        List<Machine> voters = voters();
        int last = voters.getLast().id();

        voters.get(0).crash();
        world.runFor(3 * SECOND);
        assertThat(cluster.health().whyUnsafeToStop(last)).isNull();
        assertThat(cluster.health().whyUnsafeToHave(3)).contains(voters.get(0).address(), "down or catching up");

        voters.get(1).crash();
        world.runFor(3 * SECOND);
        assertThat(cluster.health().whyUnsafeToStop(last)).contains("down or catching up");
    }

    @Test
    void groupsThatAreShrinkingFromFiveCanBeVouchedForWhileTwoNodesStayDown() {
        add(3);
        changeTo(5);
        List<Machine> voters = voters();
        cluster.operator().setReplicas(3, _ -> {});
        within(MINUTE, () -> cluster.newestMap().group(groupOfObjects()).moving());
        cluster.members().forEach(Machine::cutPower);
        List<Integer> leaving = cluster.newestMap().group(groupOfObjects()).leaving();

        cluster.members().stream()
                .filter(machine -> !leaving.contains(machine.id()))
                .forEach(Machine::start);
        world.runFor(5 * SECOND);

        assertThat(cluster.health().stuckGroups())
                .filteredOn(stuck -> stuck.group() == groupOfObjects())
                .singleElement()
                .satisfies(stuck -> assertThat(stuck.disksToTrust()).hasSize(voters.size() - leaving.size()));
    }

    /** Four voters would stop with the zone that has two of them. */
    @Test
    void aFourthVoterWaitsUntilTheFifthIsReady() {
        Cut cut = network.drop(around(cluster.machineOf(5)).and(packet -> packet.lane() != Lane.CONTROL));
        cluster.operator().setReplicas(5, _ -> {});

        world.runFor(15 * SECOND);

        ClusterHealth health = cluster.health();
        assertThat(cluster.newestMap().groups())
                .anyMatch(group -> group.moving() && group.target().contains(5))
                .noneMatch(group -> health.votersOf(group.id()).size() == 4);
        cut.heal();
        untilHealthy();
    }

    @Test
    void noStepGivesAZoneAMajorityWhileEveryNodeIsReplaced() {
        List<Machine> founders = cluster.members();
        founders.forEach(_ -> cluster.operator().join());
        within(MINUTE, cluster.operator()::isIdle);
        founders.subList(0, 3).forEach(cluster.operator()::drain);
        changeTo(5);
        founders.subList(3, 6).forEach(cluster.operator()::drain);
        world.pollUntil(() -> cluster.newestMap().members().size() == 6, 100 * MILLISECOND, 2 * MINUTE);
        untilHealthy();

        assertThat(voters()).hasSize(5).doesNotContainAnyElementsOf(founders);
        assertThat(world.tally().of("zones checked at 6 voters")).isPositive();
    }

    private void changeTo(int count) {
        cluster.operator()
                .setReplicas(count, result -> assertThat(result.isOk()).isTrue());
        within(MINUTE, () -> cluster.newestMap().replicas() == count);
        untilHealthy();
    }

    private List<Machine> voters() {
        return cluster.health().votersOf(groupOfObjects()).stream()
                .map(cluster::machineOf)
                .toList();
    }
}
