package io.muster.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.server.monitor.Ranges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadingTest {
    private static final int SLOTS = 64;
    private static final int PARTS = 32;
    private static final int PIECE_BYTES = 16 << 10;
    private static final int PIECES = 8000;

    private final SplittableRandom random = new SplittableRandom(1);

    /** The number of each group's last batch, by its first slot. */
    private final NavigableMap<Integer, Long> groups = new TreeMap<>(Map.of(0, 0L));

    private final List<List<Integer>> loadedBySlot = listForEachSlot();
    private long loggedBytes;

    /** It has split into all its parts after a few batches, or after many. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void thePartsOfAGroupThatSplitsGetTheirOwnPiecesInOrderAndFewOfTheOthers(int piecesBetweenSplits) {
        Loading loading = new Loading(this::load, List.of(answerOf(0)), 1);
        List<List<Integer>> sentBySlot = listForEachSlot();
        for (int number = 0; number < PIECES; number++) {
            if (number % piecesBetweenSplits == 0 && groups.size() < PARTS) {
                int slot = random.nextInt(SLOTS);
                groups.put(slot, groups.floorEntry(slot).getValue());
            }
            int start = random.nextInt(SLOTS);
            int end = number % 500 == 0 ? SLOTS : start + 1;
            loading.expect(start, random.nextInt(500 << 10));
            loading.accept(start, end, new ByteWriter().raw(piece(start, end, number)));
            for (List<Integer> sent : sentBySlot.subList(start, end)) {
                sent.add(number);
            }
        }
        loading.flush();

        assertThat(groups).hasSize(PARTS);
        assertThat(loadedBySlot).isEqualTo(sentBySlot);
        assertThat(loggedBytes).isLessThan(PIECES * PIECE_BYTES * 6L / 5);
    }

    private static byte[] piece(int start, int end, int number) {
        return ByteBuffer.allocate(PIECE_BYTES)
                .putInt(start)
                .putInt(end)
                .putInt(number)
                .array();
    }

    private CompletableFuture<List<Ranges.Answer>> load(int start, int end, String method, Object... arguments) {
        assertThat(groups).containsKey(start);
        ByteBuffer batch = ByteBuffer.wrap((byte[]) arguments[2]);
        List<Ranges.Answer> parts =
                groups.subMap(start, end).keySet().stream().map(this::answerOf).toList();
        for (Ranges.Answer part : parts) {
            assertThat(groups.merge(part.start(), 1L, Long::sum)).isEqualTo(arguments[1]);
            loggedBytes += batch.limit();
            for (int at = 0; at < batch.limit(); at += PIECE_BYTES) {
                int last = Math.min(part.end(), batch.getInt(at + 4));
                for (int slot = Math.max(part.start(), batch.getInt(at)); slot < last; slot++) {
                    loadedBySlot.get(slot).add(batch.getInt(at + 8));
                }
            }
        }
        return CompletableFuture.completedFuture(parts);
    }

    private Ranges.Answer answerOf(int group) {
        Integer next = groups.higherKey(group);
        return new Ranges.Answer(group, Map.of("end", next == null ? (long) SLOTS : next));
    }

    private static List<List<Integer>> listForEachSlot() {
        return Stream.<List<Integer>>generate(ArrayList::new).limit(SLOTS).toList();
    }
}
