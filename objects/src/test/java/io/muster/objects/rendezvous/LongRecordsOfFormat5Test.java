package io.muster.objects.rendezvous;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.FakeHost;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CrcPair;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Values;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Parts as release 0.5.0 saved them. */
class LongRecordsOfFormat5Test {
    private static final int LENGTH = 1 << 19;

    private final FakeHost restarted = new FakeHost(LiveAllreduce.TYPE);
    private final FakeHost restored = new FakeHost(LiveAllreduce.TYPE);

    @Test
    void aLongTotalBehindShortRecordsIsCutUp() {
        long[] total = LongStream.range(1L << 40, (1L << 40) + LENGTH).toArray();
        ByteWriter part = progress();
        finished(part, 0, Values.result(7L));
        finished(part, 1, FakeHost.packedResult(total));

        load(part.u8(0).toArray());

        assertThat(restored.call("total", 0)).isEqualTo(7L);
        assertThat(restored.send("total", 1).result).isEqualTo(FakeHost.packedResult(total));
        assertThat(restored.parts()).containsExactlyElementsOf(restarted.parts());
    }

    @Test
    void denseCarriesAreCutUpAndEqualThoseOfAReplay() {
        FakeHost replayed = new FakeHost(LiveAllreduce.TYPE);
        replayed.rules = LogRules.VERSION_5;
        long[] fingerprints = new long[3];
        for (int party = 0; party < 2; party++) {
            replayed.call("contribute", 3, party, 0, "sum", one(Long.MAX_VALUE));
            byte[] vector = FakeHost.encode(one(Long.MAX_VALUE));
            fingerprints[party] = CrcPair.of(vector, 0, vector.length);
        }
        long[] carries = new long[LENGTH];
        carries[70_000] = 1;
        ByteWriter part = progress();
        RoundsSnapshot.writeLongs(part.u8(RoundsSnapshot.FINGERPRINTS).varint(0), fingerprints);
        RoundsSnapshot.writeLongs(part.u8(RoundsSnapshot.CARRIES_IN_FORMAT_5).varint(0), carries);

        load(replayed.parts().get(0));
        load(part.u8(0).toArray());

        assertThat(restored.parts())
                .containsExactlyElementsOf(restarted.parts())
                .containsExactlyElementsOf(replayed.parts());
        assertThat(restored.send("reduce", 3, 2, 0, "sum", one(-Long.MAX_VALUE)).result)
                .isEqualTo(FakeHost.packedResult(one(Long.MAX_VALUE)));
        assertThat(restarted.send("reduce", 3, 2, 0, "sum", one(1)).message()).contains("element 70000 of the total");
    }

    private void load(byte[] part) {
        restarted.object.restore(new ByteReader(part));
        LongRecords.cut(new ByteReader(part), piece -> {
            assertThat(piece.remaining()).isLessThan(1 << 20);
            restored.object.restore(piece);
        });
    }

    private static SparseLongs one(long value) {
        return new SparseLongs(LENGTH, new int[] {70_000}, new long[] {value});
    }

    private static ByteWriter progress() {
        return new ByteWriter().u8(RoundsSnapshot.PROGRESS).varint(0).text("");
    }

    private static void finished(ByteWriter part, int round, byte[] result) {
        RoundsSnapshot.writeLongs(
                part.u8(RoundsSnapshot.FINISHED)
                        .varint(round)
                        .varint(2)
                        .text("sum")
                        .blob(result),
                new long[2]);
    }
}
