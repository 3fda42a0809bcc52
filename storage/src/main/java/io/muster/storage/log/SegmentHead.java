package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.disk.FilePosition;

/** A segment's first frame. */
public record SegmentHead(long lineage, FilePosition previousEnd, LogCheckpoint checkpoint, FileOrigin origin) {
    public static SegmentHead decode(ByteReader in) {
        return new SegmentHead(in.i64(), FilePosition.decode(in), LogCheckpoint.decode(in), FileOrigin.decode(in));
    }

    public void encode(ByteWriter out) {
        previousEnd.encode(out.i64(lineage));
        checkpoint.encode(out);
        origin.encode(out);
    }
}
