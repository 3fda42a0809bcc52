package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;

/**
 * The slots that marked replicas have held under the disk's present lineage. The disk has forgotten nothing of a group in
 * them, even if it missed the split that made the group, and the parent has since moved away.
 */
final class MarkedSlots {
    private static final int KEY = -114;

    private final Store store;
    private final SlotRanges ranges = new SlotRanges();

    MarkedSlots(Store store) {
        this.store = store;
    }

    void load(Store.Contents contents) {
        ByteReader in = new ByteReader(contents.records().getOrDefault(KEY, new byte[0]));
        if (in.hasMore() && in.i64() == store.lineage()) {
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
        store.saveRecord(
                KEY, ranges.write(new ByteWriter().i64(store.lineage())).toArray());
    }
}
