package io.muster.node.tasks;

import io.muster.protocol.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a primary add a batch's large pieces to those of other nodes. Batches that share a piece count together or not
 * at all.
 *
 * @param slots those of the pieces on offer, in rising order
 */
@SuppressWarnings("ArrayRecordComponent")
record Offer(Progress progress, long[] slots) {
    /** A primary looks only at calls of this size. */
    static final int LEAST_PIECE_BYTES = 16 << 10;

    /** A primary adds on the node thread, which must not be held up for long. */
    static final int MOST_PIECE_BYTES = 4 << 20;

    /** With more nodes than this, most groups hear from only some, and could not tell when to stop waiting. */
    static final int MOST_NODES = 8;

    /** Less costs the logs too little to be worth waiting for. */
    private static final int LEAST_BYTES = 1 << 20;

    private static final int MOST_PIECES = 1024;

    /** How many of a set's tasks a node has sent, with this batch. */
    record Progress(long sent, long count) {}

    /** Null if it is not worth it, or if some pieces must be applied after others. */
    static @Nullable Offer of(List<Upload.Piece> pieces, Progress progress) {
        List<Upload.Piece> large = pieces.stream()
                .filter(piece -> piece.longestTotal() >= LEAST_PIECE_BYTES && piece.weight() <= MOST_PIECE_BYTES)
                .limit(MOST_PIECES)
                .toList();
        boolean worthIt = Math.min(progress.sent, progress.count - progress.sent) * MOST_NODES >= progress.count
                && pieces.stream().allMatch(piece -> piece.turn() == 0)
                && large.stream().mapToLong(Upload.Piece::weight).sum() >= LEAST_BYTES;
        return worthIt
                ? new Offer(
                        progress, large.stream().mapToLong(Upload.Piece::slot).toArray())
                : null;
    }

    static Offer read(long[] numbers) {
        if (numbers.length < 2) {
            throw new MalformedException("an offer is cut short");
        }
        return new Offer(new Progress(numbers[0], numbers[1]), Arrays.copyOfRange(numbers, 2, numbers.length));
    }

    long[] toLongs() {
        return LongStream.concat(LongStream.of(progress.sent, progress.count), Arrays.stream(slots))
                .toArray();
    }

    boolean has(int slot) {
        return Arrays.binarySearch(slots, slot) >= 0;
    }
}
