package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.node.combine.OpenCall;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.protocol.CallHeader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call of a session, by itself or as a part of a {@link ClientChain}. Instances are reused, to make no garbage. */
sealed class ClientCall extends PendingCall permits ClientChain {
    /** An array of up to this length is written over by a later call. */
    static final int REUSED_BYTES = 256;

    private @Nullable Session session;
    long requestId;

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
    private @Nullable OpenCall memberOf;

    /** For one of a chain's calls that run side by side: its place among them, and the chain's tag. Otherwise -1. */
    int partIndex = -1;

    /** For a call of tasks, which the node answers from several groups: the slots that it touches, in rising order. */
    int @Nullable [] taskSlots;

    long chainTag;
    private boolean chainHoldsMuch;

    /** The cohort that its total is held for. */
    @Nullable
    Cohort heldFor;

    /** Whether its worker has been counted back into its last cohort. */
    boolean countedBack;

    /** For an arrival, the cohort that it will be released with. */
    @Nullable
    Cohort waitsWith;

    final Session session() {
        return Objects.requireNonNull(session);
    }

    /** An array that is {@code owned} is kept as it is. Another large one is read in place until {@link #keep}. */
    void receive(Session from, long id, byte[] source, int start, int count, boolean owned) {
        session = from;
        requestId = id;
        length = count;
        borrowed = !owned && count > REUSED_BYTES;
        if (owned || borrowed) {
            bytes = source;
            offset = start;
        } else {
            if (bytes.length < count) {
                bytes = new byte[Math.min(count + 16, REUSED_BYTES)];
            }
            System.arraycopy(source, start, bytes, 0, count);
            offset = 0;
        }
    }

    /** Takes the call that the chain is at. */
    final void becomePart(ClientChain chain, int index) {
        receive(chain.session(), chain.requestId, chain.bytes, chain.offset, chain.length, false);
        partIndex = index;
        heldFor = chain.heldFor;
        chainTag = chain.tag;
        chainHoldsMuch = chain.holdsUpMuch() && !chain.runsBesideNext();
    }

    final void becomeMember(OpenCall of, int lengthWithoutArguments) {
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

    final boolean isPart() {
        return partIndex >= 0;
    }

    final boolean isMember() {
        return memberOf != null;
    }

    @Override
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

    @Override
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
        if (bytes.length - unfinishedBytes() > REUSED_BYTES) {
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

    @Override
    void release() {
        taskSlots = null;
        forgetSending();
        session = null;

        heldFor = null;
        partIndex = -1;
        if (borrowed || bytes.length > REUSED_BYTES) {
            bytes = NO_BYTES;
        }
    }
}
