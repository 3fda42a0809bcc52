package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ClusterHealth.StuckGroup;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.state.core.Slots;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two of five miss a split, and so many calls that they need snapshots. Then the power fails, and A stays down. */
class MissedSplitOfFiveTest extends Story {
    private static final int CALLS = 500;
    private static final ModelRequest ADD_IN_PARENT =
            ModelRequest.of("counter", tagIn(0, Slots.COUNT / 2) + "trees", "add", 1);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas().logBytes(LOG_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void bothHalvesWaitForTheNodeOrTheOperatorAndLoseNothing(boolean areGroupsMoving, boolean comesBack) {
        add(3);
        cluster.members().subList(3, 5).forEach(Machine::crash);
        a.running()
                .execute(() -> a.running().node().replicas().stream()
                        .filter(held -> held.id == GROUP)
                        .forEach(held -> held.split(Slots.COUNT / 2)));
        within(20 * SECOND, () -> groupOfObjects() != GROUP);
        add(CALLS);
        SimulatedClient client = clientOf(b);
        for (int added = 1; added <= CALLS; added++) {
            assertReturns(client.call(ADD_IN_PARENT), added);
        }
        if (areGroupsMoving) {
            List<Machine> newcomers =
                    List.of(cluster.operator().join(), cluster.operator().join());
            within(60 * SECOND, () -> newcomers.stream().anyMatch(this::holdsAReplica));
        }
        cluster.members().forEach(Machine::cutPower);
        List<Machine> back = cluster.members().stream().skip(1).toList();
        back.forEach(Machine::start);

        Answer inChild = send(ADD);
        Answer inParent = send(ADD_IN_PARENT);
        assertNoAnswerFor(20 * SECOND, inChild, inParent);
        assertThat(cluster.health().stuckGroups())
                .allMatch(stuck -> stuck.advice().contains("trust-disk"))
                .extracting(StuckGroup::group)
                .containsAll(cluster.newestMap().groups().stream()
                        .map(group -> group.id())
                        .toList());

        if (comesBack) {
            a.start();
        } else {
            back.forEach(cluster.operator()::trustDisk);
        }
        assertReturns(inChild, CALLS + 4);
        assertReturns(inParent, CALLS + 1);
    }

    private boolean holdsAReplica(Machine machine) {
        return machine.running() != null
                && !machine.running().status().replicas().isEmpty();
    }
}
