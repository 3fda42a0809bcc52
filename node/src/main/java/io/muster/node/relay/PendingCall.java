package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.node.combine.OpenCall;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call that a relay has passed on and that has no answer yet. Instances are reused, to make no garbage. */
public final class PendingCall {
    /** A call or chain below this size is small. */
    static final int SMALL_BYTES = 2 << 10;

    /** This object and its place in the table. */
    private static final int BOOKKEEPING_BYTES = 192;

    /** How many pointers away the last of its data is. */
    static final int DEPTH = 2;

    private static final int REUSED_BYTES = 256;
    private static final byte[] NO_BYTES = {};

    /** What its bytes hold. */
    enum Form {
        WHOLE,
        /** The call without its arguments, which are in a combined call. */
        MEMBER,
        /** A combined call's envelope. */
        COMBINED
    }

    public long tag;

    @Nullable
    Session session;

    long requestId;
    /** Holds the call, or those of its chain, up to {@link #end}. */
    public byte[] bytes = NO_BYTES;

    private int end;

    /** Whether the bytes are still the caller's, who will use them again. */
    private boolean borrowed;

    Form form = Form.WHOLE;

    /** The combined call that this is, or is a member of. */
    private @Nullable OpenCall combined;

    /** For one of a chain's calls that run side by side: its place among them, and the chain's tag. Otherwise -1. */
    int partIndex = -1;

    long chainTag;
    private boolean chainHoldsMuch;

    /** For a chain, how many calls that run side by side have yet to end. */
    int partsLeft;

    /** The first of them that found no room, and begins when the others have ended; or 0. */
    int nextPart;

    boolean partFailed;
    boolean chained;

    /** Of the call that the chain is at. */
    boolean runsBesideNext;

    /** The cohort that its total is held for. */
    @Nullable
    Cohort heldFor;

    /** Whether its worker has been counted back into its last cohort. */
    boolean countedBack;

    /** For an arrival, the cohort that it will be released with. */
    @Nullable
    Cohort waitsWith;

    /** Whether the chain's later calls were dropped for lack of room, so that the client must send them again. */
    boolean cutShort;

    /** Where in the bytes the call that is under way lies. */
    int offset;

    public int length;

    /** Of that call's header. */
    public int headerLength;

    /** The replies to a chain's earlier calls, so that all go out in one write. */
    final ByteWriter heldReplies = new ByteWriter(0);

    PendingCalls.Share share = PendingCalls.Share.COMMON;
    int chargedBytes;

    /** For a call that is withdrawn unless its client is heard from, the same for all such calls of that client. Or 0. */
    int leaseHolder;

    long fingerprint;
    int slot;
    int group;
    boolean isRead;

    /** Whether a copy before the latest, or another run of its client, may have made the call. */
    boolean mayHaveRun;

    private boolean resent;

    /** For a combined call: whether it has spoiled a sum, and so must not be added to others again. */
    boolean goesApart;

    long receivedAt;
    long meterNote;
    long resendAt;
    long resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    /** An array that is {@code owned} is kept as it is. Another large one is read in place until {@link #keep}. */
    void receive(long id, boolean isChain, byte[] source, int from, int count, boolean owned) {
        requestId = id;
        chained = isChain;
        borrowed = !owned && count > REUSED_BYTES;
        if (owned || borrowed) {
            bytes = source;
            offset = from;
        } else {
            if (bytes.length < count) {
                bytes = new byte[Math.min(count + 16, REUSED_BYTES)];
            }
            System.arraycopy(source, from, bytes, 0, count);
            offset = 0;
        }
        length = 0;
        end = offset + count;
    }

    /** Takes the call that the chain is at. */
    void becomePart(PendingCall chain, int index) {
        receive(chain.requestId, false, chain.bytes, chain.offset, chain.length, false);
        partIndex = index;
        heldFor = chain.heldFor;
        chainTag = chain.tag;
        chainHoldsMuch = chain.end - chain.offset - chain.length >= SMALL_BYTES && !chain.runsBesideNext;
    }

    void becomeMember(OpenCall of, int lengthWithoutArguments) {
        form = Form.MEMBER;
        combined = of;
        keepOnly(lengthWithoutArguments);
    }

    void becomeCombined(OpenCall call, ByteWriter envelope) {
        receive(0, false, envelope.array(), 0, envelope.size(), true);
        length = envelope.size();
        form = Form.COMBINED;
        combined = call;
        slot = call.slot();
        isRead = mayHaveRun = resent = goesApart = false;
        leaseHolder = 0;
    }

    /** The chain has no call of its own under way meanwhile. It counts as a part itself until all have begun. */
    void awaitParts(long now) {
        slot = group = -1;
        receivedAt = now;
        partsLeft = 1;
    }

    /** So much of the call that is under way, with its return address. */
    EnvelopeWriter.Call from(int origin, int keptLength) {
        return new EnvelopeWriter.Call(
                origin, tag, fingerprint, bytes, offset, offset + headerLength, offset + keptLength);
    }

    /** Loads what is this many pointers away. The result means nothing. */
    long touch(int depth) {
        if (depth == 0 || session == null) {
            return tag + resendAt + length;
        }
        return depth == 1
                ? bytes.length + heldReplies.size() + session.touch(0)
                : heldReplies.array().length + session.touch(1);
    }

    boolean isPart() {
        return partIndex >= 0;
    }

    boolean awaitsCombinedCall() {
        return form == Form.MEMBER && !Objects.requireNonNull(combined).isSettled();
    }

    boolean mayHaveRun() {
        return mayHaveRun || wasResent();
    }

    /** Whether this relay has passed it on more than once. */
    boolean wasResent() {
        return resent
                || (form == Form.MEMBER && Objects.requireNonNull(combined).wasResent());
    }

    void noteResent() {
        mayHaveRun = resent = true;
        if (form == Form.COMBINED) {
            Objects.requireNonNull(combined).noteResent();
        }
    }

    int weight() {
        return BOOKKEEPING_BYTES + (int) Footprint.ofArray(bytes.length) + heldReplies.array().length;
    }

    /** Of the call that is under way and those after it. */
    int unfinishedBytes() {
        return end - offset;
    }

    boolean isSmall() {
        return unfinishedBytes() < SMALL_BYTES;
    }

    boolean hasNext() {
        return offset + length < end;
    }

    /** Whether its client expects more of it, if it succeeds. */
    boolean goesOn() {
        return hasNext() || cutShort;
    }

    /** Whether many bytes of a chain wait for this call. */
    boolean holdsUpMuch() {
        return isPart() ? chainHoldsMuch : end - offset - length >= SMALL_BYTES;
    }

    /** Points the reader at the calls after the one that is under way. */
    void wrapRest(ByteReader in) {
        in.wrap(bytes, offset + length, end - offset - length);
    }

    int nextLength() {
        return LittleEndian.getInt(bytes, offset + length) & ~Frames.BESIDE_NEXT;
    }

    boolean nextRunsBesideAnother() {
        return (LittleEndian.getInt(bytes, offset + length) & Frames.BESIDE_NEXT) != 0;
    }

    /** Moves to the first call, or the next one of a chain. */
    void advance(ByteReader in) {
        wrapRest(in);
        form = Form.WHOLE;
        resent = false;
        int head = chained ? in.i32() : in.remaining();
        runsBesideNext = (head & Frames.BESIDE_NEXT) != 0;
        length = head & ~Frames.BESIDE_NEXT;
        offset = in.skip(length);
    }

    /** Lets go of a chain's finished calls, once they are most of it. */
    void dropFinished() {
        if (!borrowed && bytes.length > SMALL_BYTES && unfinishedBytes() < bytes.length / 4) {
            trim();
        }
    }

    /** Lets go of all but the call that is under way. */
    void dropLaterCalls() {
        cutShort |= hasNext();
        end = offset + length;
        trim();
    }

    /** Lets go of the call that the chain is at, which a part has taken. */
    void dropCurrent() {
        keepOnly(0);
    }

    /** Copies what it needs of borrowed bytes. */
    void keep() {
        if (borrowed) {
            keepOnly(length);
        }
    }

    void trim() {
        if (form != Form.COMBINED && bytes.length - unfinishedBytes() > REUSED_BYTES) {
            keepOnly(length);
        }
    }

    /** Moves to an array of its own, with so much of the current call and all the later ones. */
    private void keepOnly(int keptLength) {
        int later = end - offset - length;
        byte[] kept = Arrays.copyOfRange(bytes, offset, offset + keptLength + later);
        if (keptLength < length) {
            System.arraycopy(bytes, offset + length, kept, keptLength, later);
        }
        bytes = kept;
        borrowed = false;
        offset = 0;
        length = keptLength;
        end = kept.length;
    }

    void release() {
        session = null;
        if (form == Form.COMBINED) {
            Objects.requireNonNull(combined).settle();
            bytes = NO_BYTES; // The node thread may still be reading them.
        }
        form = Form.WHOLE;
        combined = null;
        heldFor = null;
        partIndex = -1;
        partsLeft = nextPart = 0;
        partFailed = cutShort = false;
        if (chained) {
            heldReplies.clear();
        }
        if (borrowed || bytes.length > REUSED_BYTES) {
            bytes = NO_BYTES;
        }
    }
}
