package io.muster.client.engine;

import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a chain has got. The engine treats it as one call that has several positions, so it is sent, repeated and given
 * up as a whole, always without the operations that have succeeded.
 */
final class Chain implements Payload {
    /** More than a call's header takes, apart from the client's name. */
    static final int HEADER_BYTES = 48;

    private final EncodedOperation[] operations;
    final ChainProgress progress;

    Chain(EncodedOperation[] operations, BitSet besideNext) {
        this.operations = operations;
        progress = new ChainProgress(operations.length, besideNext);
    }

    @Override
    public int length() {
        return operations.length;
    }

    @Override
    public long bytes() {
        long bytes = 0;
        for (EncodedOperation operation : operations) {
            bytes += operation.length;
        }
        return bytes;
    }

    long bytesWithHeaders(int clientNameBytes) {
        return bytes() + (long) length() * (HEADER_BYTES + clientNameBytes);
    }

    @Override
    public EncodedOperation operation(int index) {
        return operations[index];
    }

    /** The last, once all have succeeded. */
    @Override
    public EncodedOperation current() {
        return operations[Math.min(progress.current(), operations.length - 1)];
    }

    @Override
    public List<EncodedOperation> remaining() {
        return Arrays.asList(operations).subList(progress.current(), operations.length);
    }

    @Override
    public boolean advance(@Nullable Object result) {
        return progress.advance(result);
    }

    @Override
    public int doneCount() {
        return progress.doneCount();
    }

    @Override
    public boolean isDone(int index) {
        return progress.isDone(index);
    }

    @Override
    public int begunCount() {
        return Math.min(progress.lastBesideCurrent() + 1, operations.length);
    }

    @Override
    public String describe() {
        return "a chain at " + current();
    }

    @Override
    public OutgoingFrame frame(Call call, long namespace, ProgramOrder program, long now) {
        progress.restart();
        int capacity = 0;
        for (EncodedOperation operation : operations) {
            capacity += HEADER_BYTES + program.name().length + operation.copiedBytes();
        }
        OutgoingFrame frame = OutgoingFrame.begin(Frames.CHAIN, call.requestId, capacity);
        for (int i = progress.current(); i < length(); i = progress.nextAfter(i)) {
            int link = frame.out.beginSection();
            int start = frame.length();
            call.writeHeader(frame.out, namespace, program, i, now);
            operations[i].addTo(frame);
            int flag = progress.runsBesideNext(i) ? Frames.BESIDE_NEXT : 0;
            LittleEndian.putInt(frame.out.array(), link, (frame.length() - start) | flag);
        }
        return frame.end();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Chain chain && Arrays.equals(operations, chain.operations);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(operations);
    }
}
