package io.muster.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Position;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** A call's header, from which calls are made. */
public record Caller(
        int kind,
        String id,
        String step,
        long sequence,
        long floor,
        long stamp,
        long namespace,
        long limit,
        @Nullable Position position) {
    public static Caller generated(long id, long sequence) {
        return of(CallHeader.GENERATED, Long.toString(id), "", sequence);
    }

    public static Caller named(String name, long sequence) {
        return of(CallHeader.NAMED, name, "", sequence);
    }

    /** Its turn takes the place of a stamp. */
    public static Caller numbered(String name, long number, long turn) {
        return of(CallHeader.NUMBERED, name, "", number).floor(1).stamp(turn);
    }

    public static Caller namedInVersion1(String name, long sequence) {
        return of(CallHeader.NAMED_V1, name, "", sequence);
    }

    public static Caller at(String name, Position position) {
        return new Caller(
                CallHeader.POSITIONAL,
                name,
                "",
                0,
                0,
                0,
                CallHeader.DEFAULT_NAMESPACE,
                CallHeader.NO_WAIT_LIMIT,
                position);
    }

    /** Its ordinal takes the place of a sequence number, which the position has. */
    public static Caller atInVersion2(String name, Position position, long ordinal) {
        return new Caller(
                CallHeader.POSITIONAL,
                name,
                "",
                ordinal,
                0,
                0,
                CallHeader.DEFAULT_NAMESPACE,
                CallHeader.NO_WAIT_LIMIT,
                position);
    }

    public static Caller step(String name, String step) {
        return of(CallHeader.STEP, name, step, 0);
    }

    public static Caller reader() {
        return of(CallHeader.UNRECORDED, "", "", 0);
    }

    public static Caller logged() {
        return of(CallHeader.LOGGED, "", "", 0);
    }

    private static Caller of(int kind, String id, String step, long sequence) {
        return new Caller(kind, id, step, sequence, 0, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, null);
    }

    public Caller floor(long value) {
        return new Caller(kind, id, step, sequence, value, stamp, namespace, limit, position);
    }

    public Caller stamp(long value) {
        return new Caller(kind, id, step, sequence, floor, value, namespace, limit, position);
    }

    public Caller in(long value) {
        return new Caller(kind, id, step, sequence, floor, stamp, value, limit, position);
    }

    public Caller limit(long value) {
        return new Caller(kind, id, step, sequence, floor, stamp, namespace, value, position);
    }

    public CallView add(String counter) {
        return call("counter", counter, "add", 1);
    }

    public CallView await(String barrier, int parties) {
        return call("barrier", barrier, "await", parties);
    }

    public CallView call(String type, String name, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        byte[] client = id.getBytes(UTF_8);
        switch (kind) {
            case CallHeader.GENERATED ->
                CallHeader.generated(out, 0, namespace, limit, 7, Long.parseLong(id), sequence, floor, stamp);
            case CallHeader.NUMBERED ->
                CallHeader.numbered(out, 0, namespace, limit, client, new CallNumber(sequence, floor, stamp, false, 0));
            case CallHeader.NAMED -> CallHeader.named(out, 0, namespace, limit, client, sequence, floor);
            case CallHeader.NAMED_V1 ->
                out.u8(kind)
                        .varint(namespace)
                        .varint(limit + 1)
                        .blob(client)
                        .varint(sequence)
                        .varint(sequence - floor);
            case CallHeader.POSITIONAL -> writePositional(out, client, requireNonNull(position));
            case CallHeader.STEP -> CallHeader.step(out, 0, namespace, limit, client, step.getBytes(UTF_8));
            default -> CallHeader.unrecorded(out, kind, namespace);
        }
        Operation.begin(out, type, name, method);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return new CallView().wrap(out.toArray(), 0, out.size());
    }

    private void writePositional(ByteWriter out, byte[] client, Position at) {
        if (sequence == 0) {
            CallHeader.positional(out, 0, namespace, limit, client, at);
            return;
        }
        out.u8(32).varint(namespace).varint(limit + 1).blob(client);
        out.varint(at.sequence())
                .varint(at.sequence() - at.floor())
                .varint(sequence)
                .varint(at.count())
                .varint(0);
    }
}
