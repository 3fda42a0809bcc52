package io.muster.objects.vectors;

import io.muster.objects.values.ChunkedResult;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ElementType;
import io.muster.protocol.Layout;
import org.jspecify.annotations.Nullable;

/**
 * Tells the heap that the pieces of saved vectors will take once they are restored, which can be a thousand times their
 * size. It unpacks nothing. Each vector's pieces must come in order.
 */
public final class SavedSizes {
    /** A chunk's own objects, and its place in its accumulator. */
    private static final int BYTES_PER_CHUNK = 80;

    /** Of the accumulator whose pieces are coming. */
    private @Nullable Layout layout;

    /** Of any stored value, as {@link StoredValues#save} wrote it. It is 0 for one that takes about its own size. */
    public long ofFirstPiece(ByteReader piece) {
        layout = null;
        if (piece.peek() == Accumulator.TAG) {
            piece.skip(1);
            Layout sum = Layout.read(piece, piece.u8());
            layout = sum;
            return (long) Long.BYTES * sum.length()
                    + (long) BYTES_PER_CHUNK * Chunk.countOf(sum)
                    + furtherLayerBytes(sum, 0, piece);
        }
        if (piece.peek() == ChunkedResult.TAG) {
            ChunkedResult.skipToValue(piece);
        }
        int tag = piece.u8();
        if (!Layout.isDenseArray(tag)) {
            return 0;
        }
        Layout array = Layout.read(piece, tag);
        return array.type() == ElementType.INT64 ? (long) Long.BYTES * array.length() : 0;
    }

    public long ofLaterPiece(ByteReader piece) {
        return layout == null ? 0 : furtherLayerBytes(layout, piece.natural(), piece);
    }

    private static long furtherLayerBytes(Layout sum, int firstChunk, ByteReader piece) {
        long bytes = 0;
        for (int index = firstChunk;
                sum.type().isFloating() && piece.hasMore() && index < Chunk.countOf(sum);
                index++) {
            bytes += FloatingChunk.skipToWeigh(piece, Chunk.lengthOf(sum, index));
        }
        return bytes;
    }
}
