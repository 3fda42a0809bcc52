package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.api.HotObject;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Logs of version 1 hold folds, which must run or be refused on a replay just as they were at first. */
class LegacyFoldsTest {
    private static final String MAP = Replica.nameIn(true, "m");

    private final Replica group = new Replica();
    private long lastTag = 1000;

    @Test
    void everyMemberKeepsItsOwnRecord() {
        List<Caller> callers = List.of(named("a", 1), named("a", 2), generated(1, 1), step("a", "x"), step("a", "y"));
        assertThat(fold(callers.toArray(Caller[]::new))).containsOnlyNulls().hasSize(5);

        for (Replica copy : List.of(group.restored(), new Replica(group.state.splitOff(Slots.COUNT / 2)))) {
            for (Caller caller : callers) {
                assertThat(copy.call(merge(caller, 1))).isNull();
                assertThat(copy.call(merge(caller, 5))).isEqualTo(Status.CONFLICT);
            }
            assertThat(totalOf(copy)).containsExactly(5);
        }
    }

    @Test
    void leavesTheStateThatItsMembersWould() {
        Replica singly = new Replica();
        for (Replica each : List.of(group, singly)) {
            each.send(generated(1, 1).add("c"));
            each.pass(10);
        }
        Caller[] callers = {
            generated(1, 3).floor(2).stamp(7), generated(1, 2), named("a", 9).floor(4)
        };
        fold(callers);
        List.of(callers).forEach(caller -> singly.send(merge(caller, 1)));
        assertThat(group.digest()).isEqualTo(singly.digest());
    }

    @Test
    void everyMemberCountsTowardTheBusiestObjects() {
        group.send(merge(named("first", 1), 1));
        fold(named("a", 1), named("b", 1), named("c", 1));
        assertThat(group.state.view().takeHottest()).containsExactly(new HotObject(0, "map", MAP, 3));
    }

    @Test
    void aMemberThatHasRunOrMightHaveRefusesTheFold() {
        group.send(merge(named("b", 5).floor(3), 1));
        group.send(generated(1, 1).add("c"));
        group.idle();
        assertRefused(named("a", 1), named("b", 5));
        assertRefused(named("a", 1), named("b", 2));
        assertRefused(named("a", 1), generated(1, 1));
    }

    @Test
    void membersThatExcludeEachOtherRefuseTheFold() {
        assertRefused(named("a", 1), named("b", 1), named("a", 1));
        assertRefused(step("a", "x"), step("a", "x"));
        assertRefused(generated(1, 1), generated(1, 2).floor(2));
        assertRefused(generated(1, 2).floor(2), generated(1, 1));
    }

    @Test
    void anOverflowRefusesTheFoldAndThenFailsOnlyItsUserCall() {
        group.send(merge(named("first", 1), Long.MAX_VALUE - 1));
        assertRefused(named("a", 1), named("b", 1));
        assertThat(group.call(merge(named("a", 1), 1))).isNull();
        assertThat(group.call(merge(named("b", 1), 1))).isEqualTo(Status.OVERFLOW);
    }

    @Test
    void whatWouldRefuseOneCallRefusesTheFold() {
        assertRefused(named("a", 1), generated(1, 1).stamp(1L << 40));
        assertRefused(named("a", 1), Caller.logged());
        assertRefused(named("a", 1), named("b", 1).in(3));
        group.range("seal", 3);
        assertRefused(named("a", 1).in(3), named("b", 1).in(3));
        group.full = true;
        assertRefused(named("a", 1), named("b", 1));
        group.full = false;
        group.send(named("first", 1).add(MAP));
        assertRefused(named("a", 1), named("b", 1));
    }

    @Test
    void soDoesASplitThatTookItsMap() {
        group.state.splitOff(Slots.COUNT / 2);
        assertRefused(named("a", 1), named("b", 1));
    }

    private void assertRefused(Caller... callers) {
        long before = group.digest();
        assertThat(fold(callers)).isEmpty();
        assertThat(group.digest()).isEqualTo(before);
    }

    /** Each caller merges 1. There are no answers if the fold is refused. */
    private List<Object> fold(Caller... callers) {
        List<Envelope> members = new ArrayList<>();
        for (Caller caller : callers) {
            CallView logged = members.isEmpty() ? merge(caller, callers.length) : caller.call("map", MAP, "merge");
            long fingerprint = Envelope.fingerprintOf(merge(caller, 1));
            members.add(new Envelope().wrap(1, ++lastTag, fingerprint, logged.bytes(), 0, logged.end()));
        }
        group.state.allow(Room.OF_VERSION_1);
        if (!group.state.applyFold(members, group.full, group.inbox)) {
            return List.of();
        }
        return members.stream().map(member -> group.answer(member.tag())).toList();
    }

    private static CallView merge(Caller caller, long value) {
        return caller.call("map", MAP, "merge", "k", new long[] {value});
    }

    private static long[] totalOf(Replica replica) {
        return (long[]) replica.call(Caller.reader().call("map", MAP, "get", "k"));
    }
}
