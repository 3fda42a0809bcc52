package io.muster.client.engine;

import io.muster.protocol.Frames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of an ordinary call. It keeps no result, since its first ends the call. */
final class SingleOperation implements Payload {
    static final SingleOperation NONE = new SingleOperation(Operations.of("no", "such", "call"));

    private final EncodedOperation operation;

    SingleOperation(EncodedOperation operation) {
        this.operation = operation;
    }

    @Override
    public int length() {
        return 1;
    }

    @Override
    public long bytes() {
        return operation.length;
    }

    @Override
    public EncodedOperation operation(int index) {
        return operation;
    }

    @Override
    public EncodedOperation current() {
        return operation;
    }

    @Override
    public List<EncodedOperation> remaining() {
        return List.of(operation);
    }

    @Override
    public boolean advance(@Nullable Object result) {
        return false;
    }

    @Override
    public int doneCount() {
        return 0;
    }

    @Override
    public boolean isDone(int index) {
        return false;
    }

    @Override
    public int begunCount() {
        return 1;
    }

    @Override
    public String describe() {
        return operation.toString();
    }

    @Override
    public OutgoingFrame frame(Call call, long namespace, ProgramOrder program, long now) {
        int capacity = Chain.HEADER_BYTES + Long.BYTES * 2 + program.name().length + operation.copiedBytes();
        OutgoingFrame frame = OutgoingFrame.begin(Frames.CALL, call.requestId, capacity);
        call.writeHeader(frame.out, namespace, program, 0, now);
        operation.addTo(frame);
        return frame.end();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SingleOperation single && operation.equals(single.operation);
    }

    @Override
    public int hashCode() {
        return operation.hashCode();
    }
}
