package io.muster.server.redis;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the commands of all connections to what the heap can spare. A command's length is known only at its end, so half-read
 * ones could fill any total and wait for each other. One connection at a time may therefore go past it, and past the
 * total for open transactions. It waits for no other connection, so the turn always moves on. Owned by the connection's thread.
 */
final class InputCredit {
    /** More than one read can bring of the commands behind the one that has ended. */
    private static final int MOST_BYTES_AFTER_TURN = 1 << 20;

    /** So many clients that stall in their turns are probably waiting for those in line. */
    private static final int MOST_STALLS_AHEAD = 2;

    private final Shared shared;
    private final Executor thread;
    private final Runnable onTurn;
    private long takenBytes;
    private long lastHeldBytes;
    private long openBytes;
    private long stallsBeforeLine;
    private boolean wantsTurn;
    private boolean inLine;
    private boolean hasTurn;

    record Shared(Credits bytes, Credits open, Credits turn, AtomicLong stalls) {
        /** A command takes up to four times its length, and the copies of one long call need most of a small heap's rest. */
        static Shared forHeap(long heapBytes, long portBytes) {
            return new Shared(
                    new Credits(Math.max(4 << 20, heapBytes / 16 - (12 << 20))),
                    new Credits(Math.clamp(heapBytes / 4 - (48 << 20), 16 << 20, portBytes - (32 << 20))),
                    new Credits(1),
                    new AtomicLong());
        }
    }

    InputCredit(Shared shared, Executor thread, Runnable onTurn) {
        this.shared = shared;
        this.thread = thread;
        this.onTurn = onTurn;
    }

    /** Counts an open transaction. It has no copies yet, so within their total it counts against nothing else. */
    void holdOpen(long bytes) {
        shared.open.take(bytes - openBytes);
        openBytes = bytes;
    }

    /** Counts the connection's commands, and keeps what has been granted for the word that would bring them to the second figure. */
    void hold(long heldBytes, long withWordBytes) {
        wantsTurn = false;
        if (hasTurn
                && !lacksRoomToStayOpen()
                && (withWordBytes == 0 || heldBytes < Math.min(lastHeldBytes, MOST_BYTES_AFTER_TURN))) {
            hasTurn = false;
            shared.turn.giveBack(1);
        }
        lastHeldBytes = heldBytes;
        long bytes = hasTurn ? 0 : Math.clamp(takenBytes, heldBytes, withWordBytes);
        shared.bytes.take(bytes - takenBytes);
        takenBytes = bytes;
    }

    /** Returns whether the connection may read on. */
    boolean tryGrowTo(long withWordBytes, boolean inTransaction) {
        if (hasTurn || (takenBytes == withWordBytes && takenBytes > lastHeldBytes)) {
            return true;
        }
        return withWordBytes == 0 || (!(inTransaction && shared.open.isAbove(Fill.ALL)) && tryTakeUpTo(withWordBytes));
    }

    /** Returns whether so much, with the open transaction, may be copied into a call. */
    boolean tryCopy(long bytes) {
        return hasTurn || (bytes <= takenBytes ? !shared.bytes.isAbove(Fill.ALL) : tryTakeUpTo(bytes));
    }

    private boolean tryTakeUpTo(long bytes) {
        boolean room = shared.bytes.tryTake(bytes - takenBytes, Fill.ALL);
        takenBytes = room ? bytes : takenBytes;
        return room;
    }

    void onStall() {
        if (hasTurn) {
            shared.stalls.incrementAndGet();
        }
    }

    /** Otherwise each transaction in line could stall in its turn, and together keep long commands out for minutes. */
    boolean transactionWaitsInVain() {
        return inLine && lacksRoomToStayOpen() && shared.stalls.get() - stallsBeforeLine >= MOST_STALLS_AHEAD;
    }

    boolean lacksRoomToStayOpen() {
        return openBytes > 0 && shared.open.isAbove(Fill.ALL);
    }

    boolean keepsOthersFromTurn() {
        return hasTurn && shared.turn.hasLine();
    }

    boolean hasTurn() {
        return hasTurn;
    }

    /** The wish lasts until the next {@link #hold}, and the place in line until the turn has come. */
    void askForTurn() {
        wantsTurn = true;
        if (!inLine) {
            inLine = true;
            stallsBeforeLine = shared.stalls.get();
            shared.turn.request(1, Fill.ALL, () -> thread.execute(this::beginTurn));
        }
    }

    private void beginTurn() {
        inLine = false;
        hasTurn = wantsTurn;
        if (hasTurn) {
            onTurn.run();
        } else {
            shared.turn.giveBack(1);
        }
    }
}
