package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NamedClientTest {
    private static final byte[] STATE = {20};
    private static final byte[] ONE_KEY = {9, 0, 0, 0, 0, 0, 0, 0};

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = run();
    private final Counter trees = ada.counter("trees");

    private Muster run() {
        return threeNodes().clientName("ada").build(cluster);
    }

    @Test
    void onlyCallsThatHaveNoOtherIdentityAreNumbered() {
        ada.unrecorded().readAsync("counter", "trees", "get");
        ada.step("claim").counter("trees").incrementAndGetAsync();
        ada.withSequence(40).callAsync("counter", "trees", "add", 1);
        ada.namespaces().dropAsync("old");
        List<Received> sent = cluster.takeAll();
        assertThat(sent)
                .map(each -> each.call().identity())
                .containsExactly("unrecorded", "ada/claim", "ada#40", "id1#1");
        sent.get(1).answer(1);
        trees.getAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("ada#1");
    }

    @Test
    void aReadByNameIsNumberedLikeAnyOther() {
        ada.readAsync("tally", "colour", "$waits", "votes");
        assertThat(cluster.next().call().identity()).isEqualTo("unrecorded");
        ada.readAsync("tally", "colour", "votes");
        ada.readAsync("counter", "trees", "get");
        Received deployed = cluster.next();
        assertThat(deployed.call().identity()).isEqualTo("ada#1");
        deployed.answer(5);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @Test
    void aResultThatIsTooLargeEndsARetryAsItWouldAFirstCopy() {
        var retried = ada.map("stats").allAsync();
        cluster.next().connection().breakOff();
        cluster.next().refuse(Status.TOO_LARGE);
        assertDidNotHappen(retried, Status.TOO_LARGE);

        trees.addAndGetAsync(5);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @Test
    void afterAMissedDeadlineTheSameCallKeepsItsNumber() {
        var missed = trees.addAndGetAsync(5);
        cluster.next();
        cluster.run(30_000);
        assertUnknown(missed, Status.NO_ANSWER);

        trees.addAndGetAsync(5);
        Received repeat = cluster.next();
        assertThat(repeat.call().identity()).isEqualTo("ada#1");
        assertThat(repeat.call().view().isRetry()).isTrue();
        repeat.answer(5);
        trees.addAndGetAsync(5);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_ROOM", "SUPERSEDED", "DENIED", "CONFLICT"})
    void anUnrecordedRefusalKeepsItsNumber(Status status) {
        var refused = trees.incrementAndGetAsync();
        cluster.next().refuse(status);
        assertThat(failureOf(refused).status()).isEqualTo(status);
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("ada#1");
    }

    @Test
    void aRecordedFailureUsesUpItsNumber() {
        trees.incrementAndGetAsync();
        cluster.next().refuse(Status.OVERFLOW);
        trees.incrementAndGetAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @Test
    void aCallThatThisRunNeverSentMayHaveBeenMadeByAnother() {
        cluster.down.addAll(List.of("a:1", "b:1", "c:1"));
        var unsent = trees.incrementAndGetAsync();
        cluster.run(30_000);
        assertUnknown(unsent, Status.NO_ANSWER);
    }

    @Test
    void aRerunThatResumesIsInStepWithTheFirstRun() {
        var nothing = ada.resumeAsync();
        cluster.next().answer(null);
        assertThat(nothing.join()).isEmpty();
        trees.incrementAndGetAsync();
        cluster.next().answer(1);
        ada.step("one").counter("trees").incrementAndGetAsync();
        cluster.next().answer(2);
        ada.checkpointAsync(STATE);
        Received save = cluster.next();
        save.answer(true);
        trees.incrementAndGetAsync();
        SeenCall firstRun = cluster.next().call();

        Muster rerun = run();
        var state = rerun.resumeAsync();
        cluster.next().answer(save.call().arguments());
        rerun.counter("trees").incrementAndGetAsync();
        assertThat(state.join()).hasValue(STATE);
        Received keys = cluster.next();
        assertThat(keys.call().identity()).isEqualTo("ada/$keys/2");
        keys.answer(keys.call().arguments().get(0));
        assertThat(List.of(firstRun, cluster.next().call())).allSatisfy(call -> {
            assertThat(call.identity()).isEqualTo("ada#2");
            assertThat(call.view().context()).isEqualTo(TurnCalls.keyOfStep("one"));
        });
    }

    @Test
    void aRunThatHasNoRoomForItsResumedKeysOnlyLooksForRecords() {
        var added = addAfterResumeWithoutRoom();

        Received look = cluster.next();
        assertThat(look.call().view().turn()).isZero();
        look.refuse(Status.NOT_YOURS);

        assertThat(added).isCompletedExceptionally();
        assertThat(failureOf(added))
                .isInstanceOfSatisfying(
                        OutcomeUnknownException.class,
                        e -> assertThat(e.status()).isEqualTo(Status.NO_ROOM));
    }

    @Test
    void andUsesTheContextOfATwinThatHasFoundRoomSince() {
        var added = addAfterResumeWithoutRoom();

        cluster.next().refuse(Status.DIVERGED);
        cluster.next().answer(List.of(new byte[0], ONE_KEY));

        Received again = cluster.next();
        assertThat(again.call().view().context()).isZero();
        again.answer(7);
        assertThat(added).isCompletedWithValue(7L);
    }

    private CompletableFuture<Long> addAfterResumeWithoutRoom() {
        ada.resumeAsync();
        cluster.next().answer(List.of(1, 1, ONE_KEY, STATE));
        var added = trees.incrementAndGetAsync();
        cluster.next().refuse(Status.NO_ROOM);
        return added;
    }

    @Test
    void aCheckpointThatIsTooLargeFailsByItself() {
        trees.incrementAndGetAsync();
        var large = ada.checkpointAsync(new byte[Limits.MAX_PAYLOAD_BYTES]);
        trees.getAsync();
        cluster.next().answer(1);
        assertDidNotHappen(large, Status.TOO_LARGE);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @Test
    void checkpointsAndStepsNeedAName() {
        Muster anonymous = threeNodes().build(cluster);
        assertThatThrownBy(anonymous.resumeAsync()::join).hasMessageContaining("needs a named client");
        assertThatThrownBy(anonymous.step("claim").counter("trees").getAsync()::join)
                .hasMessageContaining("needs a named client");
    }

    @Test
    void aRerunThatDivergesIsToldWhereAndWhatToWrite() {
        var read = ada.value("settings").getAsync();
        cluster.next().refuse(Status.DIVERGED);
        assertThat(failureOf(read))
                .hasMessageContainingAll("call 1 of client 'ada'", "value settings get", "unrecorded()");
    }

    @Test
    void aTurnEndsWithAnIdleConnection() {
        trees.getAsync();
        Received first = cluster.next();
        first.answer(0);
        first.connection().breakOff();
        trees.getAsync();
        assertThat(cluster.next().call().view().turn()).isZero();
    }

    @Test
    void aCallWhoseConnectionBreaksOnlyLooksForItsRecordOnTheNext() {
        trees.addAndGetAsync(1);
        cluster.next().connection().breakOff();
        Received copy = cluster.next();
        assertThat(copy.call().view().turn()).isZero();
        assertThat(copy.call().view().isRetry()).isTrue();
    }

    @Test
    void theDefaultDeadlineDoesNotEndCallsInAQueueThatIsMoving() {
        var adds = IntStream.range(0, 40).mapToObj(trees::addAndGetAsync).toList();
        for (int i = 0; i < adds.size(); i++) {
            cluster.run(1000);
            cluster.next().answer(i);
        }
        assertThat(adds.get(39)).isCompletedWithValue(39L);
    }

    @Test
    void aLongQueueFailsInOrderWithTheCallAtItsFront() {
        List<Integer> failed = new ArrayList<>();
        List<Integer> all = IntStream.range(0, 20_000).boxed().toList();
        all.forEach(i -> trees.addAndGetAsync(i).whenComplete((sum, failure) -> failed.add(i)));
        cluster.next().refuse(Status.NO_ROOM);
        assertThat(failed).isEqualTo(all);
        cluster.assertNothingSent();
    }

    @Test
    void aQueuedCallThatIsCancelledFailsOnlyThoseBehindIt() {
        var first = trees.addAndGetAsync(1);
        var second = trees.addAndGetAsync(2);
        var third = trees.addAndGetAsync(3);
        second.cancel(false);
        assertUnknown(third, Status.NO_ANSWER);
        cluster.next().answer(1);
        assertThat(first).isCompletedWithValue(1L);
        cluster.assertNothingSent();
    }

    @Test
    void queuedCallsCountAgainstTheClientsBound() {
        SharedValue value = threeNodes()
                .clientName("bob")
                .maxQueuedBytes(1000)
                .build(cluster)
                .value("v");
        value.setAsync(1);
        assertThat(value.setAsync(new byte[5000])).isNotDone();
        assertThat(failureOf(value.setAsync(1))).hasMessageContaining("cannot wait for room");
    }

    @Test
    void aSetIsSentInOneOrderInEveryProcessAndAnyOtherCollectionInItsOwn() {
        ScriptedCluster nodes = new ScriptedCluster();
        Muster client = ScriptedCluster.threeNodes().build(nodes);
        List<String> keys = List.of("trees", "seed", "depth", "rate", "leaves", "features");

        client.map("settings").getAllAsync(Set.copyOf(keys));
        client.queue("jobs").putAllAsync(new HashSet<>(keys));
        client.map("settings").getAllAsync(keys);
        client.queue("jobs").putAllAsync(new LinkedHashSet<>(keys));

        List<String> sorted = keys.stream().sorted().toList();
        assertThat(nodes.takeAll())
                .<Object>map(sent -> sent.call().arguments())
                .containsExactly(sorted, sorted, keys, keys);
    }
}
