package io.muster.server.redis;

import io.muster.objects.core.Arguments;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Values;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a Redis client's {@code take}, {@code poll}, {@code receive} or {@code acquire} asks for, and the calls that it takes.
 *
 * @param client null unless it is a take or a poll
 * @param termMillis how long a grant that goes to the client is to last
 */
record LeaseOrder(
        long namespace,
        byte @Nullable [] client,
        long sequence,
        String type,
        byte[] name,
        String method,
        long permits,
        long termMillis) {
    /** Throws {@link Refusal} for bad arguments, and {@code MalformedException} for a bad name. */
    static LeaseOrder of(long namespace, byte @Nullable [] client, long sequence, ByteReader operation) {
        CallView call = new CallView().wrapOperation(operation.array(), operation.position(), operation.remaining());
        String method = call.method().toString();
        Arguments arguments = new Arguments(method, call.arguments());
        boolean acquires = method.equals("acquire");
        long permits = acquires ? arguments.integer("N", 1, Long.MAX_VALUE) : 0;
        long term = !confirms(method) && arguments.hasMore()
                ? arguments.integer("TTL_MILLIS", 1, LeaseCalls.MAX_TERM_MILLIS)
                : LeaseCalls.TERM_MILLIS;
        arguments.end();
        return new LeaseOrder(
                namespace, client, sequence, call.type().toString(), call.name().toArray(), method, permits, term);
    }

    /** Whether the client gets an item for good, and never sees its lease. */
    boolean confirms() {
        return confirms(method);
    }

    static boolean confirms(String method) {
        return method.equals("take") || method.equals("poll");
    }

    boolean isPoll() {
        return method.equals("poll");
    }

    /** All tries under one name have the same, so that none hides an item from another. */
    long holder() {
        return LeaseCalls.holderOf(Objects.requireNonNull(client));
    }

    /** Naming a grant that it has lost, if any, lets the group say that the object has been deleted since. */
    SideCall.Content request(byte[] key, @Nullable Long lostGrant, LongSupplier waitLimitMillis) {
        return (caller, out) -> {
            caller.writeHeader(out, false, namespace, waitLimitMillis.getAsLong());
            if (permits > 0) {
                writeOperation(out, "acquire", key, permits);
            } else {
                writeOperation(out, isPoll() ? "try-receive" : "receive", key);
            }
            if (lostGrant != null && !isPoll()) {
                Values.write(out, lostGrant);
            }
        };
    }

    SideCall.Content call(String itsMethod, Object... arguments) {
        return (caller, out) -> {
            caller.writeHeader(out, false, namespace, CallHeader.NO_WAIT_LIMIT);
            writeOperation(out, itsMethod, arguments);
        };
    }

    /** With a lease's number or what stands in its place, or with none to record that no item came. */
    SideCall.Content namedConfirm(Object... number) {
        return (_, out) -> {
            CallHeader.named(out, 0, namespace, CallHeader.NO_WAIT_LIMIT, Objects.requireNonNull(client), sequence, 0);
            writeOperation(out, "confirm-" + method, number);
        };
    }

    private void writeOperation(ByteWriter out, String itsMethod, Object... arguments) {
        out.text(type).blob(name).text(itsMethod);
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
    }
}
