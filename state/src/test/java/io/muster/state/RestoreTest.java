package io.muster.state;

import static io.muster.state.LeaseHolder.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.CallView;
import io.muster.protocol.Position;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Status;
import io.muster.state.api.GroupState;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.SnapshotSummary;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pauses, and snapshots taken apart and loaded into groups of other shapes. */
class RestoreTest {
    private final Replica source = new Replica();
    private final Replica target = new Replica();

    private static Object range(Replica replica, String method, Object... arguments) {
        return replica.call(Caller.logged().call("$range", Integer.toString(replica.state.start()), method, arguments));
    }

    private void restore(GroupState... states) {
        range(target, "restore-begin", 1, "b");
        assertThat(range(target, "restore-load", 1, 1, Pieces.inOneBatch(states), true))
                .isInstanceOf(Map.class);
        range(target, "restore-finish", 1);
        assertThat(target.restored().digest()).isEqualTo(target.digest());
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_4", "CURRENT"})
    void vectorsThatAreSmallInABackupAreWeighedBeforeTheyAreUnpacked(LogRules rules) {
        source.state.allow(Room.UNLIMITED.under(rules));
        long sequence = 0;
        source.call(Caller.generated(1, ++sequence).call("map", "m", "set", "folded", new double[2 << 20]));
        for (double term : List.of(0.1, 0.2, 1e-40, 1e300)) {
            int[] places = IntStream.range(0, 9000).map(i -> 200 * i).toArray();
            double[] values =
                    DoubleStream.generate(() -> term).limit(places.length).toArray();
            SparseDoubles sparse = new SparseDoubles(2 << 20, places, values);
            source.call(Caller.generated(1, ++sequence).call("map", "m", "merge", "sum", sparse));
            source.call(Caller.generated(1, ++sequence).call("map", "m", "merge", "folded", sparse));
            source.call(Caller.generated(1, ++sequence)
                    .call("allreduce", "a", "contribute", 99, sequence, 0, "sum", sparse));
        }
        source.call(Caller.generated(1, ++sequence).call("map", "m", "set", "packed", new long[2 << 20]));
        source.call(Caller.generated(1, ++sequence).call("map", "m", "set", "short", new long[50_000]));

        assertThat(Pieces.unpackedBytesOf(source.state))
                .isCloseTo(source.state.view().bytes(), withinPercentage(5));
    }

    @Test
    void aBatchWaitsForRoomToUnpackAndIsRefusedIfThereIsNone() {
        long mebibyte = 1 << 20;
        source.call(Caller.generated(1, 1).call("map", "m", "set", "packed", new long[1 << 20]));
        Object[] load = {1, 1, Pieces.inOneBatch(source.state), true, Pieces.unpackedBytesOf(source.state)};
        range(target, "restore-begin", 1, "b");

        target.state.allow(new Room(100 * mebibyte, mebibyte, mebibyte, false));
        assertThat(range(target, "restore-load", load)).isEqualTo(Status.FULL);
        target.state.allow(new Room(mebibyte, 100 * mebibyte, 100 * mebibyte, false));
        assertThat(range(target, "restore-load", load)).isEqualTo(Status.LATER);
        assertThat(target.state.view().objectCount()).isZero();

        target.state.allow(new Room(target.state.view().charges().putOff(), 100 * mebibyte, 100 * mebibyte, false));
        assertThat(range(target, "restore-load", load)).isInstanceOf(Map.class);
        assertThat(range(target, "restore-load", load)).as("a second copy").isInstanceOf(Map.class);
        assertThat(target.state.view().objectCount()).isOne();
    }

    @Test
    void aRestoreDoesNotBeginWithAnItemThatNoCallCouldBring() {
        target.state.allow(new Room(0, 80 << 20, 80 << 20, false));

        assertThat(range(target, "restore-begin", 1, "b", 50_000_000)).isEqualTo(Status.FULL);
        assertThat(range(target, "restore-begin", 1, "b", 16 << 20)).isInstanceOf(Map.class);
    }

    @Test
    void aDeletedSemaphoresLeasesAreNotRepeatedAfterARestartOrARestore() {
        source.call(Caller.named("bob", 1).call("semaphore", "s", "init", 1));
        assertThat(source.call(Caller.generated(1, 1).call("semaphore", "s", "acquire", key(1), 1)))
                .isEqualTo(1L);
        source.call(Caller.named("bob", 2).call("semaphore", "s", "delete"));
        restore(source.state);
        for (Replica replica : List.of(source.restored(), target)) {
            replica.call(Caller.named("bob", 3).call("semaphore", "s", "init", 1));
            assertThat(replica.call(Caller.generated(1, 2).call("semaphore", "s", "acquire", key(2), 1)))
                    .isEqualTo(2L);
        }
    }

    @Test
    void aNamespaceThatWentBackInTimeStaysClosedAndKeepsItsData() {
        source.call(Caller.named("ada", 1).add("n"));
        range(source, "gone-back", 0);
        restore(source.state);
        assertThat(target.call(Caller.reader().call("counter", "n", "get"))).isEqualTo(Status.NO_NAMESPACE);
        range(target, "reopen", 0);
        assertThat(target.call(Caller.reader().call("counter", "n", "get"))).isEqualTo(1L);
    }

    @Test
    void aPauseLiftsByItselfAndThenDoesNotCountAsHeld() {
        range(source, "pause", 7);
        Replica restarted = source.restored();
        assertThat(restarted.call(Caller.named("ada", 1).add("n"))).isEqualTo(Status.LATER);
        assertThat(restarted.counter("n")).isEqualTo(0L);
        assertThat(range(restarted, "pause", 8)).isEqualTo(Status.FAILED);
        restarted.idle();
        range(restarted, "pause", 7);
        assertThat(restarted.call(Caller.named("ada", 1).add("n"))).isEqualTo(1L);
        assertThat(range(restarted, "resume", 7)).isEqualTo(Map.of("end", (long) Slots.COUNT, "held", false));
    }

    @Test
    void aLateCopyOfAnEarlierPauseStopsNothing() {
        for (int id : List.of(8, 7)) {
            range(source, "pause", id);
            range(source, "resume", id);
        }
        Replica restarted = source.restored();
        range(restarted, "pause", 8);
        assertThat(restarted.call(Caller.named("ada", 1).add("n"))).isEqualTo(1L);
    }

    @Test
    void theLargestItemIsKnownForEachNamespace() {
        source.call(Caller.generated(1, 1).in(5).call("queue", "q", "put", new byte[4 << 20]));
        source.call(Caller.generated(1, 2).in(6).add("n"));
        SnapshotSummary summary = new SnapshotSummary();
        GroupState.Snapshot snapshot = source.state.freeze();
        for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
            summary.add(chunk);
        }

        assertThat(summary.largestItems()).containsOnlyKeys(5L);
    }

    @Test
    void leasesKeepTheirTimeLeftAndWaitersAreWithdrawn() {
        source.pass(1_000_000);
        source.call(Caller.generated(1, 1).call("semaphore", "s", "init", 3));
        source.call(Caller.generated(1, 2).call("semaphore", "s", "acquire", key(1), 2));
        source.call(Caller.generated(1, 3).call("semaphore", "s", "renew", key(1), 500));
        source.send(Caller.generated(2, 1).call("semaphore", "s", "acquire", key(2), 2));
        source.send(Caller.generated(3, 1).call("semaphore", "s", "acquire", key(3), 1));
        source.pass(100);
        restore(source.state);
        CallView available = Caller.reader().call("semaphore", "s", "available");
        target.pass(399);
        assertThat(target.call(available)).isEqualTo(1L);
        target.pass(1);
        assertThat(target.call(available)).isEqualTo(3L);
    }

    @Test
    void aLeaseLosesNoTimeWhileTheRestIsLoaded() {
        source.call(Caller.generated(1, 1).call("semaphore", "s", "init", 1));
        source.call(Caller.generated(1, 2).call("semaphore", "s", "acquire", key(1), 1));
        source.call(Caller.generated(1, 3).call("semaphore", "s", "renew", key(1), 500));
        range(target, "restore-begin", 1, "b");
        range(target, "restore-load", 1, 1, Pieces.inOneBatch(source.state), true);
        target.pass(60_000);
        range(target, "restore-finish", 1);

        CallView available = Caller.reader().call("semaphore", "s", "available");
        target.pass(499);
        assertThat(target.call(available)).isEqualTo(0L);
        target.pass(1);
        assertThat(target.call(available)).isEqualTo(1L);
    }

    @Test
    void aGroupThatLacksPartOfTheBackupStaysClosedUntilAnotherAttemptIsWhole() {
        source.call(Caller.generated(1, 1).add("n"));
        byte[] pieces = Pieces.inOneBatch(source.state);
        byte[] cut = Arrays.copyOf(pieces, pieces.length - 1);
        Object[][] badLoads = {{1, 1, cut, true}, {2, 2, pieces, true}, {3, 1, cut, false}};
        for (Object[] load : badLoads) {
            range(target, "restore-begin", load[0], "b");
            range(target, "restore-load", load);
            target.reload();
            assertThat(range(target, "restore-finish", load[0])).isEqualTo(Status.FAILED);
            assertThat(target.counter("n")).isEqualTo(Status.FAILED);
        }

        range(target, "restore-begin", 4, "b");
        range(target, "restore-load", 4, 1, pieces, true);
        range(target, "restore-finish", 4);
        assertThat(target.counter("n")).isEqualTo(1L);
    }

    @Test
    void twoGroupsMergeWithTheirRecordsFloorsAndDrops() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String low = Replica.nameIn(false, "n");
        String high = Replica.nameIn(true, "n");
        source.call(Caller.named("ada", 1).add(low));
        upper.call(Caller.named("ada", 2).floor(2).add(high));
        source.call(Caller.step("ada", "once").add(low));
        source.call(Caller.named("bob", 1).in(5).add(low));
        upper.range("drop", 5);
        restore(source.state, upper.state);
        assertThat(target.call(Caller.named("ada", 1).add(low))).isEqualTo(Status.SUPERSEDED);
        assertThat(target.call(Caller.named("ada", 2).add(high))).isEqualTo(1L);
        assertThat(target.call(Caller.step("ada", "once").add(low))).isEqualTo(2L);
        assertThat(target.call(Caller.named("bob", 1).in(5).add(low))).isEqualTo(Status.NO_NAMESPACE);
        assertThat(target.counter(low)).isEqualTo(2L);
    }

    @Test
    void aLoadSurvivesRepeatsASplitAndASecondAttempt() {
        String name = Replica.nameIn(true, "q");
        for (int i = 1; i <= 5; i++) {
            source.call(Caller.generated(1, i).call("queue", name, "put", new byte[100_000]));
        }
        byte[] pieces = Pieces.inOneBatch(source.state);
        byte[] head = Arrays.copyOf(pieces, 1000);
        byte[] tail = Arrays.copyOfRange(pieces, 1000, pieces.length);
        range(target, "restore-begin", 1, "b");
        range(target, "restore-load", 1, 1, pieces, true);
        assertThat(range(target, "restore-begin", 2, "other")).isEqualTo(Status.FAILED);
        range(target, "restore-begin", 2, "b");
        assertThat(range(target, "restore-finish", 1)).isEqualTo(Status.FAILED);
        range(target, "restore-load", 2, 1, head, false);
        Replica child = new Replica(target.state.splitOff(Slots.COUNT / 2)).restored();
        range(child, "restore-load", 2, 1, head, false);
        range(child, "restore-load", 2, 2, tail, true);
        CallView size = Caller.reader().call("queue", name, "size");
        assertThat(child.call(size)).isEqualTo(Status.FAILED);
        assertThat(child.call(Caller.generated(1, 1).call("queue", name, "try-receive", key(1))))
                .isEqualTo(Status.LATER);
        range(child, "restore-finish", 2);
        assertThat(child.call(size)).isEqualTo(5L);
    }

    @Test
    void aNamedPartysWaitIsAnsweredThoughItsObjectGoesBeforeItsRerun() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String sum = Replica.nameIn(false, "a");
        String barrier = Replica.nameIn(true, "b");
        CallView reduce = Caller.numbered("ada", 1, 1).call("allreduce", sum, "reduce", 2, 0, 0, "sum", 1);
        CallView await = Caller.named("bob", 1).call("barrier", barrier, "await", 2, "bob", 0);
        source.send(reduce);
        upper.send(await);
        byte[] pieces = Pieces.inOneBatch(source.state, upper.state);
        for (int attempt = 1; attempt <= 2; attempt++) {
            range(target, "restore-begin", attempt, "b");
            assertThat(range(target, "restore-load", attempt, 1, pieces, true)).isInstanceOf(Map.class);
            target.reload();
        }
        range(target, "restore-finish", 2);

        assertThat(target.call(Caller.generated(1, 1).call("allreduce", sum, "reduce", 2, 1, 0, "sum", 2)))
                .isEqualTo(3L);
        assertThat(target.call(Caller.generated(1, 2).await(barrier, 2))).isEqualTo(0L);
        target.call(Caller.generated(1, 3).call("allreduce", sum, "delete"));
        target.call(Caller.generated(1, 4).call("barrier", barrier, "delete"));

        assertThat(target.call(reduce)).isEqualTo(3L);
        assertThat(target.call(await)).isEqualTo(0L);
    }

    @Test
    void aGroupWithDataRefusesToBegin() {
        target.call(Caller.generated(1, 1).add("n"));
        assertThat(range(target, "restore-begin", 1, "b")).isEqualTo(Status.FAILED);
        assertThat(target.counter("n")).isEqualTo(1L);
    }

    @Test
    void aResultThatManyHoldTravelsOnceAndOutlivesItsFirstHoldersFloor() {
        byte[] value = new byte[100_000];
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String name = Replica.nameIn(true, "v");
        upper.call(Caller.generated(1, 1).call("value", name, "set", (Object) value));
        for (int worker = 0; worker < 100; worker++) {
            upper.call(Caller.named("w" + worker, 1).call("value", name, "get"));
            source.call(
                    Caller.named("w" + worker, 2).floor(worker == 50 ? 0 : 2).add(Replica.nameIn(false, "n")));
        }
        upper.call(Caller.generated(1, 2).call("value", name, "delete"));

        assertThat(Pieces.inOneBatch(source.state, upper.state).length).isLessThan(120_000);
        restore(source.state, upper.state);

        assertThat(target.call(Caller.named("w50", 1).call("value", name, "get")))
                .isEqualTo(value);
        assertThat(target.call(Caller.named("w49", 1).call("value", name, "get")))
                .isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void recordsOfAGroupThatHadNotHeardOfACheckpointAreNotCountedAsLaterChanges() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        for (boolean upperHeard : List.of(true, false)) {
            String name = "w-" + upperHeard;
            String queue = Replica.nameIn(!upperHeard, "q");
            Replica unaware = (upperHeard ? source : upper).under(LogRules.VERSION_4);
            unaware.call(Caller.at(name, new Position(1, 1, 1, 0, 0))
                    .call("queue", queue, "put", (Object) new byte[100_000]));
            unaware.call(Caller.at(name, new Position(1, 2, 2, 0, 0)).call("queue", queue, "poll"));
            (upperHeard ? upper : source).call(addAfterCheckpoint(upperHeard));
        }
        restore(source.state, upper.state);

        for (boolean upperHeard : List.of(true, false)) {
            assertThat(target.call(Caller.generated(1, 1).call("$range", "0", "fence", "w-" + upperHeard, 4, 0)))
                    .isEqualTo(List.of(1L, (long) Slots.COUNT, 0L));
            assertThat(target.call(addAfterCheckpoint(upperHeard))).isEqualTo(1L);
        }
        assertThat(target.state.view().bytes()).as("the old results are freed").isLessThan(100_000);
    }

    @Test
    void aRunWhoseCheckpointAnotherWentPastIsStillRefusedInAMergedGroup() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String counter = Replica.nameIn(false, "n");
        for (int change = 1; change <= 5; change++) {
            source.call(
                    Caller.at("w-true", new Position(1, change, change, 0, 0)).add(counter));
        }
        upper.call(addAfterCheckpoint(true));
        CallView repeat = Caller.at("w-true", new Position(4, 5, 1, 0, 0)).add(counter);
        assertThat(source.call(repeat)).isEqualTo(Status.EXPIRED);
        restore(source.state, upper.state);

        assertThat(target.call(repeat)).isEqualTo(Status.SUPERSEDED);
        assertThat(target.counter(counter)).isEqualTo(5L);
    }

    @Test
    void aSecondAttemptLoadsAResultThatTheFirstAttemptsFloorsHadFreed() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String counter = Replica.nameIn(true, "n");
        for (int worker = 0; worker < 8; worker++) { // Hashes decide which of a pair's records comes first.
            String value = Replica.nameIn(false, "v" + worker + "-");
            source.call(Caller.generated(1, 1 + worker).call("value", value, "set", value.repeat(200)));
            source.call(Caller.named("n" + worker, 1).call("value", value, "await"));
            source.call(Caller.at("p" + worker, new Position(1, 1, 1, 0, 0)).call("value", value, "await"));
            upper.call(Caller.named("n" + worker, 4).floor(4).add(counter));
            upper.call(Caller.at("p" + worker, new Position(4, 4, 1, 0, 0)).add(counter));
        }
        byte[] pieces = Pieces.inOneBatch(source.state, upper.state);
        for (int attempt = 1; attempt <= 2; attempt++) {
            range(target, "restore-begin", attempt, "b");
            assertThat(range(target, "restore-load", attempt, 1, pieces, true)).isInstanceOf(Map.class);
        }
        range(target, "restore-finish", 2);
        assertThat(target.counter(counter)).isEqualTo(16L);
    }

    /** Release 0.3.0 let a client use one number for calls to two groups. */
    @Test
    void aResultIsLoadedThoughTheRecordThatBroughtItHasATwinInAnotherGroup() {
        Replica upper = new Replica(source.state.splitOff(Slots.COUNT / 2));
        String value = Replica.nameIn(true, "v");
        upper.call(Caller.generated(1, 1).call("value", value, "set", value.repeat(200)));
        source.call(Caller.named("n", 1).add(Replica.nameIn(false, "n")));
        upper.call(Caller.named("n", 1).call("value", value, "await"));
        upper.call(Caller.named("n", 2).call("value", value, "await"));
        upper.call(Caller.generated(1, 2).call("value", value, "set", "later"));
        restore(source.state, upper.state);

        assertThat(target.call(Caller.named("n", 2).call("value", value, "await")))
                .isEqualTo(value.repeat(200));
    }

    private static CallView addAfterCheckpoint(boolean upper) {
        return Caller.at("w-" + upper, new Position(4, 4, 1, 0, 0)).add(Replica.nameIn(upper, "n"));
    }
}
