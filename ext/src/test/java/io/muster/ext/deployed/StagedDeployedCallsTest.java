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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagedDeployedCallsTest extends StagingStory {
    @BeforeEach
    void deployPot() {
        replica = new Replica(new GroupStates(
                BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(_ -> StagedDeployedCallsTest::runPot)));
        Map<String, ?> methods = Map.of(
                "pot",
                Map.of("add", "changes", "fill", "changes", "crack", "changes", "take", "waits", "get", "reads"));
        replica.call(Caller.logged().call("$range", "0", "deploy", 1, new byte[] {1}, methods));
    }

    private static Program.Run runPot(String type, byte[] state, String method, ByteReader arguments) {
        if (method.equals("crack")) {
            return new Program.Run(Status.FAILED.result("cracked"), state, true, 0);
        } else if (method.equals("fill")) {
            return new Program.Run(Values.result(0), new byte[state.length + 100_000], true, 0);
        }
        byte[] result = method.equals("take") ? null : Values.result(state.length);
        return new Program.Run(result, method.equals("add") ? new byte[state.length + 1] : state, true, 0);
    }

    private void runDeployedCode() {
        runDeployedCode(Room.UNLIMITED);
    }

    private void runDeployedCode(Room room) {
        for (byte[] outcomes; (outcomes = replica.state.proposeOutcomes(1, room, () -> {})) != null; ) {
            replica.state.applyOutcomes(new ByteReader(outcomes), replica.inbox);
        }
    }

    @Test
    void aDeployedTypesWritesAreAwaitedAndMadeOnce() {
        Object ticket = stage(true, write("pot", "add"), write("pot", "add"));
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

    private Object applyAll(Object ticket) {
        Object result = apply(ticket);
        for (int i = 0; i < 10 && (result == Status.LATER || Boolean.FALSE.equals(result)); i++) {
            runDeployedCode();
            result = apply(ticket);
        }
        return result;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteWaitsForTheCallBeforeIt(boolean ofDifferentTasks) {
        assertThat(applyAll(stage(ofDifferentTasks, write("pot", "fill"), write("pot", "delete"), write("pot", "add"))))
                .isNull();
        assertThat(replica.call(write("pot", "get"))).isEqualTo(1L);
    }

    @Test
    void noWriteIsMadeBehindARefusedOneOfItsTask() {
        assertThat(applyAll(stage(write("pot", "add"), write("pot", "crack"), write("pot", "add"))))
                .asString()
                .contains("cracked");
        assertThat(replica.call(write("pot", "get"))).isEqualTo(1L);
    }

    @Test
    void aWriteDrawsOnTheReserveAndBeyondThatWaitsForRoom() {
        Object ticket = stage(write("pot", "fill"), write("pot", "fill"));
        apply(ticket);
        runDeployedCode(new Room(1 << 30, 0, 1 << 20, false));
        assertThat(replica.call(write("pot", "get"))).isEqualTo(100_000L);
        apply(ticket);
        runDeployedCode(new Room(1 << 30, 0, 0, false));
        assertThat(replica.restored().digest()).isEqualTo(replica.digest());
        assertThat(apply(ticket)).isEqualTo(Status.LATER);
        assertThat(applyAll(ticket)).isNull();
        assertThat(replica.call(write("pot", "get"))).isEqualTo(200_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatHasYetToBeTriedComesAfterADelete(boolean isOutcomeOnItsWay) {
        applyAll(stage(write("pot", "fill")));
        Object ticket = stage(write("pot", "add"));
        apply(ticket);
        byte[] outcomes = isOutcomeOnItsWay ? replica.state.proposeOutcomes(1, Room.UNLIMITED, () -> {}) : new byte[0];
        assertThat(replica.call(Caller.named("ada", 1).call("pot", NAME, "delete")))
                .isEqualTo(true);
        assertThat(replica.restored().digest()).isEqualTo(replica.digest());
        replica.state.applyOutcomes(new ByteReader(outcomes), replica.inbox);

        assertThat(applyAll(ticket)).isNull();
        assertThat(replica.call(write("pot", "get"))).isEqualTo(1L);
    }
}
