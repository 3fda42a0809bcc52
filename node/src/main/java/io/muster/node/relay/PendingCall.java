package io.muster.node.relay;

import io.muster.node.combine.Cohort;
import io.muster.node.combine.HomePile;
import io.muster.node.wire.EnvelopeWriter;
import io.muster.objects.values.Footprint;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link ClientRequest}, with all that it takes to refuse it, put it off or send it again. Most calls need none of
 * that, so they have this object only while they begin, and are then rows of a {@link CallSheet}.
 */
final class PendingCall extends Charged {
    /** This object, its entry in the table, and a lone call's request. */
    private static final int BOOKKEEPING_BYTES = 224;

    final ClientRequest request;

    /** Its place among the calls that run side by side, or {@link ClientRequest#ALONE}. */
    final int place;

    long tag;

    /** Whether it is in the table of {@link PendingCalls}. */
    boolean isListed;

    /** True while its stage is being begun, if its request has the credit for it. */
    boolean mayBeRow;

    byte[] bytes;
    int offset;
    int length;

    /** Negative if no group is to answer it. */
    int slot;

    int group;

    long receivedAt;
    long resendAt;
    int resendEveryMillis;

    /** Whether {@link #resendAt} is a short pause that the group asked for, rather than the guard against loss. */
    boolean deferred;

    /** How much has been taken off its wait limit since it was received. */
    private long waitedMillis;

    /** Whether it is one of the {@link ResumedCopies}. */
    boolean resumes;

    /** For an arrival that may be an earlier round's. Its record would seem to release the cohort that is gathering. */
    boolean joinsIfParked;

    /** Whether it must leave its array, which is another's or has arguments that it no longer needs. */
    private boolean borrowed;

    int headerLength;

    /** The arguments of a call that cannot run. Its fingerprint stands for them, so they stay out of the links and the log. */
    int unsentBytes;

    long fingerprint;
    boolean isRead;
    long meterNote;

    /** Whether an earlier copy from its client, or another run of that client, may have made the call. */
    boolean mayBeRepeat;

    private boolean resent;

    /** Its answer, if it only asks for its record and there is none. */
    byte @Nullable [] refusal;

    /** The combined call that has its arguments, which its own bytes then lack. */
    private @Nullable HomePile memberOf;

    /** For a call of tasks or turns, which the node answers from several groups: the slots that it touches, in rising order. */
    int @Nullable [] taskSlots;

    /** Whether its answer shows no entry of those groups, and only lets its client see if they have gone back in time. */
    boolean namesOnlyEras;

    /** The cohort that its total is held for. */
    @Nullable
    Cohort heldFor;

    /** An array that is {@code owned} is kept as it is. Another is read in place until {@link #keep}. */
    PendingCall(ClientRequest request, int place, Share share, byte[] bytes, int offset, int length, boolean owned) {
        super(share);
        this.request = request;
        this.place = place;
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
        borrowed = !owned;
    }

    static int weightOf(int arrayBytes) {
        return BOOKKEEPING_BYTES + (int) Footprint.ofArray(arrayBytes);
    }

    @Override
    int weight() {
        return weightOf(bytes.length);
    }

    @Override
    boolean isSmall() {
        return length < SMALL_BYTES;
    }

    Session session() {
        return request.session;
    }

    /** Takes what its header says. The view is on it. */
    void readHeader(CallView view) {
        isRead = view.isRead();
        headerLength = view.operationOffset() - offset;
        mayBeRepeat = view.kind() != CallHeader.GENERATED || view.isRetry();
    }

    /** It must then be {@linkplain #keep kept}, or become a row. */
    void becomeMember(HomePile of, int lengthWithoutArguments) {
        memberOf = of;
        length = lengthWithoutArguments;
        borrowed = true;
    }

    void becomeWithdrawal(int lengthWithoutArguments, byte[] ifNotMade) {
        keepOnly(lengthWithoutArguments);
        bytes[offset] |= (byte) CallHeader.WITHDRAW;
        refusal = ifNotMade;
    }

    /** Its next copy carries what is left of its wait limit. The view is on it, and it must then be charged anew. */
    void shortenWaitLimit(CallView view, long now) {
        long left = Math.max(0, view.waitLimitMillis() - (now - receivedAt - waitedMillis));
        waitedMillis = now - receivedAt;
        bytes = CallHeader.withWaitLimit(bytes, offset, length, left);
        borrowed = false;
        offset = 0;
        headerLength -= length - bytes.length;
        length = bytes.length;
    }

    /** It has no group, since the node itself answers it. */
    void stayHome(long now) {
        slot = group = -1;
        receivedAt = now;
    }

    /** So much of it, with its return address. */
    EnvelopeWriter.Call from(int origin, int keptLength) {
        return new EnvelopeWriter.Call(
                origin, tag, fingerprint, bytes, offset, offset + headerLength, offset + keptLength);
    }

    boolean isPart() {
        return place != ClientRequest.ALONE;
    }

    @Nullable
    HomePile pile() {
        return memberOf;
    }

    boolean isMember() {
        return memberOf != null;
    }

    /** Whether a total is being sent for it. */
    boolean awaitsTotal() {
        return memberOf != null && !memberOf.isSettled();
    }

    /** Whether a copy before the latest may have made the call. */
    boolean mayHaveRun() {
        return mayBeRepeat || wasResent();
    }

    /** Whether this relay has passed it on more than once. */
    boolean wasResent() {
        return resent || (memberOf != null && memberOf.wasResent());
    }

    void noteResent() {
        resent = true;
    }

    /** Copies what it needs of borrowed bytes. */
    void keep() {
        if (borrowed) {
            keepOnly(length);
        }
    }

    @Override
    void trim() {
        if (bytes.length - length > SLACK_BYTES) {
            keepOnly(length);
        }
    }

    /** Moves to an array of its own, with so much of the call. */
    void keepOnly(int keptLength) {
        bytes = Arrays.copyOfRange(bytes, offset, offset + keptLength);
        borrowed = false;
        offset = 0;
        length = keptLength;
    }
}
