package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Host;
import io.muster.replication.RaftMessage.Append;
import io.muster.replication.RaftMessage.Vote;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B stands for election and hears nothing for a second. A late vote counts, but only in the term it was given in. */
class LateVoteTest {
    private final FakeGroup group = new FakeGroup(5);
    private final Host b = group.host(1);
    private long term;

    @BeforeEach
    void standUnheard() {
        group.isolate(b.id);
        b.replica.standNow();
        term = b.replica.term();
        group.run(1000);
    }

    @Test
    void lateVotesElect() {
        voteFrom(2, term);
        voteFrom(3, term);
        assertThat(b.replica.leader()).isNotNull();
    }

    @Test
    void aPreVoteIsNoVote() {
        voteFrom(2, term);
        b.replica.receive(3, new Vote(term, true, term, true));
        assertThat(b.replica.leader()).isNull();
    }

    @Test
    void votesOfTwoTermsDoNotAddUp() {
        voteFrom(2, term);
        b.replica.standNow();
        group.run(10);
        voteFrom(3, term);
        voteFrom(4, term + 1);
        assertThat(b.replica.leader()).isNull();
    }

    @Test
    void votesAreForgottenWhenAnotherBeginsATerm() {
        voteFrom(2, term);
        voteFrom(3, term + 1);
        voteFrom(4, term + 1);
        assertThat(b.replica.leader()).isNull();
    }

    @Test
    void votesAreForgottenWhenTheTermHasALeader() {
        voteFrom(2, term);
        b.replica.receive(0, new Append(term, b.replica.log().last(), List.of(), 0, 0, 0, 0, 1, false));
        voteFrom(3, term);
        assertThat(b.replica.leaderId()).isZero();
    }

    private void voteFrom(int node, long inTerm) {
        b.replica.receive(node, new Vote(inTerm, false, inTerm, true));
    }
}
