package io.muster.ext.deployed;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.Extensions;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Replica;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** How reads, outcomes and checks share a code thread that has more work than it can do. */
class CodeThreadSharingTest {
    private static final long NANOS_PER_CALL = 100_000;

    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final CodeThread thread = new CodeThread(turns::add, Runnable::run);
    private final List<String> ran = new ArrayList<>();

    private Program.Run run(String type, byte[] state, String method, ByteReader arguments) {
        ran.add(method);
        byte[] after = method.equals("flip") ? new byte[] {(byte) (state.length == 0 ? 1 : -state[0])} : state;
        return new Program.Run(Values.result(null), after, true, NANOS_PER_CALL);
    }

    private void submit(String lane, int jobs, long nanosEach) {
        for (int i = 0; i < jobs; i++) {
            thread.submit(lane, () -> {
                ran.add(lane);
                return nanosEach;
            });
        }
    }

    private void takeTurns(int count) {
        for (int i = 0; i < count; i++) {
            turns.remove().run();
        }
    }

    @Test
    void readsGetTheirShareBesideABacklogOfChanges() {
        GroupStates states =
                new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS, new Extensions(jar -> this::run, thread));
        Replica primary = new Replica(states.empty(0, Slots.COUNT));
        Map<String, ?> methods = Map.of("coin", Map.of("flip", "changes", "look", "reads"));
        primary.call(Caller.logged().call("$range", "0", "deploy", 1, new byte[] {1}, methods));
        for (int i = 0; i < 2000; i++) {
            primary.send(Caller.generated(i, 1).call("coin", "c", "flip"));
            primary.send(Caller.reader().call("coin", "c", "look"));
        }

        while (ran.size() < 3000) {
            byte[] outcomes = primary.state.proposeOutcomes(1, Room.UNLIMITED, () -> {});
            if (outcomes == null) {
                takeTurns(1);
            } else {
                primary.state.applyOutcomes(new ByteReader(outcomes), primary.inbox);
            }
        }

        // Nearly half each for reads and outcomes, and a little for checks.
        assertThat(Collections.frequency(ran, "look")).isBetween(1300, 1500);
    }

    @Test
    void aBacklogOfChecksLeavesRoomAndMostOfTheTimeToReads() {
        for (int i = 0; i < 1000; i++) {
            thread.offerCheck(64 << 10, () -> {
                ran.add("check");
                return NANOS_PER_CALL;
            });
        }
        assertThat(thread.offer("reads", 100, () -> NANOS_PER_CALL)).isTrue();
        submit("reads", 200, NANOS_PER_CALL);
        takeTurns(170);

        assertThat(Collections.frequency(ran, "check")).isBetween(9, 11);
    }

    @Test
    void aLaneSavesUpNoTimeWhileItIsIdle() {
        submit("early", 200, NANOS_PER_CALL);
        takeTurns(100);
        submit("late", 100, NANOS_PER_CALL);
        takeTurns(20);

        assertThat(Collections.frequency(ran, "late")).isBetween(9, 11);
    }

    @Test
    void aLaneIsNotKeptWaitingForAsLongAsItsJobWasFrozen() {
        submit("frozen", 2, 20_000_000_000L);
        submit("busy", 100, 10_000_000);
        takeTurns(15);

        assertThat(Collections.frequency(ran, "frozen")).isEqualTo(2);
    }
}
