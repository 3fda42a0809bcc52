package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.node.combine.HomePile;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.objects.values.Footprint;
import io.muster.protocol.CallHeader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One call of a session, by itself or as a part of a {@link ClientChain}. Instances are not reused: a new one lies in the cache
 * beside its bytes, and every pointer stored in an old one costs the collector more than the rest of the call.
 */
sealed class PendingCall permits ClientChain {
    /** A call keeps an array that is so much longer than it needs. */
    static final int SLACK_BYTES = 256;

    /** A call or chain below this size is small. */
    static final int SMALL_BYTES = 2 << 10;

    /** This object and its place in the table. */
    private static final int BOOKKEEPING_BYTES = 192;

    long tag;

    /** Whether it is no longer pending. */
    boolean hasLeft;

    Share share = Share.COMMON;
    int chargedBytes;

    byte[] bytes;
    int offset;
    int length;

    /** Negative if no group is to answer it. */
    int slot;

    int group;
    long receivedAt;
    long resendAt;
    long resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    /** Whether it is one of the {@link ResumedCopies}. */
    boolean resumes;

    private final Session session;
    final long requestId;

    /** Whether the bytes are still the caller's, who will use them again. */
    private boolean borrowed;

    long namespace;
    int headerLength;

    /** The arguments of a call that cannot run. Its fingerprint stands for them, so they stay out of the links and the log. */
    int unsentBytes;

    long fingerprint;
    boolean isRead;
    long meterNote;

    /** Whether an earlier copy from its client, or another run of that client, may have made the call. */
    private boolean mayBeRepeat;

    private boolean resent;

    /** Its answer, if it only asks for its record and there is none. */
    byte @Nullable [] refusal;

    /** The combined call that has its arguments, which its own bytes then lack. */
    private @Nullable HomePile memberOf;

    /** For one of a chain's calls that run side by side, its place among them. Otherwise -1. */
    int partIndex = -1;

    /** For a call of tasks, which the node answers from several groups: the slots that it touches, in rising order. */
    int @Nullable [] taskSlots;

    @Nullable
    ClientChain partOf;

    private boolean chainHoldsMuch;

    /** The cohort that its total is held for. */
    @Nullable
    Cohort heldFor;

    /** Whether its worker has been counted back into its last cohort. */
    boolean countedBack;

    /** For an arrival, the cohort that it will be released with. */
    @Nullable
    Cohort waitsWith;

    /** An array that is {@code owned} is kept as it is. Another is read in place until {@link #keep}. */
    PendingCall(Session session, long requestId, byte[] bytes, int offset, int length, boolean owned) {
        this.session = session;
        this.requestId = requestId;
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        borrowed = !owned;
    }

    /** The call that the chain is at. */
    PendingCall(ClientChain chain, int index) {
        this(chain.session(), chain.requestId, chain.bytes, chain.offset, chain.length, false);
        partIndex = index;
        partOf = chain;
        heldFor = chain.heldFor;
        chainHoldsMuch = chain.holdsUpMuch() && !chain.runsBesideNext();
    }

    static int weightOf(int arrayBytes) {
        return BOOKKEEPING_BYTES + (int) Footprint.ofArray(arrayBytes);
    }

    int weight() {
        return weightOf(bytes.length);
    }

    /** Of the call that is under way and any after it. */
    int unfinishedBytes() {
        return length;
    }

    final boolean isSmall() {
        return unfinishedBytes() < SMALL_BYTES;
    }

    final Session session() {
        return session;
    }

    final void becomeMember(HomePile of, int lengthWithoutArguments) {
        memberOf = of;
        keepOnly(lengthWithoutArguments);
    }

    final void becomeWithdrawal(int lengthWithoutArguments, byte[] ifNotMade) {
        keepOnly(lengthWithoutArguments);
        bytes[offset] |= (byte) CallHeader.WITHDRAW;
        refusal = ifNotMade;
    }

    /** It has no group, since the node itself answers it, or its parts do. */
    final void stayHome(long now) {
        slot = group = -1;
        receivedAt = now;
    }

    /** So much of it, with its return address. */
    final EnvelopeWriter.Call from(int origin, int keptLength) {
        return new EnvelopeWriter.Call(
                origin, tag, fingerprint, bytes, offset, offset + headerLength, offset + keptLength);
    }

    /** Loads what lies so many pointers away, of all that its answer will use. The result means nothing. */
    long touch(int depth) {
        if (depth == 0) {
            return tag + fingerprint + (partOf == null ? 0 : 1);
        }
        return partOf == null ? session.touch(depth - 1) : partOf.touch(depth - 1);
    }

    final boolean isPart() {
        return partIndex >= 0;
    }

    final @Nullable HomePile pile() {
        return memberOf;
    }

    final boolean isMember() {
        return memberOf != null;
    }

    /** Whether a total is being sent for it. */
    final boolean awaitsTotal() {
        return memberOf != null && !memberOf.isSettled();
    }

    final void setMayBeRepeat(boolean value) {
        mayBeRepeat = value;
    }

    /** Whether a copy before the latest may have made the call. */
    final boolean mayHaveRun() {
        return mayBeRepeat || wasResent();
    }

    /** Whether this relay has passed it on more than once. */
    final boolean wasResent() {
        return resent || (memberOf != null && memberOf.wasResent());
    }

    final void noteResent() {
        resent = true;
    }

    /** Whether many bytes of a chain wait for this call. */
    boolean holdsUpMuch() {
        return isPart() && chainHoldsMuch;
    }

    /** Copies what it needs of borrowed bytes. */
    final void keep() {
        if (borrowed) {
            keepOnly(length);
        }
    }

    /** Lets go of a much larger array than it needs. */
    final void trim() {
        if (bytes.length - unfinishedBytes() > SLACK_BYTES) {
            keepOnly(length);
        }
    }

    /** Lets go of the call, which a part or a batcher has taken. */
    final void dropCurrent() {
        keepOnly(0);
    }

    final boolean isBorrowed() {
        return borrowed;
    }

    /** Moves to an array of its own, with so much of the current call and all the later ones. */
    private void keepOnly(int keptLength) {
        int later = unfinishedBytes() - length;
        byte[] kept = Arrays.copyOfRange(bytes, offset, offset + keptLength + later);
        if (keptLength < length) {
            System.arraycopy(bytes, offset + length, kept, keptLength, later);
        }
        bytes = kept;
        borrowed = false;
        offset = 0;
        length = keptLength;
    }

    /** Before it stands for another call. */
    final void forgetSending() {
        memberOf = null;
        unsentBytes = 0;
        refusal = null;
        resent = false;
    }
}
