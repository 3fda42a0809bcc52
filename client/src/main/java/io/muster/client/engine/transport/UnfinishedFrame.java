package io.muster.client.engine.transport;

import io.muster.protocol.ByteReader;
import io.muster.protocol.LittleEndian;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.Deque;

/** A frame that takes several reads. It is gathered in an array that its thread has used before, which is still in the cache. */
final class UnfinishedFrame {
    /** Enough to tell which call an answer is for. */
    private static final int HEAD_BYTES = 32;

    /** Answers of one shape differ by a few bytes, and should fit the same array. */
    private static final int SLACK_BYTES = 64;

    private static final int MOST_SPARE_BYTES = 2 << 20;
    private static final int MOST_SPARES = 4;
    private static final ThreadLocal<Deque<byte[]>> SPARES = ThreadLocal.withInitial(ArrayDeque::new);

    private final int mostBytes;
    private byte[] bytes = new byte[Integer.BYTES];
    private boolean hasSize;

    /** Of what is being gathered: first the frame's size, and then the frame. */
    private int size = Integer.BYTES;

    private int filled;

    UnfinishedFrame(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    static int sizeAt(byte[] bytes, int at, int mostBytes) {
        int size = LittleEndian.getInt(bytes, at);
        if (size < 1 || size > mostBytes) {
            throw new MalformedException("a frame claims " + size + " bytes");
        }
        return size;
    }

    /** Takes its share of the stream, and says whether it has now ended. */
    boolean fillFrom(ByteReader stream) {
        take(stream);
        if (!hasSize && filled == size) {
            hasSize = true;
            size = sizeAt(bytes, 0, mostBytes);
            bytes = arrayFor(size);
            filled = 0;
            take(stream);
        }
        return filled == size;
    }

    /** If the heap cannot hold the frame, only its head is kept. */
    boolean fits() {
        return size <= bytes.length;
    }

    ByteReader reader() {
        return new ByteReader(bytes, 0, Math.min(size, bytes.length));
    }

    /** Once it has been read. */
    void release() {
        Deque<byte[]> spares = SPARES.get();
        if (bytes.length <= MOST_SPARE_BYTES && spares.size() < MOST_SPARES) {
            spares.push(bytes);
        }
    }

    private void take(ByteReader stream) {
        int count = Math.min(size - filled, stream.remaining());
        int from = stream.skip(count);
        if (filled < bytes.length) {
            System.arraycopy(stream.array(), from, bytes, filled, Math.min(count, bytes.length - filled));
        }
        filled += count;
    }

    private static byte[] arrayFor(int size) {
        byte[] spare = SPARES.get().poll();
        try {
            return spare != null && spare.length >= size ? spare : new byte[size + SLACK_BYTES];
        } catch (OutOfMemoryError e) {
            return new byte[HEAD_BYTES];
        }
    }
}
