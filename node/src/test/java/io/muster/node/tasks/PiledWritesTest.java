package io.muster.node.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.pile.PileMemory;
import io.muster.objects.core.Arguments;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.Values;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PiledWritesTest {
    private final Random random = new Random(1);

    private byte[] sparseMerge(int key) {
        int[] places = IntStream.range(0, 1500).map(i -> 6 * i).toArray();
        ByteWriter out = Operation.begin(new ByteWriter(), "map", "m", "merge");
        Values.write(out, "k" + key);
        Values.write(
                out,
                new SparseDoubles(
                        10_000,
                        places,
                        random.doubles(places.length).map(x -> 1 / x).toArray()));
        return out.toArray();
    }

    @Test
    void sparseMergesBecomeDenseSumsOnlyWhileTheNodeHasRoom() {
        ByteWriter attempt = new ByteWriter();
        Values.write(
                attempt,
                IntStream.range(0, 200).mapToObj(i -> sparseMerge(i / 2)).toList());
        PiledWrites writes = new PiledWrites(new PileMemory(1 << 20), new AtomicLong());
        writes.add(AttemptWrite.readAll(List.of(new Arguments("finish", new ByteReader(attempt.toArray()))), 4 << 20));
        assertThat(writes.bytes()).isLessThan(2L * attempt.size());
    }

    @Test
    void theCheckOfMergesAfterADeleteKeepsAndSendsNoKeys() {
        byte[] merge = ofMap("merge-all", manyKeys());
        assertThat(stagedBytes(ofMap("delete"), merge)).isLessThan(merge.length + 100L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"k0", "k1", "k777", "k99999"})
    void aWrongShapeIsFoundAmongMoreKeysThanOnePassFollows(String key) {
        byte[] merge = ofMap("merge-all", manyKeys());
        byte[] other = ofMap("merge", key, 0.5);
        assertThat(piled(ofMap("delete"), merge, other).checkReplacedKeys()).contains("'" + key + "'");
        assertThat(piled(merge, ofMap("delete"), other).checkReplacedKeys()).isNull();
    }

    /** Each pass allocates for each key, so bytes stand in for time. */
    @Test
    void twoShapesInDifferentKeysTakeFewMorePassesThanOne() {
        assertThat(bytesToCheck(0.5)).isLessThan(3 * bytesToCheck(1));
    }

    private static long bytesToCheck(Object other) {
        PiledWrites writes = piled(ofMap("delete"), ofMap("merge-all", manyKeys()), ofMap("merge", "other", other));
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(writes.checkReplacedKeys()).isNull();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    /** A call may exceed 64 MiB by only 64 KiB. */
    @Test
    void aMergeIntoAKeyThatItsBatchHasSetGrowsByLessThanACallHasToSpare() {
        byte[] merge =
                ofMap("merge-all", IntStream.range(0, 600_000).boxed().collect(Collectors.toMap(i -> "k" + i, _ -> 1)));
        assertThat(stagedBytes(ofMap("set", "k99999", 0), merge) - stagedBytes(merge))
                .isLessThan(64 << 10);
    }

    private static long stagedBytes(byte[]... operations) {
        PiledWrites writes = piled(operations);
        assertThat(writes.checkReplacedKeys()).isNull();
        return writes.stretches().stream()
                .mapToLong(stretch -> writes.encode(stretch).length())
                .sum();
    }

    private static Map<String, Integer> manyKeys() {
        return IntStream.range(0, 100_000).boxed().collect(Collectors.toMap(i -> "k" + i, _ -> 1));
    }

    private static byte[] ofMap(String method, Object... arguments) {
        ByteWriter out = Operation.begin(new ByteWriter(), "map", "m", method);
        List.of(arguments).forEach(argument -> Values.write(out, argument));
        return out.toArray();
    }

    private static PiledWrites piled(byte[]... operations) {
        ByteWriter attempt = new ByteWriter();
        Values.write(attempt, List.of(operations));
        PiledWrites writes = new PiledWrites(new PileMemory(1 << 20), new AtomicLong());
        writes.add(AttemptWrite.readAll(List.of(new Arguments("finish", new ByteReader(attempt.toArray()))), 0));
        return writes;
    }

    /** Adding to a total copies its keys, so bytes stand in for time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void eightTimesTheMergesOfManyKeysCostAboutEightTimesAsMuch(int length) {
        assertThat(bytesToAdd(4000, length)).isLessThan(16 * bytesToAdd(500, length));
    }

    private static long bytesToAdd(int merges, int length) {
        ByteWriter attempt = new ByteWriter();
        Values.write(
                attempt,
                IntStream.range(0, merges)
                        .mapToObj(line -> {
                            ByteWriter out = Operation.begin(new ByteWriter(), "map", "m", "merge-all");
                            Values.write(out, Map.of("the", new long[length], "word" + line, new long[length]));
                            return out.toArray();
                        })
                        .toList());
        var read = AttemptWrite.readAll(List.of(new Arguments("finish", new ByteReader(attempt.toArray()))), 4 << 20);
        AtomicLong held = new AtomicLong();
        PiledWrites writes = new PiledWrites(new PileMemory(1 << 30), held);
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        writes.add(read);
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        writes.free();
        assertThat(held).hasValue(0);
        return allocated;
    }
}
