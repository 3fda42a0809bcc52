package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operation that a task holds back. It is sent as bytes inside another call, which does not copy it again. */
public final class TaskWrite {
    private final EncodedOperation operation;

    /** An argument that is sent as a list of the writes' bytes. */
    public record Several(List<TaskWrite> writes) {
        /** Returns what belongs between the bytes that it has written. */
        List<EncodedOperation.Loan> writeTo(ByteWriter out) {
            List<EncodedOperation.Loan> loans = new ArrayList<>(writes.size());
            out.u8(Values.LIST).varint(writes.size());
            for (TaskWrite write : writes) {
                write.operation.nestIn(out.u8(Values.BYTES).varint(write.length()), loans);
            }
            return loans;
        }
    }

    /** As {@link Operations#encode}. Arrays that it borrows are checked from now on. */
    public TaskWrite(boolean borrows, String type, String name, String method, @Nullable Object[] arguments) {
        operation = Operations.of(borrows, type, name, method, arguments);
    }

    public int length() {
        return operation.length;
    }
}
