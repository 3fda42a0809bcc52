package io.muster.node.replica;

import io.muster.node.identity.GroupRecord;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;

/**
 * The slots that this disk has held in a sound replica since it was last blank or damaged. If a group in them has no
 * record here, the node has only missed the split that made it, and has lost nothing. Counting it as lost would leave
 * the group stuck for good once one other disk really was lost.
 */
final class IntactSlots {
    private static final int KEY = -2;
    private static final int FORMAT = 1;

    private final Store store;
    private final SlotRanges ranges = new SlotRanges();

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
            ranges.addFrom(in);
        }
    }

    void clear() {
        ranges.clear();
        save();
    }

    boolean contains(int slot) {
        return ranges.contains(slot);
    }

    void add(int start, int end) {
        if (ranges.add(start, end)) {
            save();
        }
    }

    private void save() {
        store.saveRecord(KEY, ranges.write(new ByteWriter().varint(FORMAT)).toArray());
    }
}
