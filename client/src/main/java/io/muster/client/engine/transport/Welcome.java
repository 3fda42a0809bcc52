package io.muster.client.engine.transport;

import io.muster.client.engine.calls.GeneratedId;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's first frame.
 *
 * @param sender the node's own address, if it gave that
 * @param highestVersion what the node speaks, whatever its cluster's version
 */
record Welcome(
        String clusterId,
        GeneratedId id,
        long clusterTime,
        List<String> nodes,
        @Nullable String sender,
        long highestVersion) {
    static Welcome read(ByteReader in) {
        long version = in.varint();
        if (version != Frames.VERSION) {
            throw new MalformedException("version " + version + ", not " + Frames.VERSION);
        }
        String clusterId = in.text();
        GeneratedId id = new GeneratedId(in.i64(), in.i64());
        long clusterTime = in.varint();
        List<String> nodes = readNodes(in);
        String sender = in.hasMore() ? in.text() : null;
        return new Welcome(clusterId, id, clusterTime, nodes, sender, in.hasMore() ? in.varint() : version);
    }

    static List<String> readNodes(ByteReader in) {
        List<String> nodes = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            nodes.add(in.text());
        }
        return nodes;
    }
}
