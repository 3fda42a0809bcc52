package io.muster.objects.core;

import io.muster.objects.compat.OldAccumulator;
import io.muster.objects.values.ChunkedResult;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.PackedAccumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pieces of saved accumulators, or tells the heap that they will take once they are restored, which can be a
 * thousand times their size. Each one's pieces must come in order.
 */
public final class SavedSums {
    /** For the accumulator whose pieces are coming. */
    private ToLongFunction<ByteReader> laterPieces = piece -> 0;

    public static boolean begins(ByteReader piece) {
        return piece.peek() == PackedAccumulator.TAG || OldAccumulator.begins(piece);
    }

    public static Accumulator readFirstPiece(ByteReader piece) {
        return OldAccumulator.begins(piece)
                ? OldAccumulator.readFirstPiece(piece)
                : PackedAccumulator.readFirstPiece(piece);
    }

    /**
     * Reads the next piece of any stored value, and returns the value so far.
     *
     * @param earlier what the piece before gave, or null for the first
     */
    public static Object readPiece(@Nullable Object earlier, ByteReader piece) {
        if (earlier == null) {
            return begins(piece) ? readFirstPiece(piece) : StoredValues.restore(piece);
        } else if (earlier instanceof Accumulator sum) {
            sum.readLaterPiece(piece);
            return sum;
        } else if (earlier instanceof ChunkedResult chunked) {
            return chunked.withPiece(piece);
        }
        throw new MalformedException("a saved value goes on after its end");
    }

    /** Of any stored value, as {@link StoredValues#save} wrote it. It is 0 for one that takes about its own size. */
    public long weighFirstPiece(ByteReader piece) {
        laterPieces = later -> 0;
        if (OldAccumulator.begins(piece)) {
            Layout sum = PackedAccumulator.readHead(piece);
            laterPieces = later -> OldAccumulator.weighFurtherLayers(sum, later.natural(), later);
            return OldAccumulator.weighFirstLayer(sum) + OldAccumulator.weighFurtherLayers(sum, 0, piece);
        } else if (begins(piece)) {
            Layout sum = PackedAccumulator.readHead(piece);
            laterPieces = later -> PackedAccumulator.weighLaterPiece(sum, later);
            return weighLaterPiece(piece);
        } else if (piece.peek() == ChunkedResult.TAG) {
            ChunkedResult.skipToValue(piece);
        }
        int tag = piece.u8();
        if (!Layout.isDenseArray(tag)) {
            return 0;
        }
        Layout array = Layout.read(piece, tag);
        return array.type() == ElementType.INT64 ? (long) Long.BYTES * array.length() : 0;
    }

    public long weighLaterPiece(ByteReader piece) {
        return laterPieces.applyAsLong(piece);
    }
}
