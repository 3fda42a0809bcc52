package io.muster.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.protocol.NdArray;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.state.api.AbandonedBatch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PieceShapesTest extends StagingStory {
    private record Staged(long batch, Object ticket) {}

    @ParameterizedTest
    @CsvSource({"merge, merge", "set, merge", "merge, set"})
    void aBatchWaitsForAsLongAsAnotherWithAnotherShapeIsStaged(String first, String second) {
        stage(write("map", first, "k", 1));
        batch++;
        for (int round = 0; round < 3; round++) {
            assertThat(stage(write("map", second, "k", 0.5))).isEqualTo(Status.LATER);
            replica.pass(60_000);
            replica = replica.restored();
        }
        assertThat(stage(write("map", second, "k", 2), write("map", second, "other", 0.5)))
                .isInstanceOf(Long.class);
    }

    @Test
    void whateverHasBeenStagedCanBeAppliedInAnyOrder() {
        Random random = new Random(1);
        List<Object> values = List.of(1, 0.5, new long[3], new long[100], "text");
        List<Staged> staged = new ArrayList<>();
        int applied = 0;
        for (int step = 1; step <= 5000; step++) {
            if (random.nextInt(12) < staged.size()) {
                Staged chosen = staged.remove(random.nextInt(staged.size()));
                batch = chosen.batch;
                assertThat(apply(chosen.ticket)).isNull();
                applied++;
                continue;
            }
            batch = step;
            String key = "k" + random.nextInt(4);
            String method =
                    List.of("merge", "merge", "set", "put-if-absent", "remove").get(random.nextInt(5));
            Object answer = stage(
                    method.equals("remove")
                            ? write("map", method, key)
                            : write("map", method, key, values.get(random.nextInt(values.size()))));
            if (answer instanceof Long) {
                staged.add(new Staged(batch, answer));
            } else if (staged.isEmpty()) {
                assertThat(answer).isEqualTo(Status.BAD_ARGUMENT);
            }
            replica.pass(random.nextInt(1000));
            replica = random.nextInt(50) == 0 ? replica.restored() : replica;
        }
        assertThat(applied).isGreaterThan(1000);
    }

    /** Comparing a piece with another allocates, so bytes stand in for time. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aPieceCostsNoMoreForTheNewKeysThatAreStagedAlready(boolean mixesShapes) {
        long first = bytesToStage(500, mixesShapes);
        bytesToStage(5000, mixesShapes);
        assertThat(bytesToStage(500, mixesShapes)).isLessThan(2 * first);
    }

    @Test
    void aPieceThatClashesWithItsOwnBatchCostsNoMoreForOtherBatches() {
        long first = bytesToMergeAndSet(200);
        bytesToMergeAndSet(2000);
        assertThat(bytesToMergeAndSet(200)).isLessThan(3 * first);
    }

    @Test
    void aPieceThatHasNoRoomIsNotIndexed() {
        replica.full = true;
        assertTwoShapesCostLittleMore(Status.class);
    }

    @Test
    void aLoneBatchThatItsHomeHasCheckedIsIndexedOnlyOnceAnotherComes() {
        stagesAfterDelete = true;
        long oneShape = assertTwoShapesCostLittleMore(Long.class);
        stagesAfterDelete = false;
        bytesToAnswer(Long.class, write("map", "delete"));
        stagesAfterDelete = true;
        assertThat(bytesToAnswer(Long.class, mergeOfManyKeys("e", 1), mergeOfManyKeys("f", 1)))
                .isLessThan(2 * oneShape);
        batch++;
        assertThat(stage(write("map", "merge", "d7", 1))).isEqualTo(Status.LATER);
    }

    /** A worker that moves while its home adds up a large task has it staged twice. */
    @Test
    @ExpectedToFail(
            value = "two batches' keys are all indexed if their shapes differ",
            withExceptions = AssertionError.class)
    void twoShapesCostLittleMoreThanOneBesideAnotherBatch() {
        stagesAfterDelete = true;
        stage(write("map", "merge", "k", 1));
        batch++;
        assertTwoShapesCostLittleMore(Long.class);
    }

    @Test
    void aWaitingPieceContestsOnlyTheFirstPieceOfItsRival() {
        for (turn = 9; turn > 0; turn--) {
            stage(write("map", "merge", "k" + turn, 1));
        }
        replica.pass(60_000);
        batch++;
        assertThat(stage(write("map", "set", "k5", "done"))).isEqualTo(Status.LATER);
        assertThat(replica.state.view().abandonedBatches())
                .map(AbandonedBatch.Unsettled.class::cast)
                .filteredOn(piece -> piece.worker() == TaskCalls.CONTESTED)
                .map(AbandonedBatch.Unsettled::turn)
                .containsExactly(1L);
    }

    @Test
    void theIndexOfShapesIsCounted() {
        CallView longs = mergeOfManyKeys("a", 1);
        CallView doubles = mergeOfManyKeys("b", 0.5);
        assertThat(apply(stage(longs, doubles))).isNull();
        long before = replica.state.view().bytes();
        stage(longs);
        batch++;
        stage(doubles);
        assertThat(replica.state.view().bytes() - before)
                .isGreaterThan(longs.argumentsLength() + doubles.argumentsLength() + 24 * 10_000);
    }

    @Test
    void eachShapeOfACallIsCountedOnce() {
        long short63 = roomBesideManyCounts(Map.of("v", new long[63]));
        assertThat(roomBesideManyCounts(Map.of("v", new long[64]))).isBetween(short63, short63 + 2000);
        Map<String, Object> alike = new TreeMap<>();
        Map<String, Object> unlike = new TreeMap<>();
        for (int i = 0; i < 100; i++) {
            alike.put("v" + i, NdArray.of(new long[0], 0, 1));
            unlike.put("v" + i, NdArray.of(new long[0], 0, 1 + i));
        }
        assertThat(roomBesideManyCounts(unlike) - roomBesideManyCounts(alike)).isGreaterThan(99 * 190);
    }

    /** All keys exist, so the write reserves nothing but the check's room. */
    private long roomBesideManyCounts(Map<String, Object> others) {
        Map<String, Object> values = new TreeMap<>(others);
        IntStream.range(0, 5000).forEach(i -> values.put("k" + i, 1));
        assertThat(apply(stage(write("map", "delete")))).isNull();
        assertThat(apply(stage(write("map", "merge-all", values)))).isNull();
        long before = replica.state.view().bytes();
        Object staged = stage(write("map", "merge-all", values));
        long room = replica.state.view().bytes() - before;
        assertThat(apply(staged)).isNull();
        return room;
    }

    @Test
    void twoBatchesDoNotWaitForEachOther() {
        stage(write("map", "merge", "first", 1));
        batch = BATCH + 1;
        stage(write("map", "merge", "second", 1));
        turn++;
        assertThat(stage(write("map", "set", "first", "done"))).isEqualTo(Status.LATER);
        batch = BATCH;
        assertThat(stage(write("map", "set", "second", "done"))).isEqualTo(Status.CONFLICT);
    }

    @Test
    void aRivalThatIsStillStagingIsNotContested() {
        stage(write("map", "merge", "first", 1));
        replica.pass(60_000);
        turn++;
        stage(write("map", "merge", "second", 1));
        batch++;
        assertThat(stage(write("map", "set", "first", "done"))).isEqualTo(Status.LATER);
        assertThat(replica.state.view().abandonedBatches())
                .map(AbandonedBatch.Unsettled.class::cast)
                .noneMatch(piece -> piece.worker() == TaskCalls.CONTESTED);
    }

    /** Returns what one shape costs. */
    private long assertTwoShapesCostLittleMore(Class<?> answer) {
        bytesToAnswer(answer, mergeOfManyKeys("warm", 1));
        long oneShape = bytesToAnswer(answer, mergeOfManyKeys("a", 1), mergeOfManyKeys("b", 1));
        assertThat(bytesToAnswer(answer, mergeOfManyKeys("c", 1), mergeOfManyKeys("d", 0.5)))
                .isLessThan(2 * oneShape);
        return oneShape;
    }

    private long bytesToAnswer(Class<?> answer, CallView... writes) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(stage(writes)).isInstanceOf(answer);
        turn++;
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static CallView mergeOfManyKeys(String prefix, Object value) {
        Map<String, Object> values = new TreeMap<>();
        IntStream.range(0, 5000).forEach(i -> values.put(prefix + i, value));
        return write("map", "merge-all", values);
    }

    private long bytesToMergeAndSet(int keys) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        batch++;
        for (int i = 0; i < keys; i++, turn++) {
            String key = batch + "/" + i;
            assertThat(stage(write("map", "merge", key, 1), write("map", "set", key, "done")))
                    .isInstanceOf(Long.class);
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private long bytesToStage(int pieces, boolean mixesShapes) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int piece = 0; piece < pieces; piece++, turn++) {
            CallView merge = write("map", "merge", "word" + turn, new long[mixesShapes ? 1 + piece % 2 : 1]);
            assertThat(stage(merge)).isInstanceOf(Long.class);
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
