package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A call as the cluster knows it. It can outlive the request that began it, and be taken up by another. */
final class Call {
    private static final long BOOKKEEPING_BYTES = 256;

    /** Who the cluster is told is calling. */
    enum Identity {
        NONE,
        GENERATED,
        PROGRAM_ORDER,
        EXPLICIT
    }

    /** Where the latest copy is. */
    enum Stage {
        QUEUED,
        SENT,
        BACKING_OFF,
        OVER
    }

    final Identity identity;
    final Request.Kind kind;
    final byte[] operation;
    /** In place of the operation. */
    final @Nullable Chain chain;

    final boolean system;
    private final byte @Nullable [] step;

    /** Null for a wait whose caller gave up. */
    @Nullable
    Request<?> request;

    Stage stage = Stage.OVER;
    long requestId;
    long waitLimitAt = NEVER;
    long resendAt;
    int timesTurnedBack;

    /** Whether a copy before the latest may have reached its group. */
    boolean retry;

    @Nullable
    GeneratedId id;

    long sequence;
    private long stamp;

    Call(Identity identity, Request<?> request) {
        this.identity = identity;
        kind = request.kind;
        operation = request.operation;
        chain = request.chain;
        system = request.system;
        step = request.options.step();
        sequence = request.options.sequence();
    }

    long weight() {
        return (chain == null ? operation.length : chain.bytes()) + BOOKKEEPING_BYTES;
    }

    /** How many of a named client's numbers it takes. */
    int numbers() {
        return chain == null ? 1 : chain.length();
    }

    boolean isRepeatedBy(Request<?> other) {
        return chain == null ? Arrays.equals(operation, other.operation) : chain.hasSameOperations(other.chain);
    }

    String describe() {
        return chain == null ? Operations.describe(operation) : "a chain at " + Operations.describe(chain.current());
    }

    boolean mayHaveHappened() {
        return retry || stage == Stage.SENT;
    }

    /** A stamp may change only while no copy can have got through, or a forgotten call could run again. */
    boolean needsStamp() {
        return identity == Identity.GENERATED && !retry;
    }

    void stamp(GeneratedId current, long clusterTime) {
        if (id == null) {
            id = current;
            sequence = current.take();
        }
        stamp = clusterTime;
    }

    byte[] frame(long namespace, ProgramOrder program, long now) {
        if (chain != null) {
            return chainFrame(chain, namespace, program, now);
        }
        ByteWriter scratch = new ByteWriter(); // A new one is in the cache, and one kept for each client is not.
        Frames.begin(scratch, Frames.CALL);
        writeHeader(
                scratch.varint(requestId), system ? CallHeader.DEFAULT_NAMESPACE : namespace, program, sequence, now);
        byte[] frame = Arrays.copyOf(scratch.array(), scratch.size() + operation.length);
        System.arraycopy(operation, 0, frame, scratch.size(), operation.length);
        LittleEndian.putInt(frame, 0, frame.length - Integer.BYTES);
        return frame;
    }

    private byte[] chainFrame(Chain calls, long namespace, ProgramOrder program, long now) {
        ByteWriter out = new ByteWriter(calls.bytes() + calls.length() * (program.name().length + 32));
        int begun = Frames.begin(out, Frames.CHAIN);
        out.varint(requestId);
        for (int i = calls.done(); i < calls.length(); i++) {
            int link = out.beginSection();
            writeHeader(out, namespace, program, sequence + i, now);
            out.raw(calls.operation(i)).endSection(link);
        }
        out.endSection(begun);
        return out.toArray();
    }

    private void writeHeader(ByteWriter out, long namespace, ProgramOrder program, long number, long now) {
        int flags = retry ? CallHeader.RETRY : 0;
        long limit =
                waitLimitAt == NEVER ? CallHeader.NO_WAIT_LIMIT : Math.max(0, waitLimitAt - now + MILLIS - 1) / MILLIS;
        if (identity == Identity.NONE) {
            CallHeader.unrecorded(out, flags, namespace);
        } else if (id != null) {
            CallHeader.generated(out, flags, namespace, limit, id.high, id.low, number, id.floor(), stamp);
        } else if (identity == Identity.EXPLICIT && step != null) {
            CallHeader.step(out, flags, namespace, limit, program.name(), step);
        } else {
            long floor = identity == Identity.EXPLICIT ? 0 : program.floor();
            CallHeader.named(out, flags, namespace, limit, program.name(), number, floor);
        }
    }
}
