package io.muster.client.engine.calls;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.NEVER;

import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.LittleEndian;
import org.jspecify.annotations.Nullable;

/** One exchange with the cluster. Its copies are sent until it has an answer, which goes to its listener. */
public final class Call extends LinkedItems.Item<Call> {
    /** More than a header takes, apart from the client's name. */
    static final int HEADER_BYTES = 48;

    /** The body of a call that succeeds when it could have been sent. */
    public static final EncodedOperation NOTHING = Operations.of("no", "such", "call");

    private static final long BOOKKEEPING_BYTES = 256;
    private static final int MOST_HEADER_BYTES = 2 * Limits.MAX_NAME_BYTES + 128;

    /** Hears once, unless the call is removed first. */
    public interface Listener {
        Listener NOBODY = (result, now) -> {};

        void answered(Result result, long now);
    }

    /** Where the latest copy is. */
    sealed interface State {}

    public enum Stage implements State {
        QUEUED,
        AT_HOME,
        OVER
    }

    public record OnShortcut(String address) implements State {}

    record Pausing(long until) implements State {}

    public final Identity identity;
    public final CallBody body;
    public Listener listener;

    /** Whether it is known to be a wait. */
    public boolean waits;

    public long waitLimitAt = NEVER;

    /** Whether its copies give their limit to a wait that an earlier request or run left parked. */
    public boolean replacesLimit;

    /** Whether a copy before the latest may have reached its group. */
    public boolean retry;

    /** Whether a client that closes waits for its answer. */
    public boolean outlastsClose;

    /** Set if it must be refused in any other cluster. */
    public @Nullable String clusterId;

    /** A call on turns that the home must make first, in the same trip. Null once it has passed, so an answer before that is its refusal. */
    public @Nullable EncodedOperation guard;

    // The rest belongs to those who send it.

    public State state = Stage.OVER;
    long requestId;
    long weight;
    public long firstSentAt = NEVER;

    /** When it is answered with {@code NO_ANSWER}. For a call that no request's deadline ends. */
    long expiresAt = NEVER;

    public int timesTurnedBack;
    public int timesOverHeap;

    @Nullable
    Call nextQueued;

    public Call(Identity identity, CallBody body, Listener listener) {
        this.identity = identity;
        this.body = body;
        this.listener = listener;
        weight = weightOf(body);
    }

    public static Call generated(CallBody body, Listener listener) {
        return new Call(new Identity.Generated(), body, listener);
    }

    public static Call unrecorded(CallBody body, Listener listener) {
        return new Call(Identity.Unrecorded.READ, body, listener);
    }

    public static long weightOf(CallBody body) {
        return body.size() + BOOKKEEPING_BYTES;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean sendsNothing() {
        return body == NOTHING;
    }

    /** The system's objects are outside every namespace, but a name's turns are in its own. */
    public boolean isOutsideNamespace() {
        return body.current().isSystem && identity != Identity.Unrecorded.LOGGED;
    }

    boolean isBulk() {
        return body.size() >= Frames.BULK_BYTES && body.remainingBytes() >= Frames.BULK_BYTES;
    }

    /** No less than the length of its next frame. */
    public long mostFrameBytes() {
        return body.remainingBytes() + (long) body.count() * MOST_HEADER_BYTES;
    }

    /** Whether its latest copy has been sent, and awaits an answer. */
    boolean isOut() {
        return state == Stage.AT_HOME || state instanceof OnShortcut;
    }

    public boolean isOnShortcutTo(String address) {
        return state instanceof OnShortcut shortcut && shortcut.address.equals(address);
    }

    public boolean isOver() {
        return state == Stage.OVER;
    }

    public boolean mayHaveHappened() {
        return retry || isOut();
    }

    /** Asks for the operations that have no result yet. */
    public SplicedBytes frame(long clientsNamespace, long now) {
        long namespace = isOutsideNamespace() ? CallHeader.DEFAULT_NAMESPACE : clientsNamespace;
        int flags = (retry ? CallHeader.RETRY : 0) | (replacesLimit ? CallHeader.EXTEND : 0);
        int headers = 2 * Long.BYTES + body.count() * (HEADER_BYTES + identity.nameBytes());
        if (guard != null) {
            return guardedFrame(guard, flags, namespace, headers);
        }
        if (!(body instanceof Chain chain)) {
            SplicedBytes frame = SplicedBytes.begin(
                    Frames.CALL, requestId, headers + body.current().encoding.copiedBytes());
            identity.write(frame.out, flags, namespace, millisUntil(waitLimitAt, now), body, 0);
            frame.add(body.current().encoding);
            return frame.end();
        }
        SplicedBytes frame = SplicedBytes.begin(Frames.CHAIN, requestId, headers + chain.copiedBytes());
        long limitAt = waitLimitAt == NEVER ? NEVER : chain.waitLimitAt(waitLimitAt);
        for (int i = chain.restart(); i < chain.count(); i = chain.nextAfter(i)) {
            int link = frame.out.beginSection();
            int start = frame.length();
            identity.write(frame.out, flags, namespace, millisUntil(limitAt, now), chain, i);
            if (limitAt != NEVER && chain.mayWait(i)) { // The later waits have all their time before them.
                limitAt = now + chain.waitLimit();
            }
            frame.add(chain.operation(i).encoding);
            int flag = chain.runsBesideNext(i) ? Frames.BESIDE_NEXT : 0;
            LittleEndian.putInt(frame.out.array(), link, (frame.length() - start) | flag);
        }
        return frame.end();
    }

    private SplicedBytes guardedFrame(EncodedOperation first, int flags, long namespace, int headers) {
        SplicedBytes frame = SplicedBytes.begin(
                Frames.CHAIN,
                requestId,
                HEADER_BYTES + first.length + headers + body.current().encoding.copiedBytes());
        addLink(frame, Identity.Unrecorded.LOGGED, first, 0, namespace);
        addLink(frame, identity, body.current(), flags, namespace);
        return frame.end();
    }

    private static void addLink(
            SplicedBytes frame, Identity identity, EncodedOperation operation, int flags, long namespace) {
        int link = frame.out.beginSection();
        int start = frame.length();
        identity.write(frame.out, flags, namespace, CallHeader.NO_WAIT_LIMIT, operation, 0);
        frame.add(operation.encoding);
        LittleEndian.putInt(frame.out.array(), link, frame.length() - start);
    }

    private static long millisUntil(long limitAt, long now) {
        return limitAt == NEVER ? CallHeader.NO_WAIT_LIMIT : Math.max(0, limitAt - now + MILLIS - 1) / MILLIS;
    }
}
