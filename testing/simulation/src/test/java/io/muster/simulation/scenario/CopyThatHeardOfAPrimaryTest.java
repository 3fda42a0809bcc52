package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every node leads groups. C reaches only A, and its copy only B, which is rebooted once the copy has gone. */
class CopyThatHeardOfAPrimaryTest extends Story {
    @Override
    Setup setup() {
        return new Setup(3).groups(6, 3).foundersMeet();
    }

    private void rebootOnceTheCopyHasGone(Machine... rebooted) {
        add(1);
        c.crash();
        Machine copy = cluster.copyToNewMachine(c);
        Cut sides = network.drop(between(a, copy).or(between(b, c)).or(between(c, copy)));
        Stream.of(c, copy).forEach(Machine::start);
        world.runFor(3 * SECOND);
        copy.abandon();
        Stream.of(rebooted).forEach(Machine::cutPower);
        Stream.of(rebooted).forEach(Machine::start);
        sides.heal();
        world.runFor(5 * SECOND);
    }

    @Test
    void theRebootedPeerCatchesUpUnaided() {
        rebootOnceTheCopyHasGone(b);
        untilHealthy();
        assertReturns(send(GET), 1);
    }

    /** Once C has lost its mark too, it is like any old copy beside a rebooted node. */
    @Test
    void theStatusNamesTheDiskToTrustAndNothingIsLost() {
        rebootOnceTheCopyHasGone(b, c);
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allSatisfy(stuck -> assertThat(stuck.disksToTrust()).containsExactly(b.id()));
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        untilHealthy();
        assertReturns(send(GET), 1);
    }
}
