package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;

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

    TaskWrite(EncodedOperation operation) {
        this.operation = operation;
    }

    public int length() {
        return operation.length;
    }
}
