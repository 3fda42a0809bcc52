package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SideBySideTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = threeNodes().clientName("ada").build(cluster);
    private final List<CompletableFuture<Long>> adds = new ArrayList<>();
    private Received node;

    private CompletableFuture<Long> addThreeThenWait() {
        adds.clear();
        return ada.chainAsync(next -> {
            next.sideBySide(() -> Stream.of("a", "b", "c")
                    .forEach(name -> adds.add(next.counter(name).addAndGetAsync(1))));
            return next.barrier("step", 2).awaitAsync();
        });
    }

    /** Each is an object's name, with a plus if its call runs beside the next. */
    private void assertSent(String... names) {
        List<Received> calls =
                Stream.generate(cluster::next).limit(names.length).toList();
        cluster.assertNothingSent();
        assertThat(calls)
                .map(each -> each.call().view().name() + (each.call().besideNext() ? "+" : ""))
                .containsExactly(names);
        node = calls.get(0);
    }

    private void answer(int place, long value) {
        node.connection().deliver(NodeFrames.part(node.call(), place, Values.result(value)));
    }

    private void refuse(int place, Status status) {
        node.connection().deliver(NodeFrames.part(node.call(), place, status.result("no")));
    }

    @Test
    void aReleaseCarriesTheNextClaimBesideTheRead() {
        CompletableFuture<List<Long>> round = ada.chainAsync(next -> {
            next.barrier("step", 2).awaitAsync();
            return next.sideBySideAndGet(() -> next.counter("trees")
                    .getAndIncrementAsync()
                    .thenCombine(next.counter("total").getAsync(), List::of));
        });
        assertSent("step", "trees+", "total");
        node.answer(0);
        answer(1, 99);
        answer(0, 7);
        assertThat(round).isCompletedWithValue(List.of(7L, 99L));
    }

    @Test
    void answersComeInAnyOrderAndEachCallGetsItsOwn() {
        var chain = addThreeThenWait();
        assertSent("a+", "b+", "c", "step");
        answer(2, 30);
        answer(0, 10);
        answer(1, 20);
        node.answer(7);

        assertThat(chain).isCompletedWithValue(7L);
        assertThat(adds).map(CompletableFuture::join).containsExactly(10L, 20L, 30L);
    }

    @Test
    void oneFailsWhileTheOthersTakeEffect() {
        var chain = addThreeThenWait();
        assertSent("a+", "b+", "c", "step");
        refuse(0, Status.OVERFLOW);
        answer(1, 20);
        assertThat(chain).isNotDone();
        answer(2, 30);

        assertThatThrownBy(chain::join)
                .cause()
                .isInstanceOfSatisfying(
                        ChainBrokenException.class,
                        broken -> assertThat(broken.callsDone()).isEqualTo(2));
        assertThat(adds.get(0)).isCompletedExceptionally();
        assertThat(adds.get(2)).isCompletedWithValue(30L);
    }

    @Test
    void onlyThoseThatDidNotSucceedAreSentAgain() {
        var chain = addThreeThenWait();
        assertSent("a+", "b+", "c", "step");
        refuse(0, Status.OVERFLOW);
        answer(1, 20);
        refuse(2, Status.NOT_SENT);
        assertSent("a+", "c", "step");
        answer(1, 30);
        node.connection().breakOff();

        assertSent("a+", "c", "step");
        refuse(0, Status.OVERFLOW);
        answer(1, 30);
        assertThat(chain).isCompletedExceptionally();
        assertThat(adds.subList(1, 3)).map(CompletableFuture::join).containsExactly(20L, 30L);
    }

    @Test
    void anUnknownOutcomeOutweighsARefusalAndTheChainCanBeRepeated() {
        var chain = addThreeThenWait();
        assertSent("a+", "b+", "c", "step");
        refuse(0, Status.OVERFLOW);
        refuse(1, Status.NO_ROOM);
        answer(2, 30);
        assertThatThrownBy(chain::join).hasCauseInstanceOf(OutcomeUnknownException.class);

        addThreeThenWait();
        assertSent("a+", "b+", "c", "step");
    }

    @Test
    void aReadAndAChangeOfOneObjectKeepTheirOrder() {
        ada.chainAsync(next -> {
            next.sideBySide(() -> {
                next.counter("a").getAsync();
                next.counter("b").addAndGetAsync(1);
                next.counter("a").addAndGetAsync(1);
                next.counter("b").getAsync();
            });
            return next.counter("c").getAsync();
        });
        assertSent("a+", "b", "a+", "b", "c");
    }

    @Test
    void aWaitCannotRunBesideOthers() {
        assertThatThrownBy(() -> ada.chainAsync(next -> {
                    next.sideBySide(() -> next.barrier("step", 2).awaitAsync());
                    return next.counter("a").getAsync();
                }))
                .hasMessageContaining("waits");
        cluster.assertNothingSent();
    }

    @Test
    void aDeployedMethodThatIsCalledByNameKeepsItsOrderWithEveryCallOfItsObject() {
        ada.chainAsync(next -> {
            next.sideBySide(() -> {
                next.callAsync("tally", "a", "vote");
                next.callAsync("tally", "b", "vote");
                next.callAsync("tally", "a", "votes");
                next.callAsync("tally", "a", "delete");
            });
            return next.counter("c").getAsync();
        });
        assertSent("a+", "b", "a", "a", "c");
    }
}
