package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Generation 5 of a backup is loaded as generation 9 into a group that goes on serving its own 5 and 6. */
class NamespaceRestoreTest {
    private static final String NAME = Replica.nameIn(true, "n");
    private static final String LOCK = Replica.nameIn(true, "s");

    private final Replica source = new Replica();
    private final Replica target = new Replica();
    private byte[] pieces;

    private static Object range(Replica replica, String method, Object... arguments) {
        return replica.call(Caller.logged().call("$range", Integer.toString(replica.state.start()), method, arguments));
    }

    private static Object countIn(Replica replica, long generation) {
        return replica.call(Caller.reader().in(generation).call("counter", NAME, "get"));
    }

    @BeforeEach
    void backUp() {
        source.call(Caller.named("ada", 1).in(5).call("counter", NAME, "add", 40));
        source.call(Caller.named("ada", 1).in(7).call("counter", NAME, "add", 70));
        range(source, "drop", 6);
        pieces = Pieces.ofNamespace(5, source.state);
        target.call(Caller.named("ada", 1).in(5).add(NAME));
        target.call(Caller.named("ada", 1).in(6).add(NAME));
    }

    @Test
    void itIsClosedUntilItIsWholeAndNoOtherNamespaceChanges() {
        range(target, "restore-namespace", 1, 9, 0);
        assertThat(range(target, "restore-load", 1, 1, pieces, true)).isInstanceOf(Map.class);
        Replica child = new Replica(target.state.splitOff(Slots.COUNT / 2)).restored();
        assertThat(countIn(child, 9)).isEqualTo(Status.LATER);
        assertThat(child.call(Caller.named("ada", 2).in(5).add(NAME))).isEqualTo(2L);
        assertThat(child.state.view().isRestoring()).isFalse();

        range(child, "restore-finish", 1);
        assertThat(child.call(Caller.named("ada", 1).in(9).call("counter", NAME, "add", 40)))
                .isEqualTo(40L);
        assertThat(countIn(child, 9)).isEqualTo(40L);
        assertThat(countIn(child, 6)).isEqualTo(1L);
        assertThat(countIn(child, 7)).isEqualTo(0L);
    }

    @Test
    void aLeaseLosesNoTimeWhileTheRestIsLoadedThroughARestartAndASplit() {
        source.pass(1_000_000);
        source.call(Caller.generated(1, 1).in(5).call("semaphore", LOCK, "init", 1));
        source.call(Caller.generated(1, 2).in(5).call("semaphore", LOCK, "acquire", LeaseHolder.key(1), 1));
        source.call(Caller.generated(1, 3).in(5).call("semaphore", LOCK, "renew", LeaseHolder.key(1), 500));
        range(target, "restore-namespace", 1, 9, 0);
        target.pass(7000);
        range(target, "restore-load", 1, 1, Pieces.ofNamespace(5, source.state), true);
        target.pass(60_000);
        Replica child = new Replica(target.state.splitOff(Slots.COUNT / 2)).restored();
        child.pass(1000);
        range(child, "restore-finish", 1);
        range(child, "restore-finish", 1);

        CallView available = Caller.reader().in(9).call("semaphore", LOCK, "available");
        child.pass(499);
        assertThat(child.call(available)).isEqualTo(0L);
        child.pass(1);
        assertThat(child.call(available)).isEqualTo(1L);
    }

    @Test
    void lateCopiesOfItsCallsNeitherOverwriteNorSealNorUndoADrop() {
        range(target, "restore-namespace", 1, 9, 0);
        range(target, "restore-load", 1, 1, pieces, true);
        range(target, "restore-finish", 1);
        target.call(Caller.named("ada", 2).in(9).add(NAME));

        range(target, "restore-namespace", 1, 9, 0);
        assertThat(range(target, "restore-load", 1, 2, pieces, true)).isEqualTo(Status.FAILED);
        assertThat(countIn(target, 9)).isEqualTo(41L);
        range(target, "seal", 9);
        range(target, "restore-finish", 1);
        assertThat(countIn(target, 9)).isEqualTo(Status.LATER);
    }

    @Test
    void anAttemptThatWasTakenOverOrDroppedLeavesNothingOpen() {
        range(target, "restore-namespace", 1, 8, 0);
        range(target, "restore-namespace", 2, 9, 0);
        assertThat(range(target, "restore-finish", 1)).isEqualTo(Status.FAILED);
        assertThat(countIn(target, 8)).isEqualTo(Status.LATER);
        range(target, "drop", 9);
        range(target, "restore-load", 2, 1, pieces, true);
        range(target, "restore-finish", 2);
        assertThat(countIn(target.restored(), 9)).isEqualTo(Status.NO_NAMESPACE);
    }

    @Test
    void aDropAlsoFreesThePartOfABatchThatAnInterruptionLeft() {
        long before = target.state.view().bytes();
        range(target, "restore-namespace", 1, 9, 0);
        range(target, "restore-load", 1, 1, new byte[1 << 20], false);
        range(target, "drop", 8);
        assertThat(target.state.view().bytes()).isGreaterThan(1 << 20);

        range(target, "drop", 9);
        assertThat(range(target, "restore-load", 1, 2, new byte[1 << 20], false))
                .isEqualTo(Status.FAILED);
        assertThat(target.state.view().bytes()).isEqualTo(before);
    }

    @Test
    void itNeedsAnUnusedGenerationAndVersion7() {
        assertThat(range(target, "restore-namespace", 1, 5, 0)).isEqualTo(Status.FAILED);
        assertThat(range(target, "restore-namespace", 1, 0, 0)).isEqualTo(Status.FAILED);
        source.state.allow(Room.UNLIMITED.under(LogRules.VERSION_6));
        assertThat(range(source, "restore-namespace", 1, 9, 0)).isEqualTo(Status.NO_SUCH_METHOD);
    }
}
