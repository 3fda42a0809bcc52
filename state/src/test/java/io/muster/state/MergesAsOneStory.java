package io.muster.state;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.api.HotObject;
import io.muster.state.apply.StateMachine;
import io.muster.state.core.Slots;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What must hold of several merges that one entry of the log has as one. */
abstract class MergesAsOneStory {
    static final String MAP = Replica.nameIn(true, "m");

    final Replica group = new Replica();
    long lastTag = 1000;

    /** Each caller merges 1. There are no answers if they are refused. */
    abstract List<Object> combine(Caller... callers);

    @Test
    void everyMemberKeepsItsOwnRecord() {
        List<Caller> callers = List.of(named("a", 1), named("a", 2), generated(1, 1), step("a", "x"), step("a", "y"));
        assertThat(combine(named("a", 1), named("a", 2))).containsOnlyNulls().hasSize(2);
        assertThat(combine(generated(1, 1))).containsOnlyNulls();
        assertThat(combine(step("a", "x"), step("a", "y"))).containsOnlyNulls();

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
        assertLeavesTheStateOfSingleCalls(
                generated(1, 3).floor(2).stamp(7),
                generated(1, 2),
                generated(2, 9).floor(4));
    }

    void assertLeavesTheStateOfSingleCalls(Caller... callers) {
        Replica singly = new Replica();
        for (Replica each : List.of(group, singly)) {
            each.send(generated(1, 1).add("c"));
            each.pass(10);
        }
        assertThat(combine(callers)).containsOnlyNulls().hasSameSizeAs(callers);
        List.of(callers).forEach(caller -> singly.send(merge(caller, 1)));
        // Only what they are charged may differ, since that goes by their bytes in the log.
        List.of(group, singly).forEach(each -> ((StateMachine) each.state).namespaces().clocks.charged = 0);
        assertThat(group.digest()).isEqualTo(singly.digest());
    }

    @Test
    void everyMemberCountsTowardTheBusiestObjects() {
        group.send(merge(named("first", 1), 1));
        combine(named("a", 1), named("b", 1), named("c", 1));
        assertThat(group.state.view().takeHottest()).containsExactly(new HotObject(0, "map", MAP, 3));
    }

    @Test
    void aMemberThatHasRunOrMightHaveRefusesThem() {
        group.send(merge(named("b", 5).floor(3), 1));
        group.send(generated(1, 1).add("c"));
        group.idle();
        assertRefused(named("a", 1), named("b", 5));
        assertRefused(named("a", 1), named("b", 2));
        assertRefused(generated(2, 1).stamp(1L << 30), generated(1, 1));
    }

    @Test
    void membersThatExcludeEachOtherRefuseThem() {
        assertRefused(named("a", 1), named("b", 1), named("a", 1));
        assertRefused(step("a", "x"), step("a", "x"));
        assertRefused(generated(1, 1), generated(1, 2).floor(2));
        assertRefused(generated(1, 2).floor(2), generated(1, 1));
        assertRefused(generated(1, 5).floor(2), generated(2, 1), generated(1, 3), generated(1, 1));
    }

    @Test
    void anOverflowRefusesThemAndThenFailsOnlyItsUserCall() {
        group.send(merge(named("first", 1), Long.MAX_VALUE - 1));
        assertRefused(named("a", 1), named("b", 1));
        assertThat(group.call(merge(named("a", 1), 1))).isNull();
        assertThat(group.call(merge(named("b", 1), 1))).isEqualTo(Status.OVERFLOW);
    }

    @Test
    void whatWouldRefuseOneCallRefusesThem() {
        assertRefused(generated(2, 1), generated(1, 1).stamp(1L << 40));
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

    void assertRefused(Caller... callers) {
        long before = group.digest();
        assertThat(combine(callers)).isEmpty();
        assertThat(group.digest()).isEqualTo(before);
    }

    static CallView merge(Caller caller, long value) {
        return caller.call("map", MAP, "merge", "k", new long[] {value});
    }

    static long[] totalOf(Replica replica) {
        return (long[]) replica.call(Caller.reader().call("map", MAP, "get", "k"));
    }
}
