package io.muster.node.tasks;

import io.muster.protocol.ByteWriter;
import io.muster.state.apply.Staging;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes a batch's pieces, stages them and collects their tickets. Several relays may work on it at once. */
final class Upload {
    private final BatcherPort owner;
    private final Label label;
    private final Queue<Piece> unsent;
    private final Runnable stuck;
    private final Consumer<Staged> then;
    private final LongArrayList receipts = new LongArrayList();
    private byte @Nullable [] failure;
    private int unanswered;

    /** Whose the pieces are. */
    record Label(SetAddress set, long batch, long worker) {}

    record Piece(long turn, int slot, List<Pile.Entry> entries) {}

    /** How staging ended: with a receipt for each piece, or with the result of a call that failed. */
    @SuppressWarnings("ArrayRecordComponent")
    record Staged(long[] receipts, byte @Nullable [] failure) {}

    Upload(BatcherPort owner, Label label, List<Piece> pieces, Runnable stuck, Consumer<Staged> then) {
        this.owner = owner;
        this.label = label;
        this.stuck = stuck;
        this.then = then;
        unsent = new ConcurrentLinkedQueue<>(pieces);
        unanswered = pieces.size() + 1;
    }

    void start() {
        sendOn(owner);
        countDown(owner);
    }

    /** Each piece leaves before the next is encoded, so the logs are at work meanwhile. */
    void sendOn(BatcherPort port) {
        Piece piece = unsent.poll();
        if (piece == null) {
            return;
        }
        SetAddress set = label.set;
        int size = piece.entries.stream().mapToInt(Pile.Entry::weight).sum()
                + set.name().length();
        long turn = piece.turn;
        int slot = piece.slot;
        ByteWriter call = set.stagingCall(slot, Staging.STAGE, size, label.batch, turn, set.nameBytes(), label.worker);
        piece.entries.forEach(entry -> entry.writeTo(call));
        port.call(call, stuck, result -> onAnswer(port, turn, slot, result));
        port.atEndOfTurn(() -> sendOn(port));
    }

    private synchronized void onAnswer(BatcherPort port, long turn, int slot, byte[] result) {
        if (SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof Long ticket) {
            new StagedPiece(turn, slot, ticket).addTo(receipts);
        } else {
            failure = result;
        }
        countDown(port);
    }

    private synchronized void countDown(BatcherPort port) {
        if (--unanswered == 0) {
            Staged staged = new Staged(receipts.toLongArray(), failure);
            Executor ownersThread = port == owner ? owner::atEndOfTurn : owner::execute;
            ownersThread.execute(() -> then.accept(staged));
        }
    }
}
