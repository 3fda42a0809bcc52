package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.LittleEndian;
import org.jspecify.annotations.Nullable;

/** One exchange with the cluster. Its copies are sent until it has an answer, which goes to its listener. */
final class Call {
    /** More than a header takes, apart from the client's name. */
    static final int HEADER_BYTES = 48;

    private static final long BOOKKEEPING_BYTES = 256;
    private static final int MOST_HEADER_BYTES = 2 * Limits.MAX_NAME_BYTES + 128;

    /** Hears once, unless the call is removed first. */
    interface Listener {
        Listener NOBODY = (result, now) -> {};

        void answered(Result result, long now);
    }

    /** Where the latest copy is. */
    enum Stage {
        QUEUED,
        SENT,
        BACKING_OFF,
        OVER
    }

    final Identity identity;
    final Payload payload;
    Listener listener;

    /** Whether it is known to be a wait. */
    boolean waits;

    long waitLimitAt = NEVER;

    /** Whether its copies give their limit to a wait that an earlier request or run left parked. */
    boolean replacesLimit;

    /** Whether a copy before the latest may have reached its group. */
    boolean retry;

    /** Whether every other call waits for it. */
    boolean goesFirst;

    /** Whether a client that closes waits for its answer. */
    boolean outlastsClose;

    /** When it is answered with {@code NO_ANSWER}. For a call that no request's deadline ends. */
    long expiresAt = NEVER;

    /** Set if it must be refused in any other cluster. */
    @Nullable
    String clusterId;

    // The rest belongs to those who send it.

    /** Its neighbors in the {@link CallTable}. */
    @Nullable
    Call older;

    @Nullable
    Call newer;

    /** Set while its latest copy is out on a connection other than home: that node's address. */
    @Nullable
    String shortcut;

    /** When it was first sent, if it is of a kind that takes shortcuts. */
    long timedFrom = NEVER;

    Stage stage = Stage.OVER;
    long requestId;
    long resendAt;
    int timesTurnedBack;
    int timesOverHeap;
    boolean wasSent;
    boolean wasRenumbered;

    Call(Identity identity, Payload payload, Listener listener) {
        this.identity = identity;
        this.payload = payload;
        this.listener = listener;
    }

    static Call generated(Payload payload, Listener listener) {
        return new Call(new Identity.Generated(), payload, listener);
    }

    static Call unrecorded(Payload payload, Listener listener) {
        return new Call(Identity.Unrecorded.READ, payload, listener);
    }

    static long weightOf(Payload payload) {
        return payload.bytes() + BOOKKEEPING_BYTES;
    }

    /** A wait that has been sent weighs nothing, or it could keep out the calls that would end it. */
    long weight() {
        return waits && wasSent ? 0 : weightOf(payload);
    }

    /** Whether it only succeeds when it could have been sent. */
    @SuppressWarnings("ReferenceEquality")
    boolean sendsNothing() {
        return payload == SingleOperation.NONE;
    }

    boolean isNamed() {
        return identity.nameBytes() > 0;
    }

    /** The system's objects are outside every namespace, but a name's turns are in its own. */
    boolean isOutsideNamespace() {
        return payload.current().isSystem && identity != Identity.Unrecorded.LOGGED;
    }

    boolean isBulk() {
        return payload.bytes() >= Frames.BULK_BYTES && remainingBytes() >= Frames.BULK_BYTES;
    }

    /** No less than the length of its next frame. */
    long mostFrameBytes() {
        return remainingBytes() + (long) payload.length() * MOST_HEADER_BYTES;
    }

    private long remainingBytes() {
        return payload instanceof Chain chain ? chain.remainingBytes() : payload.bytes();
    }

    boolean mayHaveHappened() {
        return retry || stage == Stage.SENT;
    }

    /** A stamp may change only while no copy can have got through, or a forgotten call could run again. */
    boolean needsStamp() {
        return identity instanceof Identity.Generated generated && (!retry || generated.stamp == CallHeader.NO_TIME);
    }

    void stamp(GeneratedId current, long clusterTime, Environment environment) {
        Identity.Generated generated = (Identity.Generated) identity;
        if (generated.id == null) {
            generated.takeNumber(current, environment.nonce());
        }
        generated.stamp = clusterTime;
    }

    /** Asks for the operations that have no result yet. */
    OutgoingFrame frame(long clientsNamespace, long now) {
        long namespace = isOutsideNamespace() ? CallHeader.DEFAULT_NAMESPACE : clientsNamespace;
        int flags = (retry ? CallHeader.RETRY : 0) | (replacesLimit ? CallHeader.EXTEND : 0);
        long limit =
                waitLimitAt == NEVER ? CallHeader.NO_WAIT_LIMIT : Math.max(0, waitLimitAt - now + MILLIS - 1) / MILLIS;
        int capacity = 2 * Long.BYTES;
        for (int i = 0; i < payload.length(); i++) {
            capacity +=
                    HEADER_BYTES + identity.nameBytes() + payload.operation(i).copiedBytes();
        }
        if (!(payload instanceof Chain chain)) {
            OutgoingFrame frame = OutgoingFrame.begin(Frames.CALL, requestId, capacity);
            identity.write(frame.out, flags, namespace, limit, payload, 0);
            payload.current().addTo(frame);
            return frame.end();
        }
        OutgoingFrame frame = OutgoingFrame.begin(Frames.CHAIN, requestId, capacity);
        for (int i = chain.restart(); i < chain.length(); i = chain.nextAfter(i)) {
            int link = frame.out.beginSection();
            int start = frame.length();
            identity.write(frame.out, flags, namespace, limit, chain, i);
            chain.operation(i).addTo(frame);
            int flag = chain.runsBesideNext(i) ? Frames.BESIDE_NEXT : 0;
            LittleEndian.putInt(frame.out.array(), link, (frame.length() - start) | flag);
        }
        return frame.end();
    }
}
