package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The folders on which partners last served, kept so that {@link DiskProgress} can judge one that this run never hears. */
final class ServedHistories {
    private static final int KEY = -111;

    private final Store store;
    private final Map<Integer, DiskHistory> byNode;

    ServedHistories(Store store, Store.Contents contents) {
        this.store = store;
        byNode = savedIn(contents.records());
    }

    static Map<Integer, DiskHistory> savedIn(Map<Integer, byte[]> records) {
        Map<Integer, DiskHistory> saved = new TreeMap<>();
        for (var in = new ByteReader(records.getOrDefault(KEY, new byte[0])); in.hasMore(); ) {
            saved.put(in.natural(), DiskHistory.read(in));
        }
        return saved;
    }

    /** Other nodes are left out, so that the record does not grow with the cluster. */
    void onServed(int node, DiskHistory history, Set<Integer> partners) {
        if (partners.contains(node) && !history.equals(byNode.put(node, history))) {
            byNode.keySet().retainAll(partners);
            ByteWriter out = new ByteWriter();
            byNode.forEach((partner, served) -> served.write(out.varint(partner)));
            store.saveRecord(KEY, out.toArray());
        }
    }
}
