package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Operations;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge of the wrong shape aborts its set before any of its task's writes is made. The lengths suit short sums, batches and waves. */
@AlsoOnLimitedLinks
class ShapeStoriesTest extends WaveStory {
    private static final String COUNTER = TAG + "written";

    /** Each such vector is a piece of its own. */
    private static final int LONG_LENGTH = 150_000;

    private int finishesSent;

    @ParameterizedTest
    @ValueSource(ints = {3, 100, LENGTH})
    void aTaskThatDiffersFromTheMapWritesNothing(int length) {
        valueOf(clientOf(a).muster().map(ON_B).mergeAsync("k", wide(1, length + 1)));
        handOut(1);
        Answer waiter = raw(clientOf(b), "await", 1);

        assertAborted(List.of(waiter, finish(clientOnlyOf(c), 1, 0, writing(length))));
        assertNothingWasWritten();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, LENGTH, LONG_LENGTH})
    void twoTasksThatTravelTogetherAndDifferWriteNothing(int length) {
        assertAborted(finishTwoThatDiffer(length, c, c));
        assertNothingWasWritten();
    }

    /** Each home leads one map's group, so each batch is the first in one slot and the second in the other. */
    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void ofTwoBatchesThatRaceForNewKeysOnlyOneWrites(int length) {
        network.delay(packet -> between(a, b).test(packet) ? 40 * MILLISECOND : 0);
        finishTwoThatDiffer(length, a, b);
        assertAborted(List.of(raw(clientOf(c), "await", 2)));

        assertThat(finishesSent).as("the two, and one that gave way").isGreaterThan(2);
        assertThat(read("counter", COUNTER, "get").value()).isEqualTo(1L);
        assertThat(sum()).isNotNull().isEqualTo(read("map", ON_B, "get", "k").value());
    }

    @Test
    void tasksThatTravelTogetherMayEachReplaceAKeyAndMergeTheirOwnShape() {
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, c);
        handOut(2);
        assertAllSucceed(together(() -> IntStream.range(0, 2)
                .mapToObj(task -> finish(
                        workers.get(task),
                        2,
                        task,
                        List.of(
                                Operations.encode("map", SUM, "remove", "k"),
                                Operations.encode("map", SUM, "merge", "k", wide(1, 3 + task)))))
                .toList()));
        assertThat(sum()).asString().isIn(Arrays.toString(wide(1, 3)), Arrays.toString(wide(1, 4)));
    }

    /** No batch is contested so soon. */
    @Test
    void twoBatchesThatEachHoldAKeyOfTheOtherDoNotWaitForEachOther() {
        network.delay(packet -> between(a, b).test(packet) ? 40 * MILLISECOND : 0);
        List<byte[]> writes = Stream.of(SUM, ON_B)
                .flatMap(map -> Stream.of(
                        Operations.encode("map", map, "merge", "k", 1),
                        Operations.encode("map", map, "set", "k", "done"),
                        Operations.encode("map", map, "remove", "k")))
                .toList();
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, a, b);
        handOut(2);
        List<Answer> answers =
                together(() -> List.of(finish(workers.get(0), 2, 0, writes), finish(workers.get(1), 2, 1, writes)));

        within(1900 * MILLISECOND, () -> answers.stream().anyMatch(Answer::isGiven));
        assertAllSucceed(answers);
        assertThat(sum()).isNull();
    }

    @Test
    void theWritesBeforeTheWrongOneAreNotMadeEither() {
        valueOf(clientOf(a).muster().callAsync("map", SUM, "set", "k", "text"));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.queue(ON_B).put(1);
            task.map(SUM).merge("k", 1);
        });

        assertAborted(List.of(run));
        assertThat(read("queue", ON_B, "size").value()).isEqualTo(0L);
    }

    @Test
    void aTaskWithAMalformedBlockWritesNothing() {
        byte[] merge = Operations.encode("map", ON_B, "merge", "k", wide(1, LENGTH));
        List<byte[]> writes = new ArrayList<>(writing(LENGTH));
        writes.add(Arrays.copyOf(merge, merge.length - 5));
        handOut(1);
        Answer waiter = raw(clientOf(b), "await", 1);

        assertThat(List.of(finish(clientOnlyOf(c), 1, 0, writes), waiter))
                .allMatch(answer -> resultOf(answer).status() == Status.ABORTED);
        assertNothingWasWritten();
    }

    @Test
    void anAttemptThatHasLostMayDifferFromTheWinner() {
        handOut(2);
        Answer winner = finish(clientOnlyOf(b), 2, 0, writing(3));
        world.runFor(SECOND);
        Answer loser = finish(clientOnlyOf(c), 2, 0, writing(4));
        world.runFor(SECOND);

        assertAllSucceed(List.of(winner, loser, finish(clientOnlyOf(c), 2, 1, writing(3))));
        assertThat(read("counter", COUNTER, "get").value()).isEqualTo(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"set", "remove", "delete"})
    void aTaskMayReplaceAKeyAndThenMergeAnotherShape(String method) {
        valueOf(clientOf(a).muster().map(SUM).mergeAsync("k", wide(1, 3)));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            switch (method) {
                case "set" -> task.call("map", SUM, method, "k", 0);
                case "remove" -> task.call("map", SUM, method, "k");
                default -> task.call("map", SUM, method);
            }
            task.map(SUM).merge("k", 7);
        });

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(7L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"another map", "another key", "the key later", "the key first", "a text", "a delete"})
    void aTaskThatAlsoSetsKeysWritesNothingIfItsMergeIsWrong(String what) {
        valueOf(clientOf(a).muster().map(ON_B).mergeAsync("k", wide(1, 3)));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.counter(COUNTER).add(1);
            switch (what) {
                case "another map" -> task.map(TAG + "meta").set("k", 0);
                case "another key" -> task.map(ON_B).set("other", 0);
                case "the key first" -> task.map(ON_B).set("k", wide(1, 5));
                case "a text" -> task.map(ON_B).set("k", "text");
                case "a delete" -> {
                    task.call("map", ON_B, "delete");
                    task.map(ON_B).merge("k", 1);
                }
                default -> {}
            }
            task.map(ON_B).mergeAll(Map.of("k", wide(1, 4), "other", 1));
            if (what.equals("the key later")) {
                task.map(ON_B).set("k", wide(1, 4));
            }
        });

        assertAborted(List.of(run));
        assertNothingWasWritten();
    }

    @Test
    void aTaskMayMergeTwoShapesIntoANewKeyThatItRemovesInBetween() {
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.map(SUM).merge("k", wide(1, 3));
            task.call("map", SUM, "remove", "k");
            task.map(SUM).merge("k", 7);
        });

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(7L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"set", "remove", "delete"})
    void aTaskMaySetAKeyIntoWhichItHasMergedTwoShapesInTurn(String between) {
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.map(SUM).merge("k", wide(1, 3));
            switch (between) {
                case "set" -> task.call("map", SUM, between, "k", 0);
                case "remove" -> task.call("map", SUM, between, "k");
                default -> task.call("map", SUM, between);
            }
            task.map(SUM).merge("k", 7);
            task.map(SUM).set("k", 0.5);
            task.map(SUM).merge("k", 0.25);
        });

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(0.75);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompareAndSetThatFailsHidesNoWrongShape(boolean expectsAbsence) {
        valueOf(clientOf(a).muster().map(ON_B).mergeAsync("k", 1));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.counter(COUNTER).add(1);
            task.call("map", ON_B, "compare-and-set", "k", expectsAbsence ? null : 5, 0);
            task.map(ON_B).merge("k", 0.5);
        });

        assertAborted(List.of(run));
        assertNothingWasWritten();
    }

    @ParameterizedTest
    @CsvSource({",0", "5,0", "5,", ","})
    void aCompareAndSetThatFailsAbortsNoValidTask(Long expected, Double value) {
        valueOf(clientOf(a).muster().map(SUM).mergeAsync("k", 1));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.call("map", SUM, "compare-and-set", "k", expected, value);
            task.call("map", SUM, "put-if-absent", "k", "none");
            task.map(SUM).merge("k", 1);
        });

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(2L);
    }

    @Test
    void aTaskMayReplaceOneOfTheKeysOfAMerge() {
        valueOf(clientOf(a).muster().map(SUM).mergeAsync("k", 0.5));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.call("map", SUM, "compare-and-set", "k", 0.5, 0);
            task.map(SUM).mergeAll(Map.of("a", 1, "k", 3, "z", wide(1, 100)));
            task.map(SUM).mergeAll(Map.of("a", 1, "b", 1, "k", 4));
        });

        assertAllSucceed(List.of(run));
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    void aWrongShapeIsFoundBehindThousandsOfNewKeys() {
        Map<String, Object> counts = new HashMap<>(Map.of("k", 1));
        IntStream.range(0, 5000).forEach(word -> counts.put("a" + word, 1));
        Answer run = work(clientOnlyOf(c), 1, task -> {
            task.counter(COUNTER).add(1);
            task.map(ON_B).mergeAll(counts);
            task.map(ON_B).merge("k", wide(1, 100));
        });

        assertAborted(List.of(run));
        assertNothingWasWritten();
    }

    @Test
    void aDeadHomesBatchOfAnotherShapeIsGivenUpThoughItsWorkersLeaseLasts() {
        handOut(1);
        SimulatedClient first = clientOnlyOf(c);
        finish(first, 1, 0, List.of(Operations.encode("map", SUM, "merge", "k", 0.5)));
        until(a, Moment.WRITES_STAGED);
        c.crash();
        first.kill();
        Answer second = finish(clientOnlyOf(a), 1, 0, merging(7));

        within(20 * SECOND, second::isGiven);
        assertThat(sum()).isEqualTo(7L);
    }

    private static List<byte[]> writing(int length) {
        return List.of(
                Operations.encode("counter", COUNTER, "add", 1),
                Operations.encode("map", SUM, "merge", "k", wide(1, length)),
                Operations.encode("map", ON_B, "merge-all", Map.of("k", wide(1, length))));
    }

    private List<Answer> finishTwoThatDiffer(int length, Machine firstHome, Machine secondHome) {
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, firstHome, secondHome);
        workers.forEach(worker ->
                worker.afterSending(frame -> finishesSent += new String(frame, ISO_8859_1).contains("finish") ? 1 : 0));
        handOut(2);
        world.runFor(5 * SECOND); // A wave waits for a task in proportion to how long tasks take.
        return together(() -> List.of(
                finish(workers.get(0), 2, 0, writing(length)), finish(workers.get(1), 2, 1, writing(length + 1))));
    }

    private void assertAborted(List<Answer> answers) {
        for (Answer answer : answers) {
            assertThat(resultOf(answer).status()).isEqualTo(Status.ABORTED);
        }
        Map<?, ?> status = (Map<?, ?>) valueOf(clientOf(a).muster().readAsync("tasks", SET, "status"));
        assertThat(status.get("aborted")).asString().contains("a task's write to map", "cannot merge", "into key 'k'");
    }

    private void assertNothingWasWritten() {
        world.runFor(5 * SECOND);
        assertThat(read("counter", COUNTER, "get").value()).isEqualTo(0L);
        assertThat(sum()).isNull();
        assertThat(pileBytes()).isZero();
    }
}
