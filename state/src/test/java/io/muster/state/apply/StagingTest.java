package io.muster.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.api.LooseEnd;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagingTest {
    private static final long BATCH = 77;
    private static final String NAME = Replica.nameIn(true, "}odd{");
    private static final String SLOT = Integer.toString(Slots.ofName(NAME));

    private Replica replica = new Replica(
            new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, _ -> StagingTest::runPot).empty(0, Slots.COUNT));

    private static Program.Run runPot(String type, byte[] state, String method, ByteReader arguments) {
        byte[] result = method.equals("take") ? null : Values.result(state.length);
        return new Program.Run(result, method.equals("add") ? new byte[state.length + 1] : state, true, 0);
    }

    private static CallView write(String type, String method, Object... arguments) {
        return Caller.reader().call(type, NAME, method, arguments);
    }

    private Object stage(CallView... writes) {
        CallView head = Caller.logged().call("$range", SLOT, Staging.STAGE, BATCH, 0, new byte[] {'t'}, 1);
        ByteWriter out = new ByteWriter().raw(head.bytes());
        for (CallView write : writes) {
            int begun = Staging.beginWrite(out, false, 0);
            out.raw(write.bytes(), write.operationOffset(), write.end() - write.operationOffset());
            out.endSection(begun);
        }
        return replica.call(new CallView().wrap(out.array(), 0, out.size()));
    }

    private Object apply(Object ticket) {
        return replica.call(Caller.logged().call("$range", SLOT, Staging.APPLY, BATCH, 0, ticket));
    }

    private void deployPot() {
        Map<String, ?> methods = Map.of("pot", Map.of("add", "changes", "take", "waits", "get", "reads"));
        replica.call(Caller.logged().call("$range", "0", "deploy", 1, new byte[] {1}, methods));
    }

    private void runDeployedCode() {
        for (byte[] rounds; (rounds = replica.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})) != null; ) {
            replica.state.applyOutcomes(new ByteReader(rounds), replica.inbox);
        }
    }

    @Test
    void stagedWritesAreUnseenAndFollowTheirObjectThroughASplitAndAnSnapshot() {
        Object ticket = stage(write("counter", "set", 5), write("counter", "add", 1));
        assertThat(stage(write("counter", "set", 5), write("counter", "add", 1)))
                .isEqualTo(ticket);
        assertThat(replica.counter(NAME)).isEqualTo(0L);
        replica = new Replica(replica.state.splitOff(Slots.COUNT / 2)).restored();
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(6L);
        assertThat(replica.state.objectCount()).isEqualTo(1);
    }

    @Test
    void aDeletedSetIsNeverBegunAgainAndCommitsNoBatch() {
        Object[] grant = {2, 7, true, 3, "ada", 1000, 1, false, null};
        assertThat(callSet(replica, 1, "grant", grant)).isNotInstanceOf(Status.class);
        assertThat(callSet(replica, 2, "delete")).isEqualTo(true);

        for (Replica each : List.of(replica.restored(), replica)) {
            assertThat(callSet(each, 3, "delete")).isEqualTo(false);
            assertThat(callSet(each, 4, "grant", grant)).isEqualTo(Status.DELETED);
            assertThat(callSet(each, 5, "decide", 2, BATCH, new long[] {0}, new long[] {0, 1, 1}, 0))
                    .isEqualTo(Status.DELETED);
        }
    }

    private static Object callSet(Replica group, long sequence, String method, Object... arguments) {
        return group.call(Caller.named("node", sequence).call("tasks", "level", method, arguments));
    }

    @Test
    void lateCopiesOfBothStepsMakeNothingTwiceAndAreReported() {
        Object ticket = stage(write("counter", "add", 1));
        apply(ticket);
        stage(write("counter", "add", 1));
        assertThat(apply(ticket)).isNull();
        assertThat(replica.counter(NAME)).isEqualTo(1L);
        assertThat(replica.state.looseEnds()).isEmpty();
        replica.pass(StagedWrites.PATIENCE_MILLIS);
        assertThat(replica.restored().state.looseEnds()).map(LooseEnd::batch).containsExactly(BATCH);
    }

    @Test
    void roomIsTakenWhenStagingSoAFullNodeStillApplies() {
        Room none = new Room(0, 0, 0, false);
        replica.state.allow(none);
        assertThat(stage(write("value", "set", new byte[100_000]))).isEqualTo(Status.FULL);
        replica.state.allow(Room.UNLIMITED);
        Object ticket = stage(write("value", "set", new byte[100_000]));
        assertThat(replica.state.bytes()).isGreaterThan(100_000);
        replica.state.allow(none);
        replica.full = true;
        assertThat(apply(ticket)).isNull();
        assertThat((byte[]) replica.call(write("value", "get"))).hasSize(100_000);
    }

    @Test
    void aRefusalIsToldToEveryDriverAndStopsTheWritesBehindIt() {
        Object ticket = stage(write("counter", "add", 1), write("counter", "add", "x"), write("counter", "add", 1));
        assertThat(apply(ticket)).asString().contains("counter", "N must be an integer");
        replica = replica.restored();
        assertThat(apply(ticket)).asString().contains("N must be an integer");
        assertThat(replica.counter(NAME)).isEqualTo(1L);
    }

    @Test
    void aDeployedTypesWritesAreAwaitedAndMadeOnce() {
        deployPot();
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
        deployPot();
        Object ticket = stage(write("pot", "take"));
        apply(ticket);
        runDeployedCode();
        assertThat(apply(ticket)).asString().contains("cannot wait");
        assertThat(replica.state.waiterCount()).isZero();
    }
}
