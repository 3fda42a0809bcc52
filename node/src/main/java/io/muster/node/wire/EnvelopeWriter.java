package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.Payload;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a run of {@link Envelopes}, in which a call that has the operation of the one before joins its list. */
public final class EnvelopeWriter {
    private static final int NONE = -1;

    /** Groups judge a call's work and growth by its bytes in the log, so a longer operation is written every time. */
    private static final int MOST_SHARED_BYTES = 256;

    /** A list is read whole before its first member runs, so it should fit in the processor's cache. */
    static final int MOST_ROWS = 511;

    private final ByteWriter out;
    private @Nullable MemberRows rows;

    // Of the last whole call, if others may join it.
    private int envelopeStart = NONE;
    private int operationStart;
    private int operationEnd;
    private int rowCount;
    private int origin;

    /** A call's bytes, whose header ends where its operation begins. They may be cut before its arguments. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Call(int origin, long tag, long fingerprint, byte[] bytes, int start, int operationStart, int end) {
        /** A run of this call alone. Its header is copied, but its operation must never change. */
        public Payload envelope() {
            ByteWriter headers = writeHeader(new ByteWriter()).raw(bytes, start, operationStart - start);
            return Payload.join(headers.takePayload(), Payload.of(bytes, operationStart, end - operationStart));
        }

        private ByteWriter writeHeader(ByteWriter out) {
            return out.i32(end - start).i32(origin).i64(tag).i64(fingerprint);
        }
    }

    public EnvelopeWriter(int capacity) {
        out = new ByteWriter(capacity);
    }

    public ByteWriter bytes() {
        return out;
    }

    public void add(Call call) {
        if (envelopeStart != NONE
                && Arrays.equals(
                        out.array(), operationStart, operationEnd, call.bytes, call.operationStart, call.end)) {
            origin = call.origin;
            addMember(call.tag, call.fingerprint, call.bytes, call.start, call.operationStart);
        } else {
            addWhole(call);
        }
    }

    /** Adds a caller with the origin and operation of the last call that was added. Only its header is given. */
    public void addMember(long tag, long fingerprint, byte[] bytes, int headerStart, int headerEnd) {
        int length = headerEnd - headerStart;
        if (envelopeStart == NONE || rowCount == MOST_ROWS || length > MemberRows.MOST_HEADER_BYTES) {
            byte[] call = new ByteWriter()
                    .raw(bytes, headerStart, length)
                    .raw(out.array(), operationStart, operationEnd - operationStart)
                    .toArray();
            addWhole(new Call(origin, tag, fingerprint, call, 0, length, call.length));
            return;
        }
        if (rows == null) {
            rows = new MemberRows();
        }
        if (rowCount++ == 0) {
            ByteReader first = new ByteReader(out.array(), envelopeStart, operationStart - envelopeStart);
            first.skip(Integer.BYTES);
            rows.startFrom(first.i32(), first.i64(), first.i64(), first.array(), first.position(), first.remaining());
            out.i32(0).u8(first.remaining());
        }
        rows.write(new Call(origin, tag, fingerprint, bytes, headerStart, headerEnd, headerEnd), out);
        LittleEndian.putInt(out.array(), operationEnd, Envelopes.ROWS | (out.size() - operationEnd - Integer.BYTES));
    }

    /** For a call that must be able to leave its run, as a retry does when it has no record. */
    public void addWhole(Call call) {
        int length = call.end - call.start;
        envelopeStart = mayBeListed(call) ? out.size() : NONE;
        call.writeHeader(out).raw(call.bytes, call.start, length);
        operationEnd = out.size();
        operationStart = operationEnd - (call.end - call.operationStart);
        rowCount = 0;
        origin = call.origin;
    }

    /** Copies another run, whose reader is left as it is. */
    public void addRun(ByteReader run) {
        out.raw(run);
        envelopeStart = NONE;
    }

    /** Returns the run, and begins another. */
    public byte[] take() {
        envelopeStart = NONE;
        return out.take();
    }

    private static boolean mayBeListed(Call call) {
        return call.end - call.operationStart <= MOST_SHARED_BYTES
                && call.operationStart - call.start <= MemberRows.MOST_HEADER_BYTES;
    }
}
