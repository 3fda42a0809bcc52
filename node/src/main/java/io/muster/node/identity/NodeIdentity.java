package io.muster.node.identity;

import io.muster.placement.map.ClusterMap;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.Membership;
import io.muster.storage.Store;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Whose data folder this is: the node's id, and the last cluster map that it saw. */
public record NodeIdentity(int node, ClusterMap map) {
    private static final int KEY = -1;
    private static final int FORMAT = 1;

    /** Null for a blank folder. */
    public static @Nullable NodeIdentity load(Store.Contents contents) {
        return in(contents.records());
    }

    public static @Nullable NodeIdentity in(Map<Integer, byte[]> records) {
        byte[] saved = records.get(KEY);
        if (saved == null || saved.length == 0) {
            return null;
        }
        ByteReader in = new ByteReader(saved);
        GroupRecord.expectFormat(in, FORMAT, "the node's identity");
        return new NodeIdentity(in.natural(), ClusterMap.decode(in.blob()));
    }

    /** Creates this node's part of a new cluster. It is the only way that an empty replica ever counts. */
    public void found(Store store) {
        ClusterVersion.save(store, map.clusterVersion());
        int[] ids = map.groupIds();
        for (int i = 0; i < ids.length; i++) {
            List<Integer> voters = map.nodesOf(ids[i]);
            if (voters.contains(node)) {
                int end = i + 1 < ids.length ? ids[i + 1] : ids[i] + 1;
                store.saveRecord(
                        ids[i],
                        GroupRecord.founded(end, Membership.founding(voters, 0), map.clusterVersion())
                                .encode());
            }
        }
        join(store);
    }

    public static void vacate(Store store) {
        store.saveRecord(KEY, new byte[0]);
    }

    /** Takes a place in a cluster that exists. The node's replicas come from its peers. */
    public void join(Store store) {
        store.saveRecord(
                KEY,
                new ByteWriter().varint(FORMAT).varint(node).blob(map.encode()).toArray());
    }
}
