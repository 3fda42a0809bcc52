package io.muster.client.net;

import io.muster.client.engine.calls.SplicedBytes;

/** Where callers leave a link's frames. It has a lock of its own, so that they never wait for a system call. */
final class Inbox {
    private static final int HIGH_WATER_BYTES = 1 << 20;

    private final Outbox frames = new Outbox();
    private long bytesBeingWritten;
    private boolean full;

    /** Returns whether the frame is the first since the last flush, so that the caller must arrange the next. */
    synchronized boolean add(SplicedBytes frame) {
        boolean first = frames.isEmpty();
        frames.add(frame);
        return first;
    }

    /** Once false, it stays so until {@link #leftToWrite} returns true. */
    synchronized boolean hasRoom() {
        full |= frames.bytes() + bytesBeingWritten > HIGH_WATER_BYTES;
        return !full;
    }

    synchronized boolean isWritten() {
        return frames.bytes() + bytesBeingWritten == 0;
    }

    synchronized void moveTo(Outbox outbox) {
        bytesBeingWritten += frames.bytes();
        outbox.takeAll(frames);
    }

    /** Takes what remains after a flush, and returns whether that made room for callers who were told to stop. */
    synchronized boolean leftToWrite(long remaining) {
        bytesBeingWritten = remaining;
        boolean drained = full && remaining == 0;
        full &= !drained;
        return drained;
    }
}
