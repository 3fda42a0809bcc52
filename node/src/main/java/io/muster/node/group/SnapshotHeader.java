package io.muster.node.group;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Log;
import io.muster.replication.Membership;
import io.muster.replication.Position;

/** A snapshot's first chunk: the point in the log that the image after it stands for. */
record SnapshotHeader(Position position, Membership membership) {
    private static final int FORMAT = 1;

    static SnapshotHeader of(Group group) {
        Log log = group.replica.log();
        return new SnapshotHeader(log.positionAt(group.appliedIndex()), log.membershipAt(group.appliedIndex()));
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().varint(FORMAT);
        position.write(out);
        return membership.write(out).toArray();
    }

    static SnapshotHeader decode(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        GroupRecord.expectFormat(in, FORMAT, "a snapshot");
        return new SnapshotHeader(Position.read(in), Membership.read(in));
    }
}
