package io.muster.protocol;

/** Shows part of a source in an array: in place if it lies in one, and otherwise as a copy. Not thread-safe. */
final class ByteWindow {
    private static final byte[] NONE = {};

    /** Holds what was last shown. */
    byte[] bytes = NONE;

    private byte[] scratch = NONE;

    /** A source that needs no copying. */
    record OnHeap(byte[] bytes) implements ByteSource {
        @Override
        public void copyTo(int from, byte[] target, int at, int length) {
            System.arraycopy(bytes, from, target, at, length);
        }
    }

    /** Returns where the part begins in {@link #bytes}. */
    int show(ByteSource source, int from, int length) {
        if (source instanceof OnHeap heap) {
            bytes = heap.bytes;
            return from;
        }
        if (scratch.length < length) {
            scratch = new byte[length + length / 4];
        }
        source.copyTo(from, scratch, 0, length);
        bytes = scratch;
        return 0;
    }

    void release() {
        bytes = NONE;
    }
}
