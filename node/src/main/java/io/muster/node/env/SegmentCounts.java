package io.muster.node.env;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/**
 * TCP's count of the segments that some connections sent, and of those that were lost on the way.
 *
 * @param lost is below 0 if segments that counted as lost in an earlier spell turned out to have arrived
 */
public record SegmentCounts(long sent, long lost) {
    public static final SegmentCounts NONE = new SegmentCounts(0, 0);

    public SegmentCounts plus(SegmentCounts other) {
        return new SegmentCounts(sent + other.sent, lost + other.lost);
    }

    public SegmentCounts minus(SegmentCounts other) {
        return new SegmentCounts(sent - other.sent, lost - other.lost);
    }

    public double lostShare() {
        return (double) lost / Math.max(1, sent);
    }

    public static SegmentCounts read(ByteReader in) {
        return new SegmentCounts(in.varint(), in.signed());
    }

    public ByteWriter write(ByteWriter out) {
        return out.varint(sent).signed(lost);
    }
}
