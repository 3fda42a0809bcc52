package io.muster.node.group;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The slots that this disk has held in a sound replica since it was last blank or damaged. If a group in them has no
 * record here, the node has only missed the split that made it, and has lost nothing. Counting it as lost would leave
 * the group stuck for good once one other disk really was lost (D5).
 */
final class IntactSlots {
    private static final int KEY = -2;
    private static final int FORMAT = 1;

    private final Store store;
    private final NavigableMap<Integer, Integer> endByStart = new TreeMap<>();

    IntactSlots(Store store) {
        this.store = store;
    }

    void load(Store.Contents contents) {
        byte[] saved = contents.records().get(KEY);
        if (contents.damaged()) {
            save();
        } else if (saved != null) {
            ByteReader in = new ByteReader(saved);
            GroupRecord.expectFormat(in, FORMAT, "the list of intact slots");
            while (in.hasMore()) {
                endByStart.put(in.natural(), in.natural());
            }
        }
    }

    boolean contains(int slot) {
        return covers(slot, slot + 1);
    }

    /** Ranges come from splits, so two that overlap lie one inside the other. */
    void add(int start, int end) {
        if (!covers(start, end)) {
            endByStart.subMap(start, end).clear();
            endByStart.put(start, end);
            save();
        }
    }

    private boolean covers(int start, int end) {
        Map.Entry<Integer, Integer> range = endByStart.floorEntry(start);
        return range != null && range.getValue() >= end;
    }

    private void save() {
        ByteWriter out = new ByteWriter().varint(FORMAT);
        endByStart.forEach((start, end) -> out.varint(start).varint(end));
        store.saveRecord(KEY, out.toArray());
    }
}
