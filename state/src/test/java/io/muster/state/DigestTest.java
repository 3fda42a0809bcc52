package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Room;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A digest covers all that can decide a later call, and nothing else. */
class DigestTest {
    private final Replica one = new Replica();
    private final Replica other = new Replica();

    @Test
    void itCoversWhatCallsHaveBeenCharged() {
        ((StateMachine) other.state).namespaces().clocks.charged++;
        assertThat(other.digest()).isNotEqualTo(one.digest());
    }

    @Test
    void itCoversAnExceptionThatLeftNoOtherTrace() {
        one.send(Caller.generated(1, 1).call("odd", "o", "ignore"));
        other.send(Caller.generated(1, 1).call("odd", "o", "throw"));
        List.of(one, other).forEach(Replica::idle);
        assertThat(other.restored().state.view().faults()).isOne();
        assertThat(other.digest()).isNotEqualTo(one.digest());
    }

    @Test
    void itIsTheSameWhicheverReleaseRecordedTheWaitForAnOpenedRound() {
        CallView await = Caller.named("ada", 2).call("barrier", "b", "await-round", 0);
        one.state.allow(Room.UNLIMITED.under(LogRules.VERSION_2));
        other.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        for (Replica replica : List.of(one, other)) {
            replica.call(Caller.named("ada", 1).call("barrier", "b", "arrive", 1));
            assertThat(replica.call(await)).isEqualTo(0L);
            assertThat(replica.restored().call(await)).isEqualTo(0L);
        }
        assertThat(other.digest()).isEqualTo(one.digest());
    }
}
