package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Arrays;

/** Writes a run of {@link Envelopes}, in which a call that is like the one before joins its cohort. */
public final class EnvelopeWriter {
    private static final int NO_OPERATION = -1;

    /** Groups judge a call's work and growth by its bytes in the log, so a longer operation is written every time. */
    private static final int MOST_SHARED_BYTES = 256;

    private final ByteWriter out;
    private int operationStart;
    private int operationEnd = NO_OPERATION;
    private int lastOrigin;
    private long lastFingerprint;

    /** A call's bytes, whose header ends where its operation begins. They may be cut before its arguments. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Call(int origin, long tag, long fingerprint, byte[] bytes, int start, int operationStart, int end) {}

    public EnvelopeWriter(int capacity) {
        out = new ByteWriter(capacity);
    }

    public ByteWriter bytes() {
        return out;
    }

    public void add(Call call) {
        if (operationEnd == NO_OPERATION
                || operationEnd - operationStart > MOST_SHARED_BYTES
                || !Arrays.equals(
                        out.array(), operationStart, operationEnd, call.bytes, call.operationStart, call.end)) {
            addWhole(call);
            return;
        }
        int headerLength = call.operationStart - call.start;
        boolean sameOrigin = call.origin == lastOrigin;
        boolean sameFingerprint = call.fingerprint == lastFingerprint;
        out.i32(headerLength
                | Envelopes.SAME_OPERATION
                | (sameOrigin ? Envelopes.SAME_ORIGIN : 0)
                | (sameFingerprint ? Envelopes.SAME_FINGERPRINT : 0));
        if (!sameOrigin) {
            out.i32(call.origin);
            lastOrigin = call.origin;
        }
        out.i64(call.tag);
        if (!sameFingerprint) {
            out.i64(call.fingerprint);
            lastFingerprint = call.fingerprint;
        }
        out.raw(call.bytes, call.start, headerLength);
    }

    /** For a call that must be able to leave its run, as a retry does when it has no record. */
    public void addWhole(Call call) {
        int length = call.end - call.start;
        out.i32(length).i32(call.origin).i64(call.tag).i64(call.fingerprint).raw(call.bytes, call.start, length);
        operationEnd = out.size();
        operationStart = operationEnd - (call.end - call.operationStart);
        lastOrigin = call.origin;
        lastFingerprint = call.fingerprint;
    }

    /** Copies another run, whose reader is left as it is. */
    public void addRun(ByteReader run) {
        out.raw(run.array(), run.position(), run.remaining());
        operationEnd = NO_OPERATION;
    }

    /** Returns the run, and begins another. */
    public byte[] take() {
        operationEnd = NO_OPERATION;
        return out.take();
    }
}
