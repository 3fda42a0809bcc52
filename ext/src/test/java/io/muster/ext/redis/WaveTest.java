package io.muster.ext.redis;

import static io.muster.state.Caller.generated;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.compat.LogRules;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.api.GroupState;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WaveTest {
    private static final GroupStates STATES =
            new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, Extensions.forReplay());
    private static final List<String> KEYS = List.of("a", "b", "c", "d");
    private static final long OVERDUE_MILLIS = 1000;

    private final Wave wave = new Wave(1, Slots.ofName("a"));
    private Replica group = new Replica(STATES);
    private long sequence;

    @Test
    void aHeldKeyPutsOffOtherCallsAndWavesUntilItsCommandsHaveRun() {
        open();
        assertThat(make(hold(wave, "b", new long[] {1, 3}, "INCR b", "INCR b"))).isEqualTo(true);

        group = group.restored();
        assertThat(group.counter("b")).isEqualTo(Status.LOCKED);
        assertThat(group.call(generated(2, 1).add("b"))).isEqualTo(Status.LOCKED);
        assertThat(group.call(generated(2, 2).in(7).add("b")))
                .as("another namespace")
                .isEqualTo(1L);
        assertThat(group.counter("c")).isEqualTo(0L);
        assertThat(make(hold(new Wave(2, wave.home()), 1))).isEqualTo(false);

        assertThat(make(wave.decide(3))).isEqualTo(3L);
        assertThat(textOf(make(wave.run(Slots.ofName("b"), 3)))).containsExactly(":1");
        assertThat(group.call(generated(2, 1).add("b"))).isEqualTo(2L);
    }

    /** Merged counts take less heap than counts from a snapshot, so only the replica that merged them held this map. */
    @Test
    void anOldHoldThatWasGrantedRunsOnAReplicaThatWouldHaveRefusedIt() {
        replayFromASnapshotOf(200, 1L);
        for (int id = 1; id <= 3; id++) {
            Wave old = new Wave(id, wave.home());
            foreseeGrantOf(old);
            make(hold(old, "b", new long[] {0, 1}, "HINCRBY b done 1", "HGET b done"));
            make(old.run(Slots.ofName("b"), 2));
        }

        assertThat(group.call(generated(3, 1).call("map", "b", "get", "done"))).isEqualTo(3L);
        assertThat(group.state.view().objectCount()).isEqualTo(1);
    }

    /** Merged vectors take more heap. Their replica refused the hold, and ran the calls that followed it. */
    @Test
    void anOldHoldThatWasRefusedPutsNothingOffOnAReplicaThatWouldHaveGrantedIt() {
        replayFromASnapshotOf(52, new long[16]);
        make(hold(wave, "b", new long[] {0, 1}, "HINCRBY b done 100", "HGET b done"));

        assertThat(group.call(generated(3, 1).call("map", "b", "merge-and-get", "done", 1)))
                .isEqualTo(1L);
        group.state.allow(Room.UNLIMITED);
        group.pass(OVERDUE_MILLIS);
        makeReminders();
        assertThat(group.call(generated(3, 2).call("map", "b", "get", "done"))).isEqualTo(1L);
        assertThat(group.state.view().objectCount()).isEqualTo(1);
    }

    @Test
    void anOldHoldBehindOneThatWasGrantedIsRefused() {
        replayFromASnapshotOf(200, 1L);
        foreseeGrantOf(wave);
        make(hold(wave, "b", new long[] {0, 1}, "HINCRBY b done 1", "HGET b done"));
        make(hold(new Wave(2, wave.home()), "b", new long[] {0}, "HINCRBY b done 100"));
        make(wave.run(Slots.ofName("b"), 2));

        assertThat(group.call(generated(3, 1).call("map", "b", "merge-and-get", "done", 100)))
                .isEqualTo(101L);
    }

    @Test
    void aCallThatAnOldHoldPutOffIsReplayedAfterIt() {
        replayFromASnapshotOf(200, 1L);
        foreseeGrantOf(wave);
        make(hold(wave, "b", new long[] {0, 1}, "HSET b owner first", "HGET b owner"));
        group.send(generated(3, 1).call("map", "b", "set", "owner", "second"));
        make(wave.run(Slots.ofName("b"), 2));
        group.send(generated(3, 1).call("map", "b", "set", "owner", "second"));

        assertThat(group.call(generated(3, 2).call("map", "b", "get", "owner"))).isEqualTo("second");
    }

    @Test
    void aHoldThatTheLogShowsGrantedLeavesTheGroupsNumbersAsTheyWere() {
        Replica merged = replayFromASnapshotOf(200, 1L);
        Replica reloaded = group;
        for (Replica each : List.of(merged, reloaded)) {
            group = each;
            sequence = 0;
            group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
            for (int id = 1; id <= 3; id++) {
                Wave old = new Wave(id, wave.home());
                foreseeGrantOf(old);
                make(hold(old, "b", new long[] {0, 1}, "HINCRBY b done 1", "HGET b done"));
                if (id == 1) {
                    make(hold(new Wave(9, wave.home()), "b", new long[] {0}, "HINCRBY b done 100"));
                }
                make(old.run(Slots.ofName("b"), id == 2 ? 0 : 2));
            }
            make(wave.close());
        }

        assertThat(reloaded.digest()).isEqualTo(merged.digest());
    }

    private void foreseeGrantOf(Wave old) {
        group.state.foreseeHolds(Map.of(GroupState.holdId(old.id(), Slots.ofName("b")), HoldEvidence.GRANTED));
    }

    /** Returns the replica that made the merges. */
    private Replica replayFromASnapshotOf(int keys, Object term) {
        for (int i = 0; i < 2 * keys; i++) {
            group.send(generated(2, i + 1).call("map", "b", "merge", "leaf-%03d".formatted(i % keys), term));
        }
        Replica merged = group;
        group = group.restored();
        group.state.allow(Room.UNLIMITED.under(LogRules.VERSION_3));
        return merged;
    }

    @Test
    void aLockGoesWithItsSlotInASplit() {
        String upper = Replica.nameIn(true, "k");
        make(hold(wave, upper, new long[] {0}, "INCR " + upper));

        assertThat(new Replica(group.state.splitOff(Slots.COUNT / 2)).counter(upper))
                .isEqualTo(Status.LOCKED);
    }

    @Test
    void aCommandIsNotHeldIfItsReplyMayBeLongOrTheNodeIsFull() {
        group.send(generated(2, 1).call("value", "a", "set", "x".repeat(100_000)));
        assertThat(make(hold(wave, "a", new long[] {0}, "GETSET a 1"))).isEqualTo(false);
        group.full = true;
        assertThat(make(hold(wave, 1))).isEqualTo(false);
        group.full = false;
        assertThat(make(hold(wave, "a", new long[] {0}, "SET a 1"))).isEqualTo(true);
    }

    @Test
    void commandsAreHeldOnlyWithRoomForWhatTheyAddAndShow() {
        String load = IntStream.range(0, 1000).mapToObj(i -> " {a}" + i + " 1").collect(joining("", "MSET", ""));
        group.state.allow(new Room(300_000, 1L << 40, 1L << 40, false));
        assertThat(make(hold(wave, "a", new long[] {0}, load))).isEqualTo(true);
        assertThat(make(hold(wave, "b", new long[] {1}, load.replace("{a}", "{b}"))))
                .isEqualTo(false);

        group.state.allow(Room.UNLIMITED);
        assertThat(make(hold(wave, "c", new long[] {2, 3, 4}, "SET c " + "x".repeat(40_000), "GET c", "GET c")))
                .isEqualTo(false);
    }

    @Test
    void repliesWaitForACallerThatWasOvertakenButNotForEver() {
        open();
        make(hold(wave, 0));
        make(hold(wave, 1));
        make(wave.decide(2));
        group.pass(OVERDUE_MILLIS);
        makeReminders();

        assertThat(group.counter("b")).isEqualTo(1L);
        assertThat(textOf(make(wave.run(Slots.ofName("a"), 2)))).containsExactly(":1");
        group.pass(2 * Replica.FORGET_MILLIS);
        makeReminders();
        assertThat(group.state.view().objectCount()).isEqualTo(2);
    }

    @Test
    void badStepsAreRefusedAndLeaveNothing() {
        assertThat(make(wave.open(new long[] {-1}))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(make(hold(wave, "a", new long[] {0, 1}, "INCR a"))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(make(wave.decide(Wave.MOST_COMMANDS + 1))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.state.view().objectCount()).isZero();
    }

    /** The caller's steps come in any order that it allows, until it dies. The primaries' come at any time. */
    @Test
    void inEveryInterleavingAReaderSeesTheCommandsInOrderAndNothingStaysLocked() {
        int committed = 0;
        for (int seed = 0; seed < 2000; seed++) {
            group = new Replica(STATES);
            committed += new Interleaving(new Random(seed)).play() ? 1 : 0;
        }
        assertThat(committed).isBetween(200, 1800);
    }

    private final class Interleaving {
        private final Random random;
        private final List<Runnable> inFlight = new ArrayList<>();
        private final boolean[] held = new boolean[KEYS.size()];
        private int stepsLeft;
        private int unanswered = KEYS.size();
        private long decided;
        private long seen;

        Interleaving(Random random) {
            this.random = random;
            stepsLeft = random.nextInt(16);
        }

        boolean play() {
            open();
            for (int i = 0; i < KEYS.size(); i++) {
                int place = i;
                send(() -> onHold(place, make(hold(wave, place))));
            }
            while (!inFlight.isEmpty() || group.state.view().objectCount() > seen) {
                if (inFlight.isEmpty() || random.nextInt(12) == 0) {
                    group.pass(inFlight.isEmpty() ? Replica.FORGET_MILLIS : OVERDUE_MILLIS);
                    reminders().forEach(operation -> inFlight.add(() -> follow(make(operation), 0)));
                } else {
                    inFlight.remove(random.nextInt(inFlight.size())).run();
                }
                group = random.nextInt(20) == 0 ? group.restored() : group;
                read();
            }
            assertThat(seen).isEqualTo(decided);
            return decided > 0;
        }

        private void read() {
            List<Object> values = KEYS.stream().map(group::counter).toList();
            seen = values.lastIndexOf(1L) + 1L;
            assertThat(values.subList(0, (int) seen)).doesNotContain(0L);
            assertThat(values).isSubsetOf(0L, 1L, Status.LOCKED);
        }

        private void send(Runnable step) {
            if (stepsLeft-- > 0) {
                inFlight.add(step);
            }
        }

        /** It may lose patience with the holds that are still on their way. */
        private void onHold(int place, @Nullable Object result) {
            held[place] = Boolean.TRUE.equals(result);
            if (--unanswered == 0 || (unanswered > 0 && random.nextInt(6) == 0)) {
                unanswered = 0;
                int count = (int)
                        IntStream.range(0, held.length).takeWhile(i -> held[i]).count();
                send(() -> onDecided((Long) make(wave.decide(count))));
            }
        }

        private void onDecided(long count) {
            decided = count;
            int[] left = {(int) count};
            for (String key : KEYS.subList(0, (int) count)) {
                send(() -> {
                    Object replies = make(wave.run(Slots.ofName(key), (int) count));
                    assertThat(textOf(replies)).containsExactly(":1");
                    if (--left[0] == 0) {
                        send(() -> make(wave.close()));
                    }
                });
            }
        }

        private void follow(@Nullable Object result, int stage) {
            if (result instanceof List<?> stages
                    && stage < stages.size()
                    && stages.get(stage) instanceof List<?> calls) {
                int[] left = {calls.size()};
                calls.forEach(call -> inFlight.add(() -> {
                    make(new ByteWriter().raw((byte[]) call));
                    follow(--left[0] == 0 ? result : null, stage + 1);
                }));
            }
        }
    }

    private void open() {
        assertThat(make(wave.open(KEYS.stream().mapToLong(Slots::ofName).toArray())))
                .isEqualTo(true);
    }

    private List<ByteWriter> reminders() {
        return group.state.view().reminders().stream()
                .map(end -> new ByteWriter().raw(end.operation()))
                .toList();
    }

    private void makeReminders() {
        for (Deque<ByteWriter> due = new ArrayDeque<>(reminders()); !due.isEmpty(); ) {
            if (make(due.remove()) instanceof List<?> stages) {
                stages.stream()
                        .filter(List.class::isInstance)
                        .flatMap(calls -> ((List<?>) calls).stream())
                        .forEach(call -> due.add(new ByteWriter().raw((byte[]) call)));
            }
        }
    }

    private Object make(ByteWriter operation) {
        ByteWriter out = new ByteWriter();
        sequence++;
        CallHeader.generated(
                out,
                0,
                CallHeader.DEFAULT_NAMESPACE,
                CallHeader.NO_WAIT_LIMIT,
                1,
                1,
                sequence,
                sequence,
                group.state.clusterTime());
        out.raw(operation.array(), 0, operation.size());
        return group.call(new CallView().wrap(out.toArray(), 0, out.size()));
    }

    private static ByteWriter hold(Wave of, int place) {
        return hold(of, KEYS.get(place), new long[] {place}, "INCR " + KEYS.get(place));
    }

    private static ByteWriter hold(Wave of, String key, long[] places, String... commands) {
        List<RedisScript.Step> steps =
                Arrays.stream(commands).map(RedisCallTest::stepOf).toList();
        return of.hold(Slots.ofName(key), places, new RedisScript(2, false, steps));
    }

    private static List<String> textOf(Object replies) {
        return ((List<?>) replies)
                .stream()
                        .map(reply -> new String((byte[]) reply, UTF_8).strip())
                        .toList();
    }
}
