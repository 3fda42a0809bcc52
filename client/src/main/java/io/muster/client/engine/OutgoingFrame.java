package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bytes to send. Small things are copied into it, and large ones are fetched from where they are as it is written. */
public final class OutgoingFrame {
    /** Up to this, a copy costs less than a piece of its own. */
    static final int MAX_COPIED_BYTES = 1024;

    /** Everything but the pieces. */
    final ByteWriter out;

    private List<Splice> splices = List.of();
    private int splicedBytes;

    private record Splice(int at, Piece piece) {}

    OutgoingFrame(int capacity) {
        out = new ByteWriter(capacity);
    }

    /** Keeps the array. */
    public static OutgoingFrame of(byte[] bytes) {
        OutgoingFrame frame = new OutgoingFrame(0);
        frame.add(Piece.owning(bytes));
        return frame;
    }

    static OutgoingFrame begin(int type, long requestId, int capacity) {
        OutgoingFrame frame = new OutgoingFrame(capacity);
        Frames.begin(frame.out, type);
        frame.out.varint(requestId);
        return frame;
    }

    void add(byte[] bytes) {
        if (bytes.length <= MAX_COPIED_BYTES) {
            out.raw(bytes);
        } else {
            add(Piece.owning(bytes));
        }
    }

    void add(Piece piece) {
        splices = splices.isEmpty() ? new ArrayList<>(2) : splices;
        splices.add(new Splice(out.size(), piece));
        splicedBytes += piece.length;
    }

    OutgoingFrame end() {
        LittleEndian.putInt(out.array(), 0, length() - Integer.BYTES);
        return this;
    }

    public int length() {
        return out.size() + splicedBytes;
    }

    /** Copies as much as fits, from that byte on. May throw {@link LentArrayChangedException}. */
    public void copyTo(ByteBuffer target, int from) {
        int skip = from;
        int start = 0;
        for (int i = 0; i < splices.size() && target.hasRemaining(); i++) {
            Splice splice = splices.get(i);
            skip = copyOwn(target, start, splice.at, skip);
            if (skip < splice.piece.length) {
                splice.piece.copyTo(target, skip);
            }
            skip = Math.max(0, skip - splice.piece.length);
            start = splice.at;
        }
        copyOwn(target, start, out.size(), skip);
    }

    /** May throw {@link LentArrayChangedException}. */
    public byte[] toArray() {
        ByteBuffer whole = ByteBuffer.allocate(length());
        copyTo(whole, 0);
        return whole.array();
    }

    /** Returns how many bytes are still to be skipped. */
    private int copyOwn(ByteBuffer target, int start, int end, int skip) {
        if (skip < end - start) {
            target.put(out.array(), start + skip, Math.min(end - start - skip, target.remaining()));
        }
        return Math.max(0, skip - (end - start));
    }
}
