package io.muster.cli.backup;

import io.muster.protocol.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the slices of one group's chunk. The slices of all groups lie mixed in the file, and each group may be in the
 * middle of a largest value, so the earlier slices are read again when the last has come.
 */
final class ChunkSlices {
    private record Extent(long position, int length) {}

    private final FileChannel file;
    private final List<Extent> earlier = new ArrayList<>();

    ChunkSlices(FileChannel file) {
        this.file = file;
    }

    /** Takes a slice that was read at this position, and returns the whole chunk if the slice ends it. */
    byte @Nullable [] add(byte[] slice, long position) throws IOException {
        if (!new ByteReader(slice).bool()) {
            earlier.add(new Extent(position + 1, slice.length - 1));
            return null;
        }
        ByteBuffer chunk =
                ByteBuffer.allocate(earlier.stream().mapToInt(Extent::length).sum() + slice.length - 1);
        for (Extent extent : earlier) {
            SpillFile.readFully(file, extent.position, chunk.slice(chunk.position(), extent.length));
            chunk.position(chunk.position() + extent.length);
        }
        earlier.clear();
        return chunk.put(slice, 1, slice.length - 1).array();
    }
}
