package io.muster.state.namespace;

import static io.muster.state.Caller.generated;
import static io.muster.state.Caller.logged;
import static io.muster.state.Caller.named;
import static io.muster.state.Caller.reader;
import static io.muster.state.Caller.step;
import static io.muster.state.Inbox.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

class GroupNamespacesTest {
    private final Replica group = new Replica();

    @Test
    void aNamespaceOverItsQuotaCannotGrowEvenInAGroupWhereItHoldsNothingYet() {
        group.call(logged().call("$range", "0", "over-quota", new long[] {3}));
        Replica upper = new Replica(group.restored().state.splitOff(1));
        assertThat(upper.call(generated(1, 1).in(3).add("c"))).isEqualTo(Status.FULL);
        assertThat(upper.call(generated(1, 2).in(4).add("c"))).isEqualTo(1L);

        group.call(logged().call("$range", "0", "over-quota", new long[0]));
        assertThat(group.restored().call(generated(1, 3).in(3).add("c"))).isEqualTo(1L);
    }

    @Test
    void aSealStopsEverythingAndADropWakesWaitersAndFreesAll() {
        CallView add = generated(1, 1).in(3).add("c");
        group.send(add);
        long waiter = group.send(generated(1, 2).in(3).limit(10).await("b", 2));

        assertThat(group.range("seal", 3)).isEqualTo((long) Slots.COUNT);
        group.pass(20);
        assertThat(group.answer(waiter)).isEqualTo(WAITING);
        assertThat(group.state.view().millisUntilDue()).isEqualTo(Long.MAX_VALUE);
        assertThat(group.answer(group.retry(add))).isEqualTo(Status.LATER);
        assertThat(group.restored().call(add)).isEqualTo(Status.LATER);
        assertThat(group.call(reader().in(3).call("counter", "c", "get"))).isEqualTo(Status.LATER);

        group.range("drop", 3);
        group.range("seal", 3);
        assertThat(group.answer(waiter)).isEqualTo(Status.NO_NAMESPACE);
        assertThat(group.restored().call(add)).isEqualTo(Status.NO_NAMESPACE);
        assertThat(List.of(
                        group.state.view().bytes(),
                        group.state.view().objectCount(),
                        group.state.view().waiterCount()))
                .containsOnly(0L);
    }

    @Test
    void aSplitCopiesWhatIsSealedAndDropped() {
        LongStream.of(2, 6, 4, 3, Long.MAX_VALUE).forEach(generation -> group.range("drop", generation));
        group.range("seal", 7);
        Replica child = new Replica(group.state.splitOff(Slots.COUNT / 2)).restored();
        String name = Replica.nameIn(true, "c");

        Status gone = Status.NO_NAMESPACE;
        assertThat(LongStream.rangeClosed(1, 8)
                        .mapToObj(space -> child.call(named("w", 1).in(space).add(name))))
                .containsExactly(1L, gone, gone, gone, 1L, gone, Status.LATER, 1L);
    }

    @Test
    void badRangeCallsAreRefused() {
        assertThat(group.range("seal", 0)).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.range("drop", 0)).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.range("drop", -1)).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.range("mend", 1)).isEqualTo(Status.NO_SUCH_METHOD);
        assertThat(group.call(reader().call("$range", "0", "drop", 1))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.call(logged().call("$range", "north", "drop", 1))).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(group.call(named("w", 1).in(1).add("c"))).isEqualTo(1L);
    }

    @Test
    void listPagesThroughEveryObjectOnce() {
        List<String> names = LongStream.range(0, 9000)
                .mapToObj(i -> (i % 2 == 0 ? "{tag}" : "") + i)
                .toList();
        names.forEach(name -> group.send(step("w", name).in(2).add(name)));
        group.send(named("w", 1).add("elsewhere"));

        List<String> listed = new ArrayList<>();
        Object after = null;
        do {
            Map<?, ?> page = (Map<?, ?>) group.call(reader().call("$range", "0", "list", 2, after, 700));
            assertThat((List<?>) page.get("objects")).hasSizeLessThanOrEqualTo(700);
            ((List<?>) page.get("objects")).forEach(object -> listed.add((String) ((Map<?, ?>) object).get("name")));
            after = page.get("next");
        } while (after != null);

        assertThat(listed.stream().sorted().toList())
                .isEqualTo(names.stream().sorted().toList());
    }

    @Test
    void aWaitAgesThroughAFailoverButNotByAStepOfAClock() {
        group.send(named("w", 1).in(2).await("b", 3));
        group.state.advance(1000, group.state.clusterTime() + 3000, Replies.NONE);
        group.state.advance(500, group.state.clusterTime() + 86_400_000, Replies.NONE);

        Map<?, ?> answer = (Map<?, ?>) group.call(reader().call("$range", "0", "waiting"));
        Map<?, ?> barrier = (Map<?, ?>) ((List<?>) answer.get("objects")).getFirst();
        assertThat((Long) barrier.get("time") - (Long) barrier.get("since")).isEqualTo(3500);
    }

    @Test
    void waitingListsTheObjectsThatHaveWaiters() {
        group.send(named("w", 1).in(2).await("b", 3));
        group.send(named("x", 1).in(2).await("b", 3));
        group.send(named("x", 2).in(2).add("c"));

        Map<?, ?> answer = (Map<?, ?>) group.call(reader().call("$range", "0", "waiting"));
        assertThat((List<?>) answer.get("objects"))
                .singleElement(InstanceOfAssertFactories.MAP)
                .containsAllEntriesOf(Map.of("namespace", 2L, "name", "b", "type", "barrier", "count", 2L))
                .containsKeys("since", "status");
        assertThat(answer.get("end")).isEqualTo((long) Slots.COUNT);
    }

    @Test
    void overAQuotaOnlyKnownPartiesArriveUnlessTheyOpenALatch() {
        group.call(Caller.generated(1, 1).in(3).call("latch", "files", "init", 3));
        group.call(Caller.generated(1, 2).in(3).call("latch", "files", "count-down", "ada"));
        group.call(Caller.generated(1, 3).in(3).call("barrier", "step", "arrive", 1, "ada", 0));
        group.call(logged().call("$range", "0", "over-quota", new long[] {3}));

        assertThat(group.call(Caller.generated(1, 4).in(3).call("latch", "files", "count-down", "bob")))
                .isEqualTo(Status.FULL);
        assertThat(group.call(Caller.generated(1, 5).in(3).call("latch", "files", "count-down")))
                .isEqualTo(1L);
        assertThat(group.call(Caller.generated(1, 6).in(3).call("latch", "files", "count-down", "bob")))
                .isEqualTo(0L);
        assertThat(group.call(Caller.generated(1, 7).in(3).call("barrier", "step", "arrive", 1, "bob", 1)))
                .isEqualTo(Status.FULL);
        assertThat(group.call(Caller.generated(1, 8).in(3).call("barrier", "step", "arrive", 1, "ada", 1)))
                .isEqualTo(1L);
    }
}
