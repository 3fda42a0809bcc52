package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks whose syncs end just before they would count as stalled. */
class SlowDiskWaitsTest extends WaitsStory {
    /** Four steps lie between one sync and the next: a write, the sync and two looks at the free space. */
    private static final long SLOW_STEP = 110 * MILLISECOND;

    /** No new log file is begun, which would stall a slow disk. */
    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @Test
    void aNodeGetsItsGroupBackOnlyOnceItsDiskIsPrompt() {
        slowDown(a);
        a.drive().stall(SECOND);
        world.runFor(40 * SECOND);
        assertNobodyWaits(50);
        assertThat(primary()).isNotEqualTo(a);

        a.drive().slowBy(0);
        within(13 * SECOND, () -> replicaOn(a).primary() == a.id());
        assertNobodyWaits(50);
    }

    @Test
    void oneStallCostsANodeItsGroupOnlyBriefly() {
        a.drive().stall(600 * MILLISECOND);
        within(SECOND, () -> replicaOn(a).primary() > a.id());
        within(3 * SECOND, () -> replicaOn(a).primary() == a.id());
        assertNobodyWaits(50);
    }

    @Test
    void aStalledPrimaryHandsOverEvenIfBothFollowersAreSlow() {
        slowDown(b, c);
        a.drive().stall(MINUTE);
        within(5 * SECOND, () -> replicaOn(a).primary() > a.id());
        assertThat(call(ADD).isOk()).isTrue();
    }

    @Test
    void anElectionWaitsForTheVoteOfASlowDisk() {
        long term = replicaOn(b).term();
        slowDown(c);
        a.crash();
        within(SECOND, () -> replicaOn(b).primary() > a.id());
        assertThat(replicaOn(b).term()).isEqualTo(term + 1);
    }

    @Test
    void whenEveryDiskIsSlowPrimariesAreStillElectedAndHandedBack() {
        slowDown(a, b, c);
        a.crash();
        within(3 * SECOND, () -> replicaOn(b).primary() > a.id());
        assertThat(call(ADD).isOk()).isTrue();

        a.start();
        untilHealthy();
        assertThat(primary()).isEqualTo(a);
    }

    @Test
    void disksThatAllStallAgainAndAgainKeepTheirPrimary() {
        long term = replicaOn(a).term();
        List.of(a, b, c).forEach(machine -> machine.drive().slowBy(2 * SLOW_STEP));
        world.runFor(30 * SECOND);
        assertThat(replicaOn(a).term()).isEqualTo(term);
    }

    private void slowDown(Machine... machines) {
        List.of(machines).forEach(machine -> machine.drive().slowBy(SLOW_STEP));
        world.runFor(SECOND);
    }
}
