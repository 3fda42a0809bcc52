package io.muster.state.records;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.state.core.Hashes;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;

/**
 * A call as it reaches a group: with its return address, which is the relay that it came from (origin) and its tag
 * there, and its fingerprint. It is reusable, and hashes the call's names once however often they are looked up.
 */
public final class Envelope {
    static final long NOT_YET = -1;

    private final CallView call;
    private int origin;
    private long tag;
    private long fingerprint;
    private long objectKey = NOT_YET;
    private long clientKey = NOT_YET;
    private long sequence = NOT_YET;

    public Envelope() {
        call = new CallView();
    }

    public Envelope(CallView call, int origin, long tag) {
        this.call = call;
        this.origin = origin;
        this.tag = tag;
        fingerprint = fingerprintOf(call);
    }

    /**
     * What tells two calls with one number apart. A relay takes it, once for all the replicas.
     */
    public static long fingerprintOf(CallView call) {
        int end = LeaseCalls.isNamedConfirm(call) ? call.argumentsOffset() : call.end();
        long operation = Hashes.ofMany(call.bytes(), call.operationOffset(), end - call.operationOffset());
        if (call.isBesideNext() || call.context() != 0) {
            return Hashes.chain(Hashes.chain(operation, call.context()), call.isBesideNext() ? 1 : 0);
        }
        return operation ^ ((long) call.nonce() << Integer.SIZE);
    }

    /** Whether this call left that fingerprint. One from before format 3 is recognised only if the call has its arguments. */
    public boolean hasFingerprint(long recorded) {
        return recorded == fingerprint
                || (call.kind() != CallHeader.NUMBERED && call.nonce() == 0 && recorded == plainHashOf(call));
    }

    private static long plainHashOf(CallView call) {
        return Hashes.of(call.bytes(), call.operationOffset(), call.end() - call.operationOffset());
    }

    /** Parses another call, or throws {@link io.muster.protocol.MalformedException}. */
    public Envelope wrap(int newOrigin, long newTag, long newFingerprint, byte[] bytes, int offset, int length) {
        origin = newOrigin;
        tag = newTag;
        fingerprint = newFingerprint;
        objectKey = clientKey = sequence = NOT_YET;

        call.wrap(bytes, offset, length);
        return this;
    }

    /** For when its call has moved to another header. The client's key is {@link #NOT_YET} unless it is known. */
    Envelope takeCaller(int newOrigin, long newTag, long newFingerprint, long newClientKey) {
        origin = newOrigin;
        tag = newTag;
        fingerprint = newFingerprint;
        clientKey = newClientKey;
        sequence = NOT_YET;

        return this;
    }

    public CallView call() {
        return call;
    }

    public int origin() {
        return origin;
    }

    public long tag() {
        return tag;
    }

    public long fingerprint() {
        return fingerprint;
    }

    /** As {@link Slots#keyOf}. */
    public long objectKey() {
        if (objectKey == NOT_YET) {
            objectKey = Slots.keyOf(call);
        }
        return objectKey;
    }

    public long clientKey() {
        if (clientKey == NOT_YET) {
            clientKey = ClientKeys.of(call);
        }
        return clientKey;
    }

    /** The number of its record among its client's. */
    public long sequence() {
        return sequence == NOT_YET ? call.sequence() : sequence;
    }

    /** For an old log's call whose record does not have the number in its header. */
    public void renumber(long recordNumber) {
        sequence = recordNumber;
    }

    /** Whether it is a recorded call of that object. */
    public boolean isRecordedAt(long namespace, long keyOfObject) {
        return call.kind() != CallHeader.UNRECORDED
                && !call.isSystem()
                && call.namespace() == namespace
                && objectKey() == keyOfObject;
    }

    /** For two calls with one client's key: whether either can keep the other from running, as a copy or by its floor. */
    boolean mayExclude(Envelope other) {
        return sequence() == other.sequence()
                || (call.kind() == CallHeader.POSITIONAL
                        ? call.floor() != other.call.floor()
                        : sequence() < other.call.floor() || other.sequence() < call.floor());
    }

    public void answer(byte[] result, Replies replies) {
        replies.send(origin, tag, result);
    }
}
