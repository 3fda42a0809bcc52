package io.muster.node.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.relay.Envelopes;
import io.muster.objects.BuiltInTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Values;
import io.muster.state.Envelope;
import io.muster.state.GroupState;
import io.muster.state.GroupStates;
import io.muster.state.Replies;
import io.muster.state.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTest {
    private static final int LENGTH = Folds.LEAST_CALL_BYTES + 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteWriter calls = new ByteWriter();
    private int count;

    @ParameterizedTest
    @ValueSource(longs = {255, Short.MAX_VALUE, Integer.MAX_VALUE})
    void foldedMergesTakeLittleLogAndEndAsTheyWouldSingly(long largest) {
        for (int i = 0; i < 400; i++) {
            long[] counts = counts(i % 3 == 0 ? 255 : largest);
            counts[0] = largest;
            merge("key" + i % 2, counts);
            merge("lonely" + i / 2, new long[] {i});
            if (i % 7 == 0) {
                merge("key0", counts, "sum");
            }
        }
        List<byte[]> entries = entries();
        assertThat(entries).hasSizeGreaterThan(1);
        assertThat(entries.stream().mapToInt(entry -> entry.length).sum()).isLessThan(calls.size() / 3);
        assertThat(new Outcome(entries)).usingRecursiveComparison().isEqualTo(new Outcome(List.of(calls.toArray())));
    }

    @Test
    void otherMergesAreLoggedAsTheyCame() {
        for (int i = 0; i < 5; i++) {
            for (long odd : new long[] {-1, Integer.MIN_VALUE, Integer.MAX_VALUE + 1L}) {
                long[] counts = counts(255);
                counts[LENGTH - 1] = odd;
                merge("k", counts);
            }
            merge("k", counts(255), "max");
            merge("k", counts(255), "sum", "surplus");
            merge("k", new double[LENGTH]);
            merge("k", new SparseLongs(LENGTH, IntStream.range(0, LENGTH).toArray(), counts(255)));
            merge(7L, counts(255));
            merge("short", new long[] {1, 2});
        }
        merge("pair", counts(255));
        merge("pair", counts(255));
        ByteWriter logged = new ByteWriter();
        entries().forEach(logged::raw);
        assertThat(logged.toArray()).isEqualTo(calls.toArray());
    }

    @Test
    void j2_noDamageToAFoldStopsAReplicaOrSpoilsItsImage() {
        for (int i = 0; i < 4; i++) {
            merge("k", counts(255));
        }
        byte[] entry = entries().getFirst();
        for (int at = 0; at < entry.length; at++) {
            for (int flipped : new int[] {1, 2, 0x80, 0xFF}) {
                byte[] damaged = entry.clone();
                damaged[at] ^= (byte) flipped;
                assertThat(new Outcome(List.of(damaged)).answers).hasSizeLessThanOrEqualTo(4);
            }
        }
    }

    private List<byte[]> entries() {
        Batch batch = new Batch();
        batch.addNew(calls.toArray(), 0, calls.size());
        List<byte[]> entries = new ArrayList<>();
        batch.drainTo((bytes, from, to) -> entries.add(Arrays.copyOfRange(bytes, from, to)));
        assertThat(batch.isEmpty()).isTrue();
        return entries;
    }

    private long[] counts(long largest) {
        return random.longs(LENGTH, 0, largest + 1).toArray();
    }

    private void merge(Object... arguments) {
        ByteWriter call = new ByteWriter();
        CallHeader.generated(call, 0, 0, CallHeader.NO_WAIT_LIMIT, 1, count % 50, ++count, 0, 0);
        Operation.begin(call, "map", "m", "merge");
        Arrays.stream(arguments).forEach(argument -> Values.write(call, argument));
        long fingerprint = Envelope.fingerprintOf(new CallView().wrap(call.array(), 0, call.size()));
        calls.i32(call.size())
                .i32(Envelopes.origin(1, 0))
                .i64(count)
                .i64(fingerprint)
                .raw(call.toArray());
    }

    /** What a new state answers to these entries, and the digest of its image, which must be one that restores. */
    private static final class Outcome implements Replies {
        final Map<Long, String> answers = new HashMap<>();

        @SuppressWarnings("UnusedVariable") // It is compared.
        final long digest;

        Outcome(List<byte[]> entries) {
            GroupStates states = new GroupStates(BuiltInTypes.all(), 1000);
            GroupState state = states.empty(0, Slots.COUNT);
            entries.forEach(entry -> new CallRuns().run(state, entry, 0, entry.length, this));
            GroupState.Image image = state.freeze();
            GroupState.Restorer restorer = states.restorer();
            for (byte[] chunk = image.nextChunk(); chunk != null; chunk = image.nextChunk()) {
                restorer.add(chunk);
            }
            restorer.finish();
            digest = image.digest();
        }

        @Override
        public void send(int origin, long tag, byte[] result) {
            answers.put(tag, HexFormat.of().formatHex(result));
        }

        @Override
        public void send(int origin, long tag, long value) {
            send(origin, tag, Values.result(value));
        }
    }
}
