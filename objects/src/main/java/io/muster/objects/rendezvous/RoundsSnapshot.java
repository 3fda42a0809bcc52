package io.muster.objects.rendezvous;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Carries;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** An allreduce at one instant: its open sums, then records, and then the values that are too long for one part. */
final class RoundsSnapshot implements LiveObject.Saved {
    static final int PROGRESS = 1;
    static final int FINISHED_IN_FORMAT_2 = 2;
    static final int WAITER = 3;
    static final int PIECE = 4;
    static final int FINISHED = 5;
    static final int KEPT_FROM = 6;
    static final int GATHER = 7;
    static final int VALUE = 8;
    static final int CARRIES_IN_FORMAT_5 = 9;
    static final int FINGERPRINTS = 10;
    static final int CARRIES = 11;
    static final int TOTAL_PIECE = 12;
    static final int VALUE_PIECE = 13;

    /** A stored value with a part for each piece. Each begins with the label, and the first goes on with the header. */
    private record InPieces(ByteWriter label, ByteWriter header, Object value) {}

    private final Deque<InPieces> sums = new ArrayDeque<>();
    private final Deque<InPieces> longValues = new ArrayDeque<>();
    private final RecordRuns records = new RecordRuns();
    private final FinishedRounds finished;
    private final long finishedBytes;
    private final long forgottenBefore;
    private final long copiedBytes;
    private int nextPiece;
    private boolean hasRecords = true;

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

    void addSum(long round, ByteWriter header, Accumulator snapshot) {
        sums.add(new InPieces(new ByteWriter().u8(PIECE).varint(round), header, snapshot));
    }

    void addTotal(long round, ByteWriter header, Object stored) {
        longValues.add(new InPieces(new ByteWriter().u8(TOTAL_PIECE).varint(round), header, stored));
    }

    void addPartyValue(long round, int party, Object stored) {
        longValues.add(
                new InPieces(new ByteWriter().u8(VALUE_PIECE).varint(round).varint(party), new ByteWriter(0), stored));
    }

    void addCarries(long round, Carries carries) {
        records.add(CARRIES, carries.pieces(), (out, piece) -> carries.writePiece(out.varint(round), piece));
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
        if (!sums.isEmpty()) {
            writePiece(sums, out);
        } else if (hasRecords) {
            hasRecords = records.writePart(out);
        } else {
            writePiece(longValues, out);
        }
        return hasRecords || !longValues.isEmpty();
    }

    private void writePiece(Deque<InPieces> values, ByteWriter out) {
        InPieces next = values.element();
        int full = out.size() + RecordRuns.PART_BYTES;
        out.raw(next.label.toArray());
        if (nextPiece == 0) {
            out.raw(next.header.toArray());
        }
        nextPiece = StoredValues.save(next.value, out, nextPiece, full);
        if (nextPiece == 0) {
            values.remove();
        }
    }
}
