package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.util.ArrayList;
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

    private final byte[][] operations;
    final ChainProgress progress;

    Chain(byte[][] operations, BitSet besideNext) {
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
        for (byte[] operation : operations) {
            bytes += operation.length;
        }
        return bytes;
    }

    long bytesWithHeaders(int clientNameBytes) {
        return bytes() + (long) length() * (HEADER_BYTES + clientNameBytes);
    }

    @Override
    public byte[] current() {
        return operations[progress.current()];
    }

    @Override
    public List<byte[]> remaining() {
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
    public String describe() {
        return "a chain at " + Operations.describe(current());
    }

    @Override
    public byte[][] frame(Call call, long namespace, ProgramOrder program, long now) {
        progress.restart();
        ByteWriter headers = new ByteWriter(length() * HEADER_BYTES);
        int[] headerEnds = new int[length()];
        int frameBytes = 0;
        Frames.begin(headers, Frames.CHAIN);
        headers.varint(call.requestId);
        for (int i = progress.current(); i < length(); i = progress.nextAfter(i)) {
            int link = headers.beginSection();
            call.writeHeader(headers, namespace, program, i, now);
            int linkBytes = headers.size() - link - Integer.BYTES + operations[i].length;
            LittleEndian.putInt(
                    headers.array(), link, linkBytes | (progress.runsBesideNext(i) ? Frames.BESIDE_NEXT : 0));
            headerEnds[i] = headers.size();
            frameBytes += operations[i].length;
        }
        LittleEndian.putInt(headers.array(), 0, frameBytes + headers.size() - Integer.BYTES);
        List<byte[]> pieces = new ArrayList<>(2 * length());
        for (int i = progress.current(), from = 0; i < length(); from = headerEnds[i], i = progress.nextAfter(i)) {
            pieces.add(Arrays.copyOfRange(headers.array(), from, headerEnds[i]));
            pieces.add(operations[i]);
        }
        return pieces.toArray(byte[][]::new);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Chain chain && Arrays.deepEquals(operations, chain.operations);
    }

    @Override
    public int hashCode() {
        return Arrays.deepHashCode(operations);
    }
}
