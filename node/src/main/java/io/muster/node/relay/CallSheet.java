package io.muster.node.relay;

import static io.muster.protocol.Invariants.invariant;

import io.muster.node.combine.HomePile;
import io.muster.protocol.CallView;
import io.muster.state.core.Slots;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Short calls that have been sent once, as rows with consecutive tags. A row that succeeds is struck out, having had no object, timer
 * or entry in a table. Anything else that happens to it first makes it a {@link PendingCall} again, under the same tag.
 */
final class CallSheet {
    static final int ROWS = 256;
    static final int MOST_CALL_BYTES = 512;
    private static final int BYTES = 64 * ROWS;

    final long firstTag;

    /** Null once the row has been struck out. */
    private final @Nullable ClientRequest[] requests = new ClientRequest[ROWS];

    private final short[] places = new short[ROWS];
    private final long[] meterNotes = new long[ROWS];

    // The rest is read only if a row leaves.
    private final @Nullable HomePile[] piles = new HomePile[ROWS];
    private final long[] fingerprints = new long[ROWS];
    private final long[] sentAt = new long[ROWS];
    private final int[] tagOffsets = new int[ROWS];
    private final int[] groups = new int[ROWS];
    private final short[] starts = new short[ROWS + 1];
    private final byte[] bytes = new byte[BYTES];

    private int rows;
    private int live;

    CallSheet(long firstTag) {
        this.firstTag = firstTag;
    }

    static int rowOf(long tag) {
        return (int) tag & (ROWS - 1);
    }

    int rows() {
        return rows;
    }

    boolean isFull() {
        return rows == ROWS || starts[rows] > BYTES - MOST_CALL_BYTES;
    }

    boolean isEmpty() {
        return live == 0;
    }

    long nextTag() {
        return firstTag + rows;
    }

    /** The call has the next tag, with its flags. */
    void add(PendingCall call) {
        int row = rows++;
        invariant(rowOf(call.tag) == row, "no call begins between another's tag and its row");
        live++;
        requests[row] = call.request;
        places[row] = (short) call.place;
        meterNotes[row] = call.meterNote;
        piles[row] = call.pile();
        fingerprints[row] = call.fingerprint;
        sentAt[row] = call.receivedAt;
        tagOffsets[row] = (int) (call.tag - firstTag);
        groups[row] = call.group;
        starts[row + 1] = (short) (starts[row] + call.length);
        System.arraycopy(call.bytes, call.offset, bytes, starts[row], call.length);
    }

    @Nullable
    ClientRequest requestAt(int row) {
        return requests[row];
    }

    int placeAt(int row) {
        return places[row];
    }

    long meterNoteAt(int row) {
        return meterNotes[row];
    }

    int groupAt(int row) {
        return groups[row];
    }

    long sentAt(int row) {
        return sentAt[row];
    }

    boolean awaitsTotalAt(int row) {
        HomePile pile = piles[row];
        return pile != null && !pile.isSettled();
    }

    void strike(int row) {
        requests[row] = null;
        piles[row] = null;
        live--;
    }

    /** The call as it was when it was added, but for its share, which is now its request's. */
    PendingCall callAt(int row) {
        ClientRequest request = Objects.requireNonNull(requests[row]);
        int length = starts[row + 1] - starts[row];
        PendingCall call = new PendingCall(request, places[row], request.share, bytes, starts[row], length, false);
        CallView view = new CallView().wrap(bytes, call.offset, length);
        call.readHeader(view);
        call.slot = Slots.of(view);
        call.group = groups[row];
        call.tag = firstTag + tagOffsets[row];
        call.meterNote = meterNotes[row];
        call.fingerprint = fingerprints[row];
        CallSender.noteSentOnce(call, sentAt[row]);
        HomePile pile = piles[row];
        if (pile != null) {
            call.becomeMember(pile, length);
        }
        call.keep();
        return call;
    }
}
