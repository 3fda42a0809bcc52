package io.muster.storage;

import io.muster.storage.Store.Contents;
import io.muster.storage.Store.SnapshotCondition;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a store should hold, kept in the plainest way. Entries are keyed by group and index. */
public record Model(
        NavigableMap<Integer, String> records,
        NavigableMap<Integer, String> snapshots,
        NavigableMap<Long, String> entries) {
    static final int GROUPS = 3;
    static final String DAMAGED = "damaged";
    private static final long INDEXES_PER_GROUP = 1_000_000;

    public Model() {
        this(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    public static Model of(Contents contents) {
        var model = new Model();
        contents.records().forEach((key, record) -> model.records.put(key, hex(record)));
        for (int g = 0; g < GROUPS; g++) {
            int group = g;
            var chunks = new StringBuilder();
            SnapshotCondition condition = contents.readSnapshot(
                    group, chunk -> chunks.append(hex(chunk)).append('|'));
            if (condition != SnapshotCondition.ABSENT) {
                model.snapshots.put(group, condition == SnapshotCondition.WHOLE ? chunks.toString() : DAMAGED);
            }
        }
        contents.readEntries(entry -> model.entries.put(
                key(entry.group(), entry.index()),
                entry.term() + hex(entry.bytes().toArray())));
        return model;
    }

    public static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }

    private static long key(int group, long index) {
        return group * INDEXES_PER_GROUP + index;
    }

    Model copy() {
        return new Model(new TreeMap<>(records), new TreeMap<>(snapshots), new TreeMap<>(entries));
    }

    /** The group's last index, or 0 if it has no entries. */
    long lastIndex(int group) {
        var log = entries.subMap(key(group, 0), key(group + 1, 0));
        return log.isEmpty() ? 0 : log.lastKey() % INDEXES_PER_GROUP;
    }

    void append(int group, long index, long term, byte[] entry) {
        entries.subMap(key(group, index), key(group + 1, 0)).clear();
        entries.put(key(group, index), term + hex(entry));
    }

    void adopt(int group, String snapshot, long index, boolean keepLater) {
        snapshots.put(group, snapshot);
        entries.subMap(key(group, 0), keepLater ? key(group, index + 1) : key(group + 1, 0))
                .clear();
    }

    void erase(int group) {
        snapshots.remove(group);
        entries.subMap(key(group, 0), key(group + 1, 0)).clear();
    }

    /** Whether this is the other state, apart from snapshots known to be damaged and the node's salvaged records. */
    public boolean isRemnantOf(Model other) {
        return entries.equals(other.entries)
                && records.tailMap(0).equals(other.records.tailMap(0))
                && snapshots.keySet().equals(other.snapshots.keySet())
                && snapshots.entrySet().stream()
                        .allMatch(found -> found.getValue().equals(DAMAGED)
                                || found.getValue().equals(other.snapshots.get(found.getKey())));
    }
}
