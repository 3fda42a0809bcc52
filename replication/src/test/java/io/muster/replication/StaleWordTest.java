package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Disk;
import io.muster.replication.FakeGroup.Host;
import io.muster.replication.RaftMessage.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B gives its word to A alone, goes back to an earlier disk, and recovers without A. That word must then count for nothing. */
class StaleWordTest {
    private final FakeGroup group = new FakeGroup(5);
    private final Host leader = group.leaders().getFirst();
    private final List<Host> rest =
            group.hosts.stream().filter(host -> host != leader).toList();
    private final Host b = rest.get(0);
    private final Host d = rest.get(1);
    private final Disk old = b.copyDisk();

    @Test
    void anEarlierLifesAcknowledgementCommitsNothingThatIsThenLost() {
        Host a = leader;
        linkOnly(a, b);
        a.propose(7);
        group.run(10);
        recoverWithout(a);

        linkOnly(a, d);
        group.run(300);
        List<Integer> confirmed = a.committed();

        a.stop();
        d.stop();
        group.run(5000);
        assertThat(group.leaders())
                .singleElement()
                .matches(next -> next.committed().containsAll(confirmed));
    }

    @Test
    void anEarlierLifesVoteElectsNoSecondLeaderOfItsTerm() {
        Host a = rest.get(2);
        linkOnly(a, b);
        a.replica.standNow();
        VoteRequest late =
                new VoteRequest(a.replica.term(), false, a.replica.log().last());
        group.run(20);
        assertThat(b.replica.hardState().votedFor()).isEqualTo(a.id);
        recoverWithout(a);

        group.isolate(d.id);
        linkOnly(a, d);
        d.replica.receive(a.id, late);
        b.replica.standNow();
        group.run(30);

        assertThat(b.replica.term()).isEqualTo(late.term());
        assertThat(group.leaders()).containsExactly(b);
    }

    @Test
    void acknowledgementsCarryWatermarksOnlyUntilTheLeaderHasThem() {
        int[] briefings = {0};
        d.onSend = message -> briefings[0] += message instanceof RaftMessage.Briefing ? 1 : 0;
        b.start();

        group.run(2000);

        assertThat(briefings[0]).isOne();
    }

    private void recoverWithout(Host a) {
        group.isolate(a.id);
        b.putBack(old);
        b.start();
        group.run(20);
        assertThat(b.replica.isRecovering()).isFalse();
    }

    private void linkOnly(Host one, Host other) {
        group.isolate(one.id);
        group.cuts.removeAll(List.of(List.of(one.id, other.id), List.of(other.id, one.id)));
    }
}
