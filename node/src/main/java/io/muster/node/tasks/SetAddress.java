package io.muster.node.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a set is, and how a node's calls about it are written.
 *
 * @param name the bytes of its name, one to a character
 */
record SetAddress(long namespace, String name) {
    static SetAddress of(long namespace, byte[] name) {
        return new SetAddress(namespace, new String(name, ISO_8859_1));
    }

    byte[] nameBytes() {
        return name.getBytes(ISO_8859_1);
    }

    /** An operation on the set itself. */
    ByteWriter operation(String method, @Nullable Object... arguments) {
        return withValues(
                new ByteWriter().text(TaskCalls.TYPE).blob(nameBytes()).text(method), arguments);
    }

    /** Runs one of the set's operations once, with no wait limit. */
    void ask(BatcherPort port, ByteWriter operation, Runnable stuck, Consumer<byte[]> result) {
        port.callOnce(namespace, CallHeader.NO_WAIT_LIMIT, operation, stuck, result);
    }

    /** A whole call that reads the set. It takes no record, so a node that is full answers too. */
    ByteWriter reading(String method) {
        ByteWriter out = new ByteWriter();
        CallHeader.unrecorded(out, 0, namespace);
        return out.raw(operation(method).toArray());
    }

    /** A whole call to the group that owns the slot, with room for so many more bytes. */
    ByteWriter stagingCall(long slot, String method, int moreBytes, Object... arguments) {
        ByteWriter out = new ByteWriter(96 + moreBytes);
        CallHeader.unrecorded(out, CallHeader.LOGGED, namespace);
        return withValues(Operation.begin(out, Operation.RANGE_TYPE, Long.toString(slot), method), arguments);
    }

    static boolean isOk(byte[] result) {
        return result[0] == Status.OK.code();
    }

    /** The value of a successful result. */
    static @Nullable Object valueOf(byte[] result) {
        return Values.read(new ByteReader(result, 1, result.length - 1));
    }

    private static ByteWriter withValues(ByteWriter out, @Nullable Object[] values) {
        for (Object value : values) {
            Values.write(out, value);
        }
        return out;
    }
}
