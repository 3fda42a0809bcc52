package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.replication.LogPosition;
import io.muster.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where version 0.1.0 left off. It kept no epochs, so a folder that it went on with after an upgrade was given up looks
 * like an old copy to the folders of that upgrade. But it cannot have served without elections, and so the terms tell.
 *
 * @param own by group, the terms that this folder had when its first epoch began; none for a folder made later
 * @param highest the same, over all the folders that are known to be of this upgrade
 */
public record Upgrade(Map<Integer, Long> own, Map<Integer, Long> highest) {
    private static final int KEY = -104;

    /** Whether version 0.1.0 went on with a node's folder after the upgrade that the first folder is from. */
    public static boolean wasGivenUp(Map<Integer, byte[]> records, int node, Map<Integer, byte[]> nodeRecords) {
        DiskHistory history = LocalEpoch.savedIn(nodeRecords);
        return in(records).isOvertakenBy(in(nodeRecords))
                && PeerWatermarks.savedIn(records).getOrDefault(node, List.of()).stream()
                        .anyMatch(watermark -> history == null || !history.covers(watermark));
    }

    static Upgrade in(Map<Integer, byte[]> records) {
        if (LocalEpoch.savedIn(records) != null) {
            byte[] saved = records.get(KEY);
            return saved == null ? new Upgrade(Map.of(), Map.of()) : read(new ByteReader(saved));
        }
        Map<Integer, Long> terms = new TreeMap<>();
        new TreeMap<>(records)
                .tailMap(0)
                .forEach((group, record) ->
                        terms.put(group, GroupRecord.decode(record).hardState().term()));
        terms.values().removeIf(term -> term <= LogPosition.BIRTH.term());
        return new Upgrade(terms, terms);
    }

    /** Means nothing unless the other folder also falls short of a watermark: nodes do not all stop in one term. */
    boolean isOvertakenBy(Upgrade other) {
        return other.own.entrySet().stream()
                .anyMatch(term -> term.getValue() > highest.getOrDefault(term.getKey(), Long.MAX_VALUE));
    }

    Upgrade joinedBy(Upgrade peer) {
        Map<Integer, Long> merged = new TreeMap<>(highest);
        peer.highest.forEach((group, term) -> merged.merge(group, term, Math::max));
        return new Upgrade(own, merged);
    }

    void save(Store store) {
        if (!highest.isEmpty()) {
            store.saveRecord(KEY, write(new ByteWriter()).toArray());
        }
    }

    private ByteWriter write(ByteWriter out) {
        for (Map<Integer, Long> terms : List.of(own, highest)) {
            out.varint(terms.size());
            terms.forEach((group, term) -> out.varint(group).varint(term));
        }
        return out;
    }

    private static Upgrade read(ByteReader in) {
        return new Upgrade(
                in.map(ByteReader::natural, ByteReader::varint), in.map(ByteReader::natural, ByteReader::varint));
    }
}
