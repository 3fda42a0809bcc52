package io.muster.state.methods;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.DeclaredType;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.state.Caller;
import io.muster.state.GroupStates;
import io.muster.state.Inbox;
import io.muster.state.Replica;
import io.muster.state.Twins;
import io.muster.state.core.Room;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each method says by hand how much room it takes. These tests compare that with the heap that it does take. */
class MethodCostsTest {
    private static final List<IntFunction<Caller>> CALLERS =
            List.of(call -> Caller.generated(1, call + 1), call -> Caller.numbered("worker " + call, 1, 1));

    /**
     * Expected failures. These begin a round, or make an object's first lease, waiter or commit, and are not charged for
     * the tables that hold it. See journal/generated-cost-tests.md.
     */
    private static final Set<String> UNDERCHARGED = Set.of(
            "allreduce reduce to a new round",
            "allreduce contribute to a new round",
            "allreduce broadcast by the root",
            "allreduce fail",
            "latch await",
            "queue receive of an item",
            "queue try-receive of an item",
            "semaphore acquire that is granted",
            "tasks decide-wave");

    private static final int MOST_UNDERCHARGED_BYTES = 768;

    static List<Usage> usages() {
        return Usages.all();
    }

    @Test
    void everyDeclaredMethodHasAGenerator() {
        List<String> declared = BuiltInTypes.all().stream()
                .flatMap(type ->
                        ((DeclaredType) type).methods().keySet().stream().map(method -> type.name() + " " + method))
                .toList();
        assertThat(usages().stream().map(usage -> usage.type() + " " + usage.method()))
                .hasSameElementsAs(declared);
    }

    @Tag("slow")
    @ParameterizedTest
    @MethodSource("usages")
    void theHeapThatACallKeepsIsWithinItsChargeAndItsGroupsWeight(Usage usage) {
        Excess worst = Series.of(usage)
                .flatMap(series -> CALLERS.stream()
                        .filter(callers -> mayCall(callers.apply(0), usage))
                        .map(callers -> run(series, callers)))
                .max(Excess.BY_BYTES)
                .orElseThrow();
        if (UNDERCHARGED.contains(usage.toString())) {
            assertThat(worst.bytes()).as("%s", worst).isBetween(Room.SLIGHT_BYTES + 1L, (long) MOST_UNDERCHARGED_BYTES);
        } else {
            assertThat(worst.bytes()).as("%s", worst).isLessThanOrEqualTo(Room.SLIGHT_BYTES);
        }
    }

    private static boolean mayCall(Caller caller, Usage usage) {
        return LeaseCalls.objectionTo(caller.call(usage.type(), "any", usage.method()), false) == null;
    }

    private static Excess run(Series series, IntFunction<Caller> callers) {
        Replica replica = new Replica();
        List<CallView> calls = series.prepare(replica::call, series.payload().calls(), i -> "object " + i, callers);
        Costs before = Costs.of(replica);
        calls.forEach(call -> assertAsIntended(series, replica.call(call)));
        Costs after = Costs.of(replica);
        after.assertWeighed(series);
        return new Excess(series, after.unpaidByEach(calls, before));
    }

    /** A generator whose calls were refused would measure nothing. */
    private static void assertAsIntended(Series series, Object answer) {
        Usage usage = series.usage();
        assertThat(answer instanceof Status).as("%s gives %s", series, answer).isEqualTo(usage.isAlwaysRefused());
        if (Inbox.WAITING.equals(answer) && !usage.type().equals(TaskCalls.TYPE)) { // Homes have waits of their own.
            assertThat(BuiltInMethods.mayWait(usage.type(), usage.method()))
                    .as("%s is listed as a wait", series)
                    .isTrue();
        }
    }

    @Tag("slow")
    @ParameterizedTest
    @MethodSource("usages")
    void aTwinThatIsReloadedAfterEachCallIsChargedTheSame(Usage usage) {
        for (Payload payload : usage.payloads()) {
            Twins twins = new Twins(new GroupStates(BuiltInTypes.all(), Replica.FORGET_MILLIS));
            IntFunction<Caller> callers = CALLERS.stream()
                    .filter(each -> mayCall(each.apply(0), usage))
                    .findFirst()
                    .orElseThrow();
            Series series = new Series(usage, payload, true);
            series.prepare(twins::call, 4, _ -> "object", callers)
                    .forEach(call -> assertAsIntended(series, twins.call(call)));
        }
    }
}
