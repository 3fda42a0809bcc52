package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;

/** Calls that came in one frame. It stands for each in turn, and the later ones follow that one in its bytes. */
final class ClientChain extends PendingCall {
    final HeldReplies held = new HeldReplies();

    /** How many calls that run side by side have yet to end. */
    int partsLeft;

    /** The first of them that found no room, and begins when the others have ended; or 0. */
    int nextPart;

    boolean partFailed;

    private int laterBytes;
    private boolean runsBesideNext;
    private boolean cutShort;

    /** It is before its first call. */
    ClientChain(Session session, long requestId, byte[] bytes, int offset, int length, boolean owned) {
        super(session, requestId, bytes, offset, 0, owned);
        laterBytes = length;
    }

    /** Moves to the next call. {@link Admission#chainRefusal} has checked the lengths. */
    void advance() {
        forgetSending();
        int nextLength = nextLength();
        runsBesideNext = nextRunsBesideAnother();
        offset += length + Integer.BYTES;
        length = nextLength;
        laterBytes -= Integer.BYTES + length;
    }

    @Override
    long touch(int depth) {
        if (depth > 1 && goesOn()) {
            return 0; // Nothing will be written to its client yet.
        }
        return super.touch(depth) + (depth == 1 ? held.touch() + bytes.length : 0);
    }

    boolean hasNext() {
        return laterBytes > 0;
    }

    int nextLength() {
        return LittleEndian.getInt(bytes, offset + length) & ~Frames.BESIDE_NEXT;
    }

    boolean nextRunsBesideAnother() {
        return (LittleEndian.getInt(bytes, offset + length) & Frames.BESIDE_NEXT) != 0;
    }

    /** Of the call that it is at. */
    boolean runsBesideNext() {
        return runsBesideNext;
    }

    /** Whether its later calls were dropped for lack of room, so that the client must send them again. */
    boolean isCutShort() {
        return cutShort;
    }

    /** Whether its client expects more of it, if this call succeeds. */
    boolean goesOn() {
        return hasNext() || cutShort;
    }

    /** Points the reader at the later calls. */
    void wrapRest(ByteReader in) {
        in.wrap(bytes, offset + length, laterBytes);
    }

    /** Lets go of its finished calls, once they are most of it. */
    void dropFinished() {
        if (!isBorrowed() && bytes.length > SMALL_BYTES && unfinishedBytes() < bytes.length / 4) {
            trim();
        }
    }

    void dropLaterCalls() {
        cutShort |= hasNext();
        laterBytes = 0;
        trim();
    }

    @Override
    int weight() {
        return super.weight() + held.weight();
    }

    @Override
    int unfinishedBytes() {
        return length + laterBytes;
    }

    @Override
    boolean holdsUpMuch() {
        return laterBytes >= SMALL_BYTES;
    }
}
