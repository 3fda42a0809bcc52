package io.muster.objects.rendezvous;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.vectors.Accumulator;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** An allreduce at one instant: each open sum in as many parts as it needs, and then records. */
final class RoundsSnapshot implements LiveObject.Saved {
    static final int PROGRESS = 1;
    static final int FINISHED_IN_FORMAT_2 = 2;
    static final int WAITER = 3;
    static final int PIECE = 4;
    static final int FINISHED = 5;
    static final int KEPT_FROM = 6;
    static final int GATHER = 7;
    static final int VALUE = 8;
    static final int CARRIES = 9;
    static final int FINGERPRINTS = 10;

    private record Sum(long round, byte[] header, Accumulator accumulator) {}

    private final Deque<Sum> sums = new ArrayDeque<>();
    private final RecordRuns records = new RecordRuns();
    private final FinishedRounds finished;
    private final long finishedBytes;
    private final long forgottenBefore;
    private final long copiedBytes;
    private int nextPiece;

    /** Finished rounds are shared until they are forgotten. What is still open may be copied. */
    RoundsSnapshot(FinishedRounds finished, long copiedBytes) {
        this.finished = finished;
        this.copiedBytes = copiedBytes;
        finishedBytes = finished.bytes();
        forgottenBefore = finished.forgottenBytes();
    }

    @Override
    public long keptBytes() {
        return copiedBytes + Math.min(finishedBytes, finished.forgottenBytes() - forgottenBefore);
    }

    RecordRuns records() {
        return records;
    }

    void addSum(long round, byte[] header, Accumulator snapshot) {
        sums.add(new Sum(round, header, snapshot));
    }

    /** The array must not change. */
    void addLongs(int tag, long round, long[] numbers) {
        records.add(tag, numbers.length == 0 ? 0 : 1, (out, i) -> writeLongs(out.varint(round), numbers));
    }

    static void writeLongs(ByteWriter out, long[] numbers) {
        out.varint(numbers.length);
        Arrays.stream(numbers).forEach(out::i64);
    }

    static long[] readLongs(ByteReader in) {
        long[] numbers = new long[in.count()];
        Arrays.setAll(numbers, i -> in.i64());
        return numbers;
    }

    @Override
    public boolean writePart(ByteWriter out) {
        Sum sum = sums.peek();
        if (sum == null) {
            return records.writePart(out);
        }
        int full = out.size() + RecordRuns.PART_BYTES;
        out.u8(PIECE).varint(sum.round);
        if (nextPiece == 0) {
            out.raw(sum.header);
        }
        nextPiece = sum.accumulator.writePiece(out, nextPiece, full);
        if (nextPiece == 0) {
            sums.remove();
        }
        return true;
    }
}
