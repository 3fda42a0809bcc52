package io.muster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.replication.FakeGroup.Host;
import io.muster.replication.RaftMessage.Fetch;
import io.muster.replication.RaftMessage.RecoveryRequest;
import io.muster.replication.RaftMessage.RecoveryResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EmptyWitnessTest {
    /** Seed 309003125. */
    @Test
    void anEmptyReplicaCopiesFromAWitnessThatFirstAnsweredBeforeItHadAppliedTheSplit() {
        FakeGroup group = new FakeGroup(3);
        Log full = group.host(0).replica.log();
        Host b = group.host(1);
        List<RaftMessage> sent = new ArrayList<>();
        group.isolate(b.id);
        b.onSend = sent::add;
        b.excused = Set.of(2);
        b.replica = new Replica(
                b.id, b, Timing.DEFAULT, HardState.unfilled(), new Log(LogPosition.NOTHING, Membership.UNKNOWN), true);
        b.replica.receive(0, new RecoveryRequest(0, 1, 1, true));
        group.run(200);
        long life = ((RecoveryRequest) sent.getLast()).life();

        b.replica.receive(
                0,
                new RecoveryResponse(
                        0, life, LogPosition.NOTHING, Trust.TRUSTED, Membership.UNKNOWN, Membership.UNKNOWN));
        b.replica.receive(
                0,
                new RecoveryResponse(
                        full.last().term(), life, full.last(), Trust.TRUSTED, full.membership(), full.membership()));
        group.run(200);

        assertThat(sent).hasAtLeastOneElementOfType(Fetch.class);
    }
}
