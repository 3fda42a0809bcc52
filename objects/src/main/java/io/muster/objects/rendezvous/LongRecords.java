package io.muster.objects.rendezvous;

import io.muster.objects.core.RecordRuns;
import io.muster.objects.values.ChunkedResult;
import io.muster.objects.vectors.Carries;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts up the records of a saved allreduce which formats before 6 wrote whole, and which no call could have brought. */
public final class LongRecords {
    private LongRecords() {}

    /** Hands on short parts that restore what this part would. Each reader is valid until the action returns. */
    public static void cut(ByteReader part, Consumer<ByteReader> action) {
        int tag = part.peek();
        if (part.remaining() <= ChunkedResult.LONGEST_SAVED_WHOLE
                || tag == RoundsSnapshot.PIECE
                || tag == RoundsSnapshot.TOTAL_PIECE) {
            action.accept(part);
            return;
        }
        // A part ends with the record that fills it, so only the last can be long.
        ByteReader last = lastRecordOf(part.duplicate());
        int earlierBytes = last.position() - part.position();
        RoundsSnapshot pieces = inPieces(last);
        if (pieces == null) {
            action.accept(part);
            return;
        }
        ByteWriter out = new ByteWriter().raw(part.array(), part.position(), earlierBytes);
        for (boolean hasMore = true; hasMore; out.clear()) {
            hasMore = pieces.writePart(out);
            action.accept(new ByteReader(out.array(), 0, out.size()));
        }
    }

    /** Null for a record that is still saved whole. */
    private static @Nullable RoundsSnapshot inPieces(ByteReader in) {
        FinishedRounds finished = new FinishedRounds();
        RoundsSnapshot pieces = new RoundsSnapshot(finished, 0);
        int tag = in.u8();
        switch (tag) {
            case RoundsSnapshot.FINISHED, RoundsSnapshot.FINISHED_IN_FORMAT_2 -> {
                finished.restore(tag, in);
                finished.save(pieces);
            }
            case RoundsSnapshot.CARRIES_IN_FORMAT_5 -> pieces.addCarries(in.varint(), Carries.readDense(in));
            case RoundsSnapshot.VALUE -> {
                long round = in.varint();
                int party = in.natural();
                pieces.addPartyValue(round, party, in.blob());
            }
            default -> {
                return null;
            }
        }
        return pieces;
    }

    private static ByteReader lastRecordOf(ByteReader in) {
        ByteReader last;
        do {
            last = in.duplicate();
            skipRecord(in);
        } while (in.remaining() > 1);
        return last;
    }

    private static void skipRecord(ByteReader in) {
        int tag = in.u8();
        in.varint();
        switch (tag) {
            case RoundsSnapshot.KEPT_FROM -> {}
            case RoundsSnapshot.PROGRESS -> in.text();
            case RoundsSnapshot.WAITER -> in.varint();
            case RoundsSnapshot.CARRIES -> Carries.NONE.withPiece(in);
            case RoundsSnapshot.CARRIES_IN_FORMAT_5, RoundsSnapshot.FINGERPRINTS -> in.skip(Long.BYTES * in.count());
            case RoundsSnapshot.VALUE -> skipNumberAndBlobs(in, 1);
            case RoundsSnapshot.GATHER -> skipNumberAndBlobs(in, 2).varint();
            case RoundsSnapshot.FINISHED -> skipNumberAndBlobs(in, 2).skip(Long.BYTES * in.count());
            case RoundsSnapshot.FINISHED_IN_FORMAT_2 -> {
                in.varint();
                skipNumberAndBlobs(in, 1);
            }
            default -> throw RecordRuns.unknown(tag);
        }
    }

    private static ByteReader skipNumberAndBlobs(ByteReader in, int blobs) {
        in.varint();
        for (int i = 0; i < blobs; i++) {
            in.skip(in.count());
        }
        return in;
    }
}
