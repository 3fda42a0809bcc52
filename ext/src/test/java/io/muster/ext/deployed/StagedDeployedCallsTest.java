package io.muster.ext.deployed;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.apply.StagingStory;
import io.muster.state.core.Room;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagedDeployedCallsTest extends StagingStory {
    @BeforeEach
    void deployPot() {
        replica = new Replica(new GroupStates(
                BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(_ -> StagedDeployedCallsTest::runPot)));
        Map<String, ?> methods = Map.of("pot", Map.of("add", "changes", "take", "waits", "get", "reads"));
        replica.call(Caller.logged().call("$range", "0", "deploy", 1, new byte[] {1}, methods));
    }

    private static Program.Run runPot(String type, byte[] state, String method, ByteReader arguments) {
        byte[] result = method.equals("take") ? null : Values.result(state.length);
        return new Program.Run(result, method.equals("add") ? new byte[state.length + 1] : state, true, 0);
    }

    private void runDeployedCode() {
        for (byte[] outcomes; (outcomes = replica.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})) != null; ) {
            replica.state.applyOutcomes(new ByteReader(outcomes), replica.inbox);
        }
    }

    @Test
    void aDeployedTypesWritesAreAwaitedAndMadeOnce() {
        Object ticket = stage(write("pot", "add"), write("pot", "add"));
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        assertThat(replica.restored().digest()).isEqualTo(replica.digest());
        runDeployedCode();
        assertThat(apply(ticket)).isNull();
        assertThat(replica.call(write("pot", "get"))).isEqualTo(2L);
    }

    @Test
    void aWriteThatWaitsIsRefused() {
        Object ticket = stage(write("pot", "take"));
        apply(ticket);
        runDeployedCode();
        assertThat(apply(ticket)).asString().contains("cannot wait");
        assertThat(replica.state.view().waiterCount()).isZero();
    }
}
