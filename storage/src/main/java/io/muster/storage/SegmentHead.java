package io.muster.storage;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** A segment's first frame. */
record SegmentHead(long lineage, Position previousEnd, Checkpoint checkpoint) {
    static SegmentHead decode(ByteReader in) {
        return new SegmentHead(in.i64(), Position.decode(in), Checkpoint.decode(in));
    }

    void encode(ByteWriter out) {
        previousEnd.encode(out.i64(lineage));
        checkpoint.encode(out);
    }
}
