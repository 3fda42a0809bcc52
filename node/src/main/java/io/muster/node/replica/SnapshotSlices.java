package io.muster.node.replica;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;

/** The form of a snapshot in a backup. A slice is a byte that says whether it ends a chunk, and then the chunk's next bytes. */
public final class SnapshotSlices {
    static final int SLICE_BYTES = 512 << 10;

    private SnapshotSlices() {}

    public static List<byte[]> of(byte[] chunk) {
        List<byte[]> slices = new ArrayList<>();
        List<Payload> parts = Payload.of(chunk).cut(SLICE_BYTES);
        for (int i = 0; i < parts.size() && chunk.length > 0; i++) {
            ByteWriter slice = new ByteWriter(1 + parts.get(i).length()).bool(i == parts.size() - 1);
            slices.add(parts.get(i).writeTo(slice).array());
        }
        return slices;
    }
}
