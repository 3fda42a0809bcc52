package io.muster.node.tasks;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.state.apply.Staging;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes a batch's pieces, stages them and collects their tickets. Several relays may work on it at once. */
final class Upload {
    private final BatcherPort owner;
    private final Label label;
    private final Queue<Piece> unsent;
    private final @Nullable Offer offer;
    private final long[] offerAsSent;
    private final Runnable stuck;
    private final Consumer<Staged> then;
    private final LongArrayList receipts = new LongArrayList();
    private final LongArrayList shares = new LongArrayList();
    private byte @Nullable [] failure;
    private int unanswered;
    private int underWay;

    /** Whose the pieces are. */
    record Label(SetAddress set, long batch, long worker) {
        /** A call that stages the piece. */
        ByteWriter call(Piece piece, String method, long[]... vectors) {
            int size = piece.weight()
                    + set.name().length()
                    + Stream.of(vectors).mapToInt(vector -> 8 * vector.length).sum();
            ByteWriter call = set.stagingCall(piece.slot, method, size, batch, piece.turn, set.nameBytes(), worker);
            Stream.of(vectors).forEach(vector -> Values.write(call, vector));
            piece.entries.forEach(entry -> entry.writeTo(call));
            return call;
        }
    }

    record Piece(long turn, int slot, List<SlotWrites.Entry> entries, int longestTotal) {
        int weight() {
            return entries.stream().mapToInt(SlotWrites.Entry::weight).sum();
        }
    }

    /**
     * How staging ended: with a receipt for each piece that the batch must apply, or with the result of a call that failed.
     *
     * @param shares the slot, the ticket and the number of batches of each piece that it has in common with others
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Staged(long[] receipts, long[] shares, byte @Nullable [] failure) {}

    Upload(
            BatcherPort owner,
            Label label,
            List<Piece> pieces,
            @Nullable Offer offer,
            Runnable stuck,
            Consumer<Staged> then) {
        this.offer = offer;
        offerAsSent = offer == null ? new long[0] : offer.toLongs();
        this.owner = owner;
        this.label = label;
        this.stuck = stuck;
        this.then = then;
        unsent = new ArrayDeque<>(pieces);
        unanswered = pieces.size() + 1;
    }

    void start() {
        sendOn(owner);
        countDown(owner);
    }

    /** Each piece leaves before the next is encoded, so the logs are at work meanwhile. */
    void sendOn(BatcherPort port) {
        Piece piece = takeNext();
        if (piece == null) {
            return;
        }
        long turn = piece.turn;
        int slot = piece.slot;
        ByteWriter call = offer != null && offer.has(slot)
                ? label.call(piece, Staging.SHARE, new long[0], offerAsSent)
                : label.call(piece, Staging.STAGE);
        port.call(call, stuck, result -> {
            onAnswer(port, turn, slot, result);
            sendOn(port);
        });
        port.atEndOfTurn(() -> sendOn(port));
    }

    private synchronized @Nullable Piece takeNext() {
        Piece piece = underWay < StagedBatch.MOST_CALLS_AT_ONCE ? unsent.poll() : null;
        underWay += piece == null ? 0 : 1;
        return piece;
    }

    private synchronized void onAnswer(BatcherPort port, long turn, int slot, byte[] result) {
        underWay--;
        Object answer = SetAddress.isOk(result) ? SetAddress.valueOf(result) : null;
        if (answer instanceof Long ticket) {
            new StagedPiece(turn, slot, ticket).addTo(receipts);
        } else if (answer instanceof long[] shared) {
            long ticket = shared[0];
            shares.addAll(LongList.of(slot, ticket, shared[1]));
            if (shared[2] == label.batch) {
                new StagedPiece(turn, slot, ticket).addTo(receipts);
            }
        } else {
            failure = result;
            unanswered -= unsent.size();
            unsent.clear();
        }
        countDown(port);
    }

    private synchronized void countDown(BatcherPort port) {
        if (--unanswered == 0) {
            Staged staged = new Staged(receipts.toLongArray(), shares.toLongArray(), failure);
            Executor ownersThread = port == owner ? owner::atEndOfTurn : owner::execute;
            ownersThread.execute(() -> then.accept(staged));
        }
    }
}
