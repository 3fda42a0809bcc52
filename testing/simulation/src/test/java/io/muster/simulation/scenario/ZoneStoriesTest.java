package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three zones, whose nodes are all replaced by others in the same zones. */
class ZoneStoriesTest extends Story {
    /** By machine. */
    private static final List<Integer> ZONES = List.of(0, 1, 2, 1, 2, 0);

    @Override
    Setup setup() {
        return super.setup().zones(ZoneStoriesTest::zoneOfMachine);
    }

    @Test
    void everyGroupHasAVoterInEachZoneAtEveryStep() {
        replaceEveryNode();

        within(2 * MINUTE, () -> {
            assertThat(replicas().filter(replica -> !replica.voters().isEmpty()))
                    .allMatch(replica -> replica.voters().stream()
                                    .map(this::zoneOf)
                                    .distinct()
                                    .count()
                            == 3);
            return a.replicas().isEmpty()
                    && b.replicas().isEmpty()
                    && c.replicas().isEmpty();
        });
    }

    /** Half of the four are then lost at once. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aZoneMayBeLostWhileAGroupHasBothItsOldAndItsNewVoterThere(int zone) {
        add(3);
        replaceEveryNode();
        within(2 * MINUTE, () -> hasTwoVotersIn("zone-" + zone));

        cluster.members().stream()
                .filter(machine -> zoneOf(machine.id()).equals("zone-" + zone))
                .forEach(Machine::cutPower);

        world.runFor(5 * SECOND);
        assertThat(cluster.health().stuckGroups()).isEmpty();
        assertReturns(send(ADD), 4);
    }

    private boolean hasTwoVotersIn(String zone) {
        int group = groupOfObjects();
        return replicas()
                        .filter(replica -> replica.group() == group)
                        .max(Comparator.comparingLong(ReplicaReport::membershipVersion))
                        .map(ReplicaReport::voters)
                        .orElse(List.of())
                        .stream()
                        .filter(node -> zoneOf(node).equals(zone))
                        .count()
                == 2;
    }

    private Stream<ReplicaReport> replicas() {
        return cluster.members().stream().flatMap(machine -> machine.replicas().stream());
    }

    private static String zoneOfMachine(int index) {
        return "zone-" + ZONES.get(index);
    }

    private String zoneOf(int node) {
        return zoneOfMachine(cluster.machines().indexOf(cluster.machineOf(node)));
    }
}
