package io.muster.node.replica;

import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The form of a snapshot in a backup. A slice is a byte that says whether it ends a chunk, and then the chunk's next bytes. */
public final class SnapshotSlices {
    static final int SLICE_BYTES = 512 << 10;

    private SnapshotSlices() {}

    public static List<byte[]> of(byte[] chunk) {
        List<byte[]> slices = new ArrayList<>();
        for (int at = 0; at < chunk.length; at += SLICE_BYTES) {
            int length = Math.min(SLICE_BYTES, chunk.length - at);
            slices.add(new ByteWriter(1 + length)
                    .bool(at + length == chunk.length)
                    .raw(chunk, at, length)
                    .array());
        }
        return slices;
    }
}
