package io.muster.client.engine.calls;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Elements;
import io.muster.protocol.Frames;
import io.muster.protocol.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A frame, or an operation that goes into one. Small things are copied into it, and large ones are fetched from where they are as it is written. */
public final class SplicedBytes {
    /** Up to this, a copy costs less than a piece of its own. */
    private static final int MAX_COPIED_BYTES = 1024;

    /** Everything but the pieces. */
    final ByteWriter out;

    private List<Splice> splices = List.of();
    private int splicedBytes;

    /** The piece follows {@code at} bytes of {@link #out}, and ends at byte {@code end} of the whole. */
    private record Splice(int at, Piece piece, int end) {}

    SplicedBytes(ByteWriter out) {
        this.out = out;
    }

    /** Keeps the array. */
    public static SplicedBytes of(byte[] bytes) {
        SplicedBytes frame = new SplicedBytes(new ByteWriter(0));
        frame.splice(0, Piece.owning(Elements.of(bytes)));
        return frame;
    }

    static SplicedBytes begin(int type, long requestId, int capacity) {
        SplicedBytes frame = new SplicedBytes(new ByteWriter(capacity));
        Frames.begin(frame.out, type);
        frame.out.varint(requestId);
        return frame;
    }

    /** The piece goes after so many bytes of {@link #out}, and after all other pieces. */
    void splice(int at, Piece piece) {
        splices = splices.isEmpty() ? new ArrayList<>(2) : splices;
        splicedBytes = Math.addExact(splicedBytes, piece.length);
        splices.add(new Splice(at, piece, at + splicedBytes));
    }

    /** Shares the other's pieces, and the long stretches between them. */
    void add(SplicedBytes other) {
        int from = 0;
        for (int i = 0; i < other.splices.size(); i++) {
            Splice splice = other.splices.get(i);
            add(other.out.array(), from, splice.at - from);
            splice(out.size(), splice.piece);
            from = splice.at;
        }
        add(other.out.array(), from, other.out.size() - from);
    }

    private void add(byte[] bytes, int from, int count) {
        if (count <= MAX_COPIED_BYTES) {
            out.raw(bytes, from, count);
        } else {
            splice(out.size(), Piece.owning(new Elements(bytes, from, count, 1)));
        }
    }

    /** About how much of it is copied when it is added to another. */
    int copiedBytes() {
        return out.size() <= MAX_COPIED_BYTES ? out.size() : 0;
    }

    void giveBack() {
        splices.forEach(splice -> splice.piece.giveBack());
    }

    boolean isSpoiled() {
        for (int i = 0; i < splices.size(); i++) {
            if (splices.get(i).piece.isChanged()) {
                return true;
            }
        }
        return false;
    }

    SplicedBytes end() {
        LittleEndian.putInt(out.array(), 0, length() - Integer.BYTES);
        return this;
    }

    public int length() {
        return out.size() + splicedBytes;
    }

    /** Copies as much as fits, from that byte on. May throw {@link LentArrayChangedException}. */
    public void copyTo(ByteBuffer target, int from) {
        int passed = splicesEndingBy(from);
        int skip = passed == 0 ? from : from - splices.get(passed - 1).end;
        int start = passed == 0 ? 0 : splices.get(passed - 1).at;
        for (int i = passed; i < splices.size() && target.hasRemaining(); i++) {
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

    private int splicesEndingBy(int position) {
        int low = 0;
        for (int high = splices.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (splices.get(middle).end <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns how many bytes are still to be skipped. */
    private int copyOwn(ByteBuffer target, int start, int end, int skip) {
        if (skip < end - start) {
            target.put(out.array(), start + skip, Math.min(end - start - skip, target.remaining()));
        }
        return Math.max(0, skip - (end - start));
    }
}
