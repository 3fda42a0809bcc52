package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.state.apply.StateMachine;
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
}
