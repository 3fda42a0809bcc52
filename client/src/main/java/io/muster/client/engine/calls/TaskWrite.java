package io.muster.client.engine.calls;

import io.muster.protocol.Values;
import java.util.List;

/** An operation that a task holds back. It is sent as bytes inside another call, which does not copy it again. */
public final class TaskWrite {
    private final EncodedOperation operation;

    /** An argument that is sent as a list of the writes' bytes. */
    public record Several(List<TaskWrite> writes) {
        void addTo(SplicedBytes outer) {
            outer.out.u8(Values.LIST).varint(writes.size());
            for (TaskWrite write : writes) {
                outer.out.u8(Values.BYTES).varint(write.length());
                outer.add(write.operation.encoding);
            }
        }
    }

    TaskWrite(EncodedOperation operation) {
        this.operation = operation;
    }

    /** Ends the loans of its arrays by copying them. */
    public void giveBack() {
        operation.giveBack();
    }

    public int length() {
        return operation.length;
    }
}
