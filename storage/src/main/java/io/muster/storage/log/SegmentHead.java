package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.disk.FilePosition;
import java.util.List;
import java.util.stream.Stream;

/** A segment's first frame. */
public record SegmentHead(
        long lineage, FilePosition previousEnd, LogCheckpoint checkpoint, FileOrigin origin, List<Shelf> shelves) {
    public static SegmentHead decode(ByteReader in) {
        return new SegmentHead(
                in.i64(), FilePosition.decode(in), LogCheckpoint.decode(in), FileOrigin.decode(in), decodeShelves(in));
    }

    private static List<Shelf> decodeShelves(ByteReader in) {
        return Stream.generate(() -> Shelf.decode(in))
                .limit(in.hasMore() ? in.count() : 0)
                .toList();
    }

    public void encode(ByteWriter out) {
        previousEnd.encode(out.i64(lineage));
        checkpoint.encode(out);
        origin.encode(out);
        out.varint(shelves.size());
        shelves.forEach(shelf -> shelf.encode(out));
    }
}
