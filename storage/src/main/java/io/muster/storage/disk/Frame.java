package io.muster.storage.disk;

import io.muster.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A frame being put together, with room for its header. Large arrays are only pointed to, so that they need no copy. */
public final class Frame {
    private static final int POINTED_TO_FROM_BYTES = 16 << 10;

    /** An array that belongs before the byte at this offset of {@link #out}. */
    private record Insert(int at, byte[] bytes) {}

    /** Takes a stretch of bytes. */
    interface Pieces {
        void accept(byte[] bytes, int from, int to) throws IOException;
    }

    public final ByteWriter out = new ByteWriter();

    private final List<Insert> inserts = new ArrayList<>();
    private int insertedBytes;

    public Frame() {
        reset();
    }

    public void reset() {
        out.refill();
        out.reserve(Framing.HEADER_BYTES);
        inserts.clear();
        insertedBytes = 0;
    }

    /** The array must not change. */
    public Frame add(byte[] bytes) {
        if (bytes.length < POINTED_TO_FROM_BYTES) {
            out.raw(bytes);
        } else {
            inserts.add(new Insert(out.size(), bytes));
            insertedBytes += bytes.length;
        }
        return this;
    }

    public int size() {
        return out.size() + insertedBytes;
    }

    /** Goes through the frame in order, from an offset within its header. */
    void forEachPiece(int start, Pieces pieces) throws IOException {
        int from = start;
        for (Insert insert : inserts) {
            pieces.accept(out.array(), from, insert.at);
            pieces.accept(insert.bytes, 0, insert.bytes.length);
            from = insert.at;
        }
        if (from < out.size()) {
            pieces.accept(out.array(), from, out.size());
        }
    }
}
