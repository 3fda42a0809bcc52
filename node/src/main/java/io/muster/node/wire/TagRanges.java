package io.muster.node.wire;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.records.CombinedMembers;

/** The tags of calls that get one answer, as ranges of consecutive tags: each a 64-bit first tag and a varint count. */
public final class TagRanges {
    private final ByteWriter out = new ByteWriter();
    private long first;
    private int count;

    /** Receives a range. */
    public interface Reader {
        void onRange(long firstTag, int count);
    }

    public void add(long firstTag, int more) {
        if (firstTag != first + count || count + more > CombinedMembers.MAX) {
            endRange();
            first = firstTag;
        }
        count += more;
    }

    public ByteReader bytes() {
        endRange();
        return new ByteReader(out.array(), 0, out.size());
    }

    private void endRange() {
        if (count > 0) {
            out.i64(first).varint(count);
            first += count;
            count = 0;
        }
    }

    /** The bytes' reader is left as it is. */
    public static void forEach(ByteReader ranges, Reader reader) {
        for (ByteReader in = ranges.duplicate(); in.hasMore(); ) {
            reader.onRange(in.i64(), readCount(in));
        }
    }

    static int readCount(ByteReader in) {
        return in.upTo(CombinedMembers.MAX);
    }
}
