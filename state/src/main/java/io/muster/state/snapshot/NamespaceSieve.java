package io.muster.state.snapshot;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.state.core.SnapshotFormat;

/** Passes on the pieces of one namespace, and those that keep a group's numbers clear of its own. */
public final class NamespaceSieve implements Unpacker.Sink {
    private final long generation;
    private final Unpacker.Sink sink;
    private long expectedBytes;

    public NamespaceSieve(long generation, Unpacker.Sink sink) {
        this.generation = generation;
        this.sink = sink;
    }

    @Override
    public void expect(int slot, long unpackedBytes) {
        expectedBytes += unpackedBytes;
    }

    @Override
    public void accept(int start, int end, ByteWriter piece) {
        if (isWanted(new ByteReader(piece.array(), 0, piece.size()))) {
            sink.expect(start, expectedBytes);
            sink.accept(start, end, piece);
        }
        expectedBytes = 0;
    }

    private boolean isWanted(ByteReader piece) {
        piece.varint();
        piece.varint();
        piece.varint();
        return switch (piece.u8()) {
            case SnapshotFormat.HEADER, SnapshotFormat.RETIRED_NUMBER -> true;
            case SnapshotFormat.TYPE -> false;
            default -> piece.varint() == generation;
        };
    }
}
