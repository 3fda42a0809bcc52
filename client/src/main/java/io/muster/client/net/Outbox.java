package io.muster.client.net;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** Frames that a socket has not taken yet. */
final class Outbox {
    private final Deque<byte[]> frames = new ArrayDeque<>(2);
    private int takenOfFirst;
    private long bytes;

    long bytes() {
        return bytes;
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    void add(byte[] frame) {
        frames.add(frame);
        bytes += frame.length;
    }

    /** Fills the buffer with as many of the next bytes as fit, ready for reading, without removing them. */
    ByteBuffer peek(ByteBuffer buffer) {
        buffer.clear();
        int offset = takenOfFirst;
        for (byte[] frame : frames) {
            buffer.put(frame, offset, Math.min(frame.length - offset, buffer.remaining()));
            offset = 0;
            if (!buffer.hasRemaining()) {
                break;
            }
        }
        return buffer.flip();
    }

    void remove(int count) {
        bytes -= count;
        takenOfFirst += count;
        while (!frames.isEmpty() && takenOfFirst >= frames.element().length) {
            takenOfFirst -= frames.remove().length;
        }
    }
}
