package io.muster.ext.deployed;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Inbox;
import io.muster.state.Replica;
import io.muster.state.api.Divergence;
import io.muster.state.api.GroupState;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Deployed types in one group, with a program that stands in for a jar. */
class DeployedTypesTest {
    private static final Map<String, ?> METHODS = Map.of(
            "pot",
            Map.of(
                    "add", "changes", "dice", "changes", "swell", "changes", "take", "waits", "watch", "watches", "get",
                    "reads"));

    private long rolls;
    private long nanosPerCall;
    private final GroupStates states =
            new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(jar -> this::run));
    private Replica primary = new Replica(states);

    private Program.Run run(String type, byte[] state, String method, ByteReader arguments) {
        if (method.equals("swell")) {
            return new Program.Run(Values.result(null), Arrays.copyOf(state, state.length + 100_000), true, 0);
        }
        long held = state.length == 0 ? 0 : new ByteReader(state).signed();
        long after = switch (method) {
            case "add" -> held + (Long) Values.read(arguments);
            case "take" -> held - 1;
            case "dice" -> ++rolls;
            default -> held;
        };
        byte[] next = after == held || after < 0
                ? state
                : new ByteWriter().signed(after).toArray();
        return new Program.Run(
                after < 0 || (method.equals("watch") && held == 0) ? null : Values.result(after),
                next,
                true,
                nanosPerCall);
    }

    private void assertThatOnlyThePotIsLeft() {
        assertThat(primary.state.view().objectCount()).isOne();
        assertThat(primary.call(Caller.named("eve", 1).call("pot", "p", "delete")))
                .isEqualTo(true);
        assertThat(primary.state.view().objectCount()).isZero();
    }

    private Object range(String method, Object... arguments) {
        return primary.call(Caller.logged().call("$range", "0", method, arguments));
    }

    private void deploy(long version) {
        assertThat(range("deploy", version, new byte[] {1}, METHODS)).isInstanceOf(Map.class);
    }

    private void settle(long term) {
        for (byte[] outcomes; (outcomes = primary.state.proposeOutcomes(term, Room.UNLIMITED, () -> {})) != null; ) {
            primary.state.applyOutcomes(new ByteReader(outcomes), primary.inbox);
        }
    }

    private Object call(CallView call) {
        long tag = primary.send(call);
        settle(1);
        return primary.answer(tag);
    }

    private Object held() {
        return primary.call(Caller.reader().call("pot", "p", "get"));
    }

    @Test
    void theGroupGoesOnWhileDeployedCodeRunsAndTheCallComesAfterADelete() {
        Queue<Runnable> codeThread = new ArrayDeque<>();
        primary = new Replica(new GroupStates(
                BuiltInTypes.all(),
                Replica.FORGET_MILLIS,
                new Extensions(jar -> this::run, new CodeThread(codeThread::add, Runnable::run))));
        deploy(1);
        long add = primary.send(Caller.named("ada", 1).call("pot", "p", "add", 5));
        long read = primary.send(Caller.reader().call("pot", "p", "get"));
        AtomicBoolean woken = new AtomicBoolean();
        assertThat(primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> woken.set(true)))
                .isNull();
        assertThat(primary.call(Caller.named("bob", 1).call("pot", "p", "delete")))
                .isEqualTo(false);

        codeThread.forEach(Runnable::run);
        assertThat(woken).isTrue();
        codeThread.clear();
        settle(1);
        assertThat(primary.answer(read)).isEqualTo(0L);
        codeThread.forEach(Runnable::run);
        settle(1);
        assertThat(primary.answer(add)).isEqualTo(5L);
        assertThatOnlyThePotIsLeft();
    }

    @Test
    void aDeleteLeavesNoObjectOnceTheCallThatOutlivedItHasStoredNothing() {
        deploy(1);
        primary.send(Caller.named("ada", 1).call("pot", "p", "add", 7));
        settle(1);
        assertThat(primary.state.view().objectCount()).isOne();
        long read = primary.send(Caller.named("ada", 2).call("pot", "p", "get"));

        assertThat(primary.call(Caller.named("bob", 1).call("pot", "p", "delete")))
                .isEqualTo(true);
        settle(1);
        assertThat(primary.answer(read)).isEqualTo(0L);
        assertThat(primary.state.view().objectCount()).isZero();
    }

    @Test
    void aDeleteComesAfterTheWaitersThatAChangeHasReleased() {
        deploy(1);
        List<Long> takes = Stream.of("ada", "bob", "cyd")
                .map(name -> primary.send(Caller.named(name, 1).call("pot", "p", "take")))
                .toList();
        settle(1);
        long opening = primary.send(Caller.named("dan", 1).call("pot", "p", "add", 2));
        nanosPerCall = Integer.MAX_VALUE; // So that each outcome ends after one call.
        primary.state.applyOutcomes(
                new ByteReader(primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})), primary.inbox);
        assertThat(primary.answer(opening)).isEqualTo(2L);

        long delete = primary.send(Caller.named("dan", 2).call("pot", "p", "delete"));
        long later = primary.send(Caller.named("fay", 1).call("pot", "p", "add", 5));
        Replica reloaded = primary.restored();
        for (byte[] outcomes; (outcomes = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})) != null; ) {
            primary.state.applyOutcomes(new ByteReader(outcomes), primary.inbox);
            reloaded.state.applyOutcomes(new ByteReader(outcomes), reloaded.inbox);
        }

        assertThat(takes).map(primary::answer).containsExactly(1L, 0L, Status.DELETED);
        assertThat(primary.answer(delete)).isEqualTo(true);
        assertThat(primary.answer(later)).isEqualTo(5L);
        assertThat(reloaded.digest()).isEqualTo(primary.digest());
        assertThatOnlyThePotIsLeft();
    }

    @Test
    void aDeleteComesAfterADueWaiterAndSparesACallThatNeverHadATry() {
        deploy(1);
        long take = primary.send(Caller.named("ada", 1).call("pot", "p", "take"));
        settle(1);
        primary.send(Caller.named("bob", 1).call("pot", "p", "add", 7));
        long add = primary.send(Caller.named("cyd", 1).call("pot", "p", "add", 5));
        nanosPerCall = Integer.MAX_VALUE; // So that each outcome ends after one call.
        primary.state.applyOutcomes(
                new ByteReader(primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})), primary.inbox);

        long delete = primary.send(Caller.named("dan", 1).call("pot", "p", "delete"));
        long later = primary.send(Caller.named("fay", 1).call("pot", "p", "add", 2));
        Replica reloaded = primary.restored();
        for (byte[] outcomes; (outcomes = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})) != null; ) {
            primary.state.applyOutcomes(new ByteReader(outcomes), primary.inbox);
            reloaded.state.applyOutcomes(new ByteReader(outcomes), reloaded.inbox);
        }

        assertThat(List.of(take, add, delete, later)).map(primary::answer).containsExactly(6L, 5L, true, 7L);
        assertThat(reloaded.digest()).isEqualTo(primary.digest());
        assertThatOnlyThePotIsLeft();
    }

    @Test
    void underVersion7ADeleteEndsAWaitThatIsDueAnotherTryButNotACallThatNeverHadOne() {
        primary = new Replica(states, states.empty(0, Slots.COUNT, Versions.VERSION_7)).under(LogRules.VERSION_7);
        deploy(1);
        long take = primary.send(Caller.named("ada", 1).call("pot", "p", "take"));
        settle(1);
        primary.send(Caller.named("bob", 1).call("pot", "p", "add", 7));
        long add = primary.send(Caller.named("cyd", 1).call("pot", "p", "add", 5));
        nanosPerCall = Integer.MAX_VALUE; // So that the outcome ends after one call.
        primary.state.applyOutcomes(
                new ByteReader(primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {})), primary.inbox);
        Replica reloaded = primary.restored().under(LogRules.VERSION_7);

        CallView delete = Caller.named("dan", 1).call("pot", "p", "delete");
        assertThat(primary.call(delete)).isEqualTo(true);
        reloaded.call(delete);
        assertThat(reloaded.digest()).isEqualTo(primary.digest());
        settle(1);
        assertThat(primary.answer(take)).isEqualTo(Status.DELETED);
        assertThat(primary.answer(add)).isEqualTo(5L);
        assertThatOnlyThePotIsLeft();
    }

    @Test
    void aOutcomeThatTwoPrimariesLogRunsOnce() {
        deploy(1);
        CallView add = Caller.named("ada", 1).call("pot", "p", "add", 5);
        primary.send(add);
        byte[] first = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {});
        byte[] second = primary.state.proposeOutcomes(2, Room.UNLIMITED, () -> {});
        primary.state.applyOutcomes(new ByteReader(first), primary.inbox);
        primary.state.applyOutcomes(new ByteReader(second), primary.inbox);
        assertThat(call(add)).isEqualTo(5L);
        assertThat(held()).isEqualTo(5L);
    }

    @Test
    void typesAndQueuedCallsSurviveAnSnapshotAndASplit() {
        deploy(1);
        String name = Replica.nameIn(true, "p");
        CallView take = Caller.named("ada", 1).call("pot", name, "take");
        call(take);
        primary.send(Caller.named("bob", 1).call("pot", name, "add", 3));
        GroupState.Restorer restorer = states.restorer();
        Replica.drain(primary.state.freeze()).forEach(restorer::add);
        GroupState copy = restorer.finish();
        assertThat(Replica.digestOf(copy)).isEqualTo(primary.digest());
        primary = new Replica(copy.splitOff(Slots.COUNT / 2));
        assertThat(call(take)).isEqualTo(2L);
    }

    @Test
    void aWaitLimitEndsOnlyACallThatHasToWait() {
        deploy(1);
        assertThat(call(Caller.named("c1", 1).limit(0).call("pot", "p", "take")))
                .isEqualTo(Status.WAIT_LIMIT);
        assertThat(primary.state.view().objectCount()).isZero();
        assertThat(call(Caller.generated(1, 2).limit(0).call("pot", "p", "add", 1)))
                .isEqualTo(1L);
    }

    @Test
    void anUnnamedClientMayWaitOnlyToWatch() {
        deploy(1);
        long watch = primary.send(Caller.generated(1, 1).call("pot", "p", "watch"));
        long named = primary.send(Caller.named("ada", 1).call("pot", "p", "take"));
        assertThat(call(Caller.generated(1, 2).call("pot", "p", "take"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(primary.answer(watch)).isEqualTo(Inbox.WAITING);

        call(Caller.generated(1, 3).call("pot", "p", "add", 5));
        assertThat(call(Caller.generated(1, 4).call("pot", "p", "take"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(primary.inbox.results.get(watch)).isEqualTo(Values.result(5));
        assertThat(primary.answer(named)).isEqualTo(4L);
        assertThat(held()).isEqualTo(4L);
    }

    @ParameterizedTest
    @CsvSource({"changes, FAILED", "reads, FAILED", "waits, BAD_ARGUMENT"})
    void aDeployThatChangesAMethodsKindFailsItsUnnamedWaiters(String kind, Status failure) {
        deploy(1);
        long named = primary.send(Caller.named("ada", 1).call("pot", "p", "watch"));
        long unnamed = primary.send(Caller.generated(1, 1).call("pot", "p", "watch"));
        settle(1);
        deploy(2);
        settle(1);
        assertThat(primary.answer(unnamed)).isEqualTo(Inbox.WAITING);

        range("deploy", 3, new byte[] {2}, Map.of("pot", Map.of("watch", kind, "add", "changes")));
        call(Caller.generated(2, 1).call("pot", "p", "add", 5));
        assertThat(primary.answer(unnamed)).isEqualTo(failure);
        assertThat(primary.answer(named)).isEqualTo(5L);
    }

    @Test
    void aTasksWriteInAnOldLogNeverWaits() {
        deploy(1);
        String set = "$tasks/7/level";
        assertThat(call(Caller.named(set, 1).call("pot", "p", "take"))).isEqualTo(Status.WAIT_LIMIT);
        assertThat(call(Caller.named(set, 2).call("pot", "p", "add", 1))).isEqualTo(1L);
    }

    @Test
    void aWaiterThatWithdrawsBeforeItsOutcomeTakesNothing() {
        deploy(1);
        long taker = primary.send(Caller.named("c1", 1).limit(10).call("pot", "p", "take"));
        settle(1);
        primary.send(Caller.generated(2, 1).call("pot", "p", "add", 1));
        byte[] stale = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {});
        primary.pass(10);
        primary.state.applyOutcomes(new ByteReader(stale), primary.inbox);
        settle(1);
        assertThat(primary.answer(taker)).isEqualTo(Status.WAIT_LIMIT);
        assertThat(held()).isEqualTo(1L);
    }

    @Test
    void aFenceEndsWaitsAndLastsUntilTheNextVersion() {
        deploy(1);
        long waiter = primary.send(Caller.named("c2", 1).call("pot", "other", "take"));
        assertThat(call(Caller.generated(1, 1).call("pot", "p", "dice"))).isEqualTo(1L);
        assertThat(states.takeDivergences()).containsExactly(new Divergence("pot", 1, "dice"));
        range("$fence", "pot", 1, "dice");
        deploy(1);
        assertThat(call(Caller.generated(1, 2).call("pot", "p", "add", 1))).isEqualTo(Status.FAILED);
        assertThat(primary.answer(waiter)).isEqualTo(Status.FAILED);
        deploy(2);
        range("$fence", "pot", 1, "dice");
        assertThat(held()).isEqualTo(1L);
    }

    @Test
    void replicasAgreeWhateverTheCodeDoes() {
        Replica backup = new Replica(states);
        deploy(1);
        backup.send(Caller.logged().call("$range", "0", "deploy", 1, new byte[] {1}, METHODS));
        CallView dice = Caller.named("ada", 1).call("pot", "p", "dice");
        List.of(primary, backup).forEach(replica -> replica.send(dice));
        byte[] outcomes = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {});
        List.of(primary, backup)
                .forEach(replica -> replica.state.applyOutcomes(new ByteReader(outcomes), replica.inbox));
        assertThat(rolls).isEqualTo(3);
        assertThat(backup.call(dice)).isEqualTo(1L);
        assertThat(backup.digest()).isEqualTo(primary.digest());
    }

    @Test
    void allGroupsShareOneCopyOfAJar() {
        deploy(1);

        assertThat(jarIn(primary.restored())).isSameAs(jarIn(primary));
    }

    private static byte[] jarIn(Replica group) {
        return ((UserType) ((StateMachine) group.state).types().stored().get("pot")).jar();
    }

    @Test
    void aBuiltInTypeCannotBeReplaced() {
        assertThat(range("deploy", 1, new byte[0], Map.of("counter", Map.of()))).isEqualTo(Status.BAD_ARGUMENT);
    }

    @Test
    void aCallThatAddsMuchWaitsUntilItsGroupIsGrantedRoomAndIsThenCharged() {
        deploy(1);
        long swell = primary.send(Caller.generated(1, 1).call("pot", "p", "swell"));
        long charged = primary.state.view().charges().total();

        byte[] putOff = primary.state.proposeOutcomes(1, Room.UNLIMITED.withCeiling(charged), () -> {});
        primary.state.applyOutcomes(new ByteReader(putOff), primary.inbox);
        assertThat(primary.answer(swell)).isEqualTo(Inbox.WAITING);
        assertThat(primary.state.view().charges().putOff()).isGreaterThanOrEqualTo(100_000);

        settle(1);
        assertThat(primary.answer(swell)).isNull();
        assertThat(primary.state.view().charges().total() - charged).isGreaterThanOrEqualTo(100_000);
    }

    @Test
    void aMethodThatWaitsCannotSwellItsObjectPastAQuota() {
        range("deploy", 1, new byte[] {1}, Map.of("pot", Map.of("add", "changes", "swell", "waits", "take", "waits")));
        call(Caller.generated(1, 1).in(7).call("pot", "p", "add", 5));
        long swell = primary.send(Caller.named("ada", 1).in(7).call("pot", "p", "swell"));
        long take = primary.send(Caller.named("bob", 1).in(7).call("pot", "p", "take"));
        range("over-quota", new long[] {7});
        settle(1);

        assertThat(primary.answer(swell)).isEqualTo(Status.FULL);
        assertThat(primary.answer(take)).isEqualTo(4L);
    }

    @Test
    void aSmallCallThatWouldSwellItsObjectPastTheRoomFails() {
        deploy(1);
        List<Long> tags = IntStream.range(0, 3)
                .mapToObj(i -> primary.send(Caller.generated(i, 1).call("pot", "p", "swell")))
                .toList();
        long add = primary.send(Caller.generated(3, 1).call("pot", "q", "add", 5));

        byte[] outcomes = primary.state.proposeOutcomes(1, new Room(250_000, 250_000, 250_000, false), () -> {});
        primary.state.applyOutcomes(new ByteReader(outcomes), primary.inbox);

        assertThat(tags.stream().map(primary::answer)).containsExactly(null, Status.FULL, Status.FULL);
        assertThat(primary.answer(add)).isEqualTo(5L);
        assertThat(primary.state.view().bytes()).isLessThan(150_000);
    }

    @Test
    void ofTwoDeploysThatWouldReplaceOneVersionTheSecondIsRefused() {
        deploy(1);
        for (int jar : List.of(2, 2)) {
            assertThat(range("deploy", 2, new byte[] {(byte) jar}, METHODS, Map.of("pot", 1)))
                    .isInstanceOf(Map.class);
        }
        assertThat(range("deploy", 2, new byte[] {3}, METHODS, Map.of("pot", 1)))
                .isEqualTo(Status.FAILED);
        assertThat(range("deploy", 7, new byte[] {3}, METHODS, Map.of("pot", 1)))
                .isEqualTo(Status.FAILED);
        assertThat(range("deploy", 3, new byte[] {3}, METHODS, Map.of("pot", 2)))
                .isInstanceOf(Map.class);
    }

    /** Its calls answer with the version whose rules they ran by, or fail. */
    private record Versioned(long version) implements Program {
        @Override
        public Run run(String type, byte[] state, String method, ByteReader arguments) {
            byte[] result = method.equals("dice") ? Status.FAILED.result("refused") : Values.result(version);
            return new Run(result, state, true, 0);
        }

        @Override
        public Program beforeVersion7() {
            return new Versioned(Versions.VERSION_6);
        }

        @Override
        public Program beforeVersion8() {
            return new Versioned(Versions.VERSION_7);
        }
    }

    private void startAtVersion6(CodeThread codeThread) {
        GroupStates versioned = new GroupStates(
                BuiltInTypes.all(),
                Replica.FORGET_MILLIS,
                new Extensions(jar -> new Versioned(Versions.CURRENT), codeThread));
        primary = new Replica(versioned, versioned.empty(0, Slots.COUNT, Versions.VERSION_6)).under(LogRules.VERSION_6);
        deploy(1);
    }

    @Test
    void underVersion7CallsReadsAndChecksAllRunAsInRelease070() {
        Extensions extensions = new Extensions(jar -> new Versioned(Versions.CURRENT));
        GroupStates versioned = new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, extensions);
        primary = new Replica(versioned, versioned.empty(0, Slots.COUNT, Versions.VERSION_7)).under(LogRules.VERSION_7);
        deploy(1);

        assertThat(call(Caller.named("ada", 1).call("pot", "p", "add", 1))).isEqualTo(7L);
        assertThat(held()).isEqualTo(7L);
        assertThat(versioned.takeDivergences()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"VERSION_6, false", "CURRENT, true"})
    void replicasOfRelease060AreNotAskedToCheckARefusal(LogRules rules, boolean isChecked) {
        startAtVersion6(CodeThread.inline());
        primary.under(rules).send(Caller.named("ada", 1).call("pot", "p", "dice"));
        primary.send(Caller.named("bob", 1).call("pot", "p", "add", 1));

        ByteReader entry = new ByteReader(primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {}));
        entry.varint();
        entry.blob();
        List<UserOutcome.Ending> endings = UserOutcome.read(entry).endings();
        assertThat(endings).extracting(UserOutcome.Ending::checkable).containsExactly(isChecked, true);
        assertThat(endings.getLast().result()).isEqualTo(Values.result(rules.version()));
    }

    @Test
    void anOutcomeThatWasBegunBeforeTheVersionWasRaisedIsMadeAgain() {
        Queue<Runnable> codeThread = new ArrayDeque<>();
        startAtVersion6(new CodeThread(codeThread::add, Runnable::run));
        long add = primary.send(Caller.named("ada", 1).call("pot", "p", "add", 1));
        settle(1);
        codeThread.remove().run();

        primary.under(LogRules.CURRENT).send(Caller.named("bob", 1).call("counter", "c", "add", 1));
        settle(1);
        codeThread.remove().run();
        settle(1);
        assertThat(primary.answer(add)).isEqualTo((long) Versions.CURRENT);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_3", "VERSION_6"})
    void anEarlierReleasesOutcomeIsNotHeldAgainstThisOne(LogRules rules) {
        deploy(1);
        primary.state.allow(Room.UNLIMITED.under(rules));
        assertThat(call(Caller.generated(1, 1).call("pot", "p", "dice"))).isEqualTo(1L);
        assertThat(states.takeDivergences()).isEmpty();
    }
}
