package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Position;
import io.muster.protocol.PriorSteps;
import io.muster.protocol.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NamedClientTest {
    private static final byte[] STATE = {20};

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster ada = run();
    private final Counter trees = ada.counter("trees");

    private Muster run() {
        return threeNodes().clientName("ada").build(cluster);
    }

    @Test
    void callsAndReadsAreNumberedInProgramOrder() {
        trees.incrementAndGetAsync();
        ada.readAsync("counter", "trees", "get");
        ada.step("claim").counter("trees").incrementAndGetAsync();
        ada.withSequence(40).callAsync("counter", "trees", "add", 1);
        ada.namespaces().dropAsync("old");
        trees.getAsync();
        assertThat(IntStream.range(0, 6).mapToObj(i -> cluster.next().call().identity()))
                .containsExactly("ada#1", "unrecorded", "ada/claim", "ada#40", "id1#1", "ada#2");
    }

    @Test
    void aResultThatIsTooLargeEndsARetryAsItWouldAFirstCopy() {
        var retried = ada.map("stats").allAsync();
        cluster.next().connection().breakOff();
        cluster.next().refuse(Status.TOO_LARGE);
        assertDidNotHappen(retried, Status.TOO_LARGE);

        trees.addAndGetAsync(5);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#1");
    }

    @Test
    void afterAMissedDeadlineOnlyTheSameCallGoesOn() {
        var missed = trees.addAndGetAsync(5);
        cluster.next();
        cluster.run(30_000);
        assertUnknown(missed, Status.NO_ANSWER);

        var different = trees.addAndGetAsync(6);
        assertDidNotHappen(different, Status.CONFLICT);
        assertThat(failureOf(different)).hasMessageContainingAll("client ada", "counter trees add");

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
    void aGapAmongCallsMadeTogetherIsFilledByItsUserCall() {
        trees.addAndGetAsync(1);
        trees.addAndGetAsync(2);
        cluster.next().refuse(Status.NO_ROOM);
        cluster.next().answer(2);
        trees.addAndGetAsync(1);
        trees.addAndGetAsync(3);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#1");
        assertThat(cluster.next().call().identity()).isEqualTo("ada#3");
    }

    @Test
    void theFloorRisesOnlyOnceTheCheckpointIsAcknowledged() {
        trees.incrementAndGetAsync();
        cluster.next().answer(1);
        ada.checkpointAsync(STATE);
        Received save = cluster.next();
        assertThat(save.call().identity()).isEqualTo("ada#2");
        assertThat(save.call().view().name()).hasToString("$checkpoint/ada");
        assertThat(save.call().arguments()).containsExactly(Position.LIMIT + 3, STATE);

        trees.getAsync();
        cluster.assertNothingSent();
        save.answer(null);
        assertThat(cluster.next().call().view().floor()).isEqualTo(3);
    }

    @Test
    void aCheckpointThatWentUnansweredIsRepeatedUnchanged() {
        ada.checkpointAsync(STATE);
        cluster.next().refuse(Status.NO_ROOM);
        ada.checkpointAsync(STATE);
        SeenCall again = cluster.next().call();
        assertThat(again.identity()).isEqualTo("ada#1");
        assertThat(again.arguments()).containsExactly(Position.LIMIT + 2, STATE);
    }

    @Test
    void aRerunThatResumesIsInStepWithTheFirstRun() {
        var nothing = ada.resumeAsync();
        cluster.next().answer(null);
        assertThat(nothing.join()).isEmpty();
        trees.incrementAndGetAsync();
        cluster.next().answer(1);
        ada.checkpointAsync(STATE);
        Received save = cluster.next();
        save.answer(null);
        trees.incrementAndGetAsync();
        String firstRun = cluster.next().call().identity();

        Muster rerun = run();
        var state = rerun.resumeAsync();
        cluster.next().answer(save.call().arguments());
        rerun.counter("trees").incrementAndGetAsync();
        assertThat(state.join()).hasValue(STATE);
        assertThat(cluster.next().call().identity()).isEqualTo(firstRun).isEqualTo("ada#3");
    }

    @Test
    void aRunThatWasOvertakenCanResume() {
        trees.incrementAndGetAsync();
        cluster.next().refuse(Status.SUPERSEDED);
        ada.resumeAsync();
        cluster.next().answer(List.of(Position.LIMIT + 9, STATE));
        trees.getAsync();
        assertThat(cluster.next().call().identity()).isEqualTo("ada#9");
    }

    @Test
    void aCheckpointCannotSkipAnUnfinishedCall() {
        trees.incrementAndGetAsync();
        assertThatThrownBy(ada.checkpointAsync(STATE)::join).hasMessageContaining("earlier calls have finished");
        cluster.next().refuse(Status.EXPIRED);
        assertDidNotHappen(ada.checkpointAsync(STATE), Status.CONFLICT);
    }

    @Test
    void checkpointsAndStepsNeedAName() {
        Muster anonymous = threeNodes().build(cluster);
        assertThatThrownBy(anonymous.resumeAsync()::join).hasMessageContaining("needs a named client");
        assertThatThrownBy(anonymous.step("claim").counter("trees").getAsync()::join)
                .hasMessageContaining("needs a named client");
    }

    @Test
    void aSmallerCheckpointTakesThePlaceOfOneThatFoundNoRoom() {
        ada.checkpointAsync(new byte[1000]);
        cluster.next().refuse(Status.NO_ROOM);
        ada.checkpointAsync(STATE);
        trees.incrementAndGetAsync();
        Received save = cluster.next();
        assertThat(save.call().identity()).isEqualTo("ada#1");
        assertThat(save.call().arguments()).containsExactly(Position.LIMIT + 2, STATE);
        cluster.assertNothingSent();
        save.answer(null);
        assertThat(cluster.next().call().identity()).isEqualTo("ada#2");
    }

    @Test
    void aReadAfterAStepIsANewOneWhateverTheOrderOfTheSteps() {
        assertThat(positionAfter("a", "b")).isEqualTo(positionAfter("b", "a", "b"));
        assertThat(List.of(positionAfter(), positionAfter("a"), positionAfter("a", "b")))
                .extracting(position -> position.steps().sum())
                .doesNotHaveDuplicates();
    }

    @Test
    void aWaitingStepOfAnotherThreadLeavesAReadInItsPlace() {
        try (OwnThread other = new OwnThread()) {
            OwnThread.on(other, ada.step("ready").latch("go")::awaitAsync);
        }
        cluster.next().answer(true);

        trees.getAsync();
        assertThat(cluster.next().call().view().position())
                .isEqualTo(new Position(1, 1, 0, 1, positionAfter().anchor(), new PriorSteps(1, 0, false, 0, 0)));
    }

    private static Position positionAfter(String... steps) {
        ScriptedCluster nodes = new ScriptedCluster();
        Muster run = threeNodes().clientName("ada").build(nodes);
        for (String step : steps) {
            run.step(step).counter("trees").incrementAndGetAsync();
            nodes.next().answer(1);
        }
        run.counter("trees").getAsync();
        return nodes.next().call().view().position();
    }
}
