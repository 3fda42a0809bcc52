package io.muster.storage.log;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import java.io.IOException;
import java.util.List;

/**
 * When the file system created a segment's file, and an empty file that exists only while that segment is the newest. A
 * copy that is put back over the folder must replace the first, or else bring back the second once the log has moved on.
 *
 * @param timesCopied how many starts have found other files than the log's newest segment names
 */
public record FileOrigin(long timesCopied, long segmentCreatedAt, long witnessCreatedAt) {
    /** Segments of formats 1 to 3 have none. */
    static final FileOrigin UNKNOWN = new FileOrigin(0, 0, 0);

    /** For a segment that is about to be renamed from the scratch file. */
    static FileOrigin begin(Disk disk, long segment, String scratch, long timesCopied) throws IOException {
        String witness = FileNames.newest(segment);
        disk.open(witness).close();
        disk.syncDirectory(); // Or a power loss could keep the segment and not this file, which would look like a copy.
        return new FileOrigin(timesCopied, disk.createdAt(scratch), disk.createdAt(witness));
    }

    /** The count for a run that finds these files, of which this segment is the newest. */
    long timesCopiedOn(Disk disk, List<String> files, long segment) throws IOException {
        String witness = FileNames.newest(segment);
        boolean isOriginal = equals(UNKNOWN)
                || (files.contains(witness)
                        && disk.createdAt(witness) == witnessCreatedAt
                        && disk.createdAt(FileNames.segment(segment)) == segmentCreatedAt);
        return isOriginal ? timesCopied : timesCopied + 1;
    }

    static FileOrigin decode(ByteReader in) {
        return in.hasMore() ? new FileOrigin(in.i64(), in.i64(), in.i64()) : UNKNOWN;
    }

    void encode(ByteWriter out) {
        out.i64(timesCopied).i64(segmentCreatedAt).i64(witnessCreatedAt);
    }
}
