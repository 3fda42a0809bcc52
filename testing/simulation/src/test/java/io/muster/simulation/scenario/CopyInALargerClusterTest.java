package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partner meets only a copy of C. After a reboot, it is trusted in its other groups before it meets C itself. */
class CopyInALargerClusterTest extends Story {
    @Override
    Setup setup() {
        return new Setup(5).groups(10, 3).foundersMeet();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void thePartnerCatchesUpUnaided(int restartsOfCopy) {
        add(1);
        Machine partner = cluster.members().stream()
                .filter(this::sharesOnlySomeGroupsWithC)
                .findFirst()
                .orElseThrow();
        c.crash();
        Machine copy = cluster.copyToNewMachine(c);
        Cut sides =
                network.drop(around(copy).and(between(partner, copy).negate()).or(between(partner, c)));
        Stream.of(c, copy).forEach(Machine::start);
        world.runFor(3 * SECOND);
        for (int i = 0; i < restartsOfCopy; i++) {
            restart(copy);
            world.runFor(3 * SECOND);
        }
        copy.abandon();
        partner.cutPower();
        partner.start();
        within(MINUTE, () -> partner.replicas().stream().anyMatch(replica -> !replica.recovering()));
        sides.heal();

        untilHealthy();
        assertReturns(send(GET), 1);
    }

    private boolean sharesOnlySomeGroupsWithC(Machine machine) {
        long shared = machine.replicas().stream()
                .filter(replica -> replica.voters().contains(c.id()))
                .count();
        return shared > 0 && shared < machine.replicas().size();
    }
}
