package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While A sleeps, B and C each meet a later run of a copy of its folder. That copy goes, and both are rebooted. */
class RefusedByBothPartnersTest extends Story {
    @BeforeEach
    void wakeAfterBothHaveMetACopy() {
        add(1);
        Runnable wake = a.pause();
        List.of(b, c).forEach(Machine::cutPower);
        Machine copy = cluster.copyToNewMachine(a);
        copy.start();
        for (Machine partner : List.of(b, c)) {
            partner.start();
            world.runFor(3 * SECOND);
            partner.cutPower();
        }
        copy.abandon();
        List.of(b, c).forEach(Machine::start);
        wake.run();
        world.runFor(10 * SECOND);
    }

    @Test
    void theStatusNamesTheDisksToTrust() {
        assertThat(cluster.health().stuckGroups())
                .isNotEmpty()
                .allSatisfy(stuck -> assertThat(stuck.disksToTrust()).containsExactlyInAnyOrder(b.id(), c.id()));
        assertThat(List.of(b, c)).allMatch(cluster.operator()::trustDisk);
        untilHealthy();
        assertReturns(send(GET), 1);
    }

    @Test
    void theGroupServesOnceTheSleeperIsRestartedAndItsPartnersAreVouchedFor() {
        restart(a);
        world.runFor(5 * SECOND);
        assertThat(List.of(b, c)).allMatch(cluster.operator()::trustDisk);
        untilHealthy();
        assertReturns(send(GET), 1);
    }
}
