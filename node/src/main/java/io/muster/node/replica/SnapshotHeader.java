package io.muster.node.replica;

import io.muster.node.identity.GroupRecord;
import io.muster.node.wire.EraTable;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Entry;
import io.muster.replication.LogPosition;
import io.muster.replication.Membership;
import java.util.ArrayList;
import java.util.List;

/**
 * A snapshot's first chunk: the point in the log that the state after it stands for.
 *
 * @param pieces what had been applied there of a call that is logged in {@code Pieces}
 */
record SnapshotHeader(LogPosition position, Membership membership, EraTable eras, List<Entry> pieces) {
    private static final int FORMAT = 2;
    private static final int FORMAT_WITHOUT_ERAS = 1;

    SnapshotHeader(LogPosition position, Membership membership) {
        this(position, membership, EraTable.EMPTY, List.of());
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().varint(FORMAT);
        position.write(out);
        membership.write(out);
        eras.write(out);
        pieces.forEach(piece -> piece.bytes().writeTo(out.varint(piece.term()).varint(piece.length())));
        return out.toArray();
    }

    static SnapshotHeader decode(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        boolean hasEras = in.peek() != FORMAT_WITHOUT_ERAS;
        GroupRecord.expectFormat(in, hasEras ? FORMAT : FORMAT_WITHOUT_ERAS, "a snapshot");
        LogPosition position = LogPosition.read(in);
        Membership membership = Membership.read(in);
        EraTable eras = hasEras ? EraTable.read(in) : EraTable.EMPTY;
        List<Entry> pieces = new ArrayList<>();
        while (in.hasMore()) {
            pieces.add(new Entry(in.varint(), in.blob()));
        }
        return new SnapshotHeader(position, membership, eras, pieces);
    }
}
