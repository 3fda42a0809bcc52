package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.state.apply.CallHook;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An exception in a method of {@code $range} must not escape, since it would halt the node. */
class RangeMistakesTest implements CallHook {
    private final Replica group = new Replica(new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, _ -> this));

    @Test
    void aReadThatThrowsLeavesNoTrace() {
        long digest = group.digest();

        assertThat(group.message(Caller.reader().call("$range", "0", "types")))
                .contains("threw", "IllegalStateException");
        assertThat(group.digest()).isEqualTo(digest);
    }

    @Test
    void aLoggedOneCountsAsAFaultForTheReplicasToCompare() {
        assertThat(group.message(Caller.logged().call("$range", "0", "deploy")))
                .contains("threw", "IllegalStateException");
        assertThat(group.state.view().faults()).isOne();
    }

    @Override
    public boolean operate(CallView call, ByteReader arguments, Map<String, Object> result) {
        throw new IllegalStateException("a planted mistake");
    }
}
