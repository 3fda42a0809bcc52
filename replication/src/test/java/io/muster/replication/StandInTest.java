package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced parent's old copy of a range meets the true child, which has never been forced (D5). */
class StandInTest {
    private final FakeGroup child = new FakeGroup(3);

    StandInTest() {
        child.leaders().getFirst().propose(7);
        child.run(300);
    }

    @Test
    void aStandInGivesWayToALeaderOfItsOwnEra() {
        Host host = child.host(2);
        standIn(host, List.of(0, 1, 2));
        child.run(3000);

        assertThat(host.superseded).isTrue();
        assertThat(host.committed()).containsExactly(7);
    }

    @Test
    void aStandInsMembersDoNotRemoveAReplicaOfTheTrueChild() {
        Host survivor = child.host(2);
        child.host(0).stop();
        child.host(1).stop();
        standIn(child.add(), List.of(0, 1, 3));
        survivor.start();
        survivor.forceRecovery();
        child.run(3000);

        assertThat(survivor.removedBy).isNull();
        assertThat(survivor.replica.isRecovering()).isFalse();
    }

    private static void standIn(Host host, List<Integer> parentsVoters) {
        Position start = Position.standIn(0, 0, new Entry(0, new byte[0]));
        HardState born = HardState.unfilled().bornAt(start);
        Log log = new Log(start, Membership.founding(parentsVoters, 0));
        host.putBack(new FakeGroup.Disk(born, List.of()));
        host.replica = new Replica(host.id, host, Timing.DEFAULT, born, log, true);
    }
}
