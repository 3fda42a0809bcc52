package io.muster.state.table;

import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the large items of a {@link KeyTable} keep of finished rounds. If two have one key, it may count only one. */
final class KeptTotals {
    /** Rounds that leave less cannot be why a long call lacks room. */
    private static final int LARGE_BYTES = 1 << 20;

    private final NavigableMap<Long, Long> byKey = new TreeMap<>();
    private long bytes;

    long bytes() {
        return bytes;
    }

    void note(long key, Item item, int weightBefore) {
        if (Math.max(item.weight, weightBefore) >= LARGE_BYTES) {
            forget(key);
            add(key, item.weight >= LARGE_BYTES ? item.keptTotalsBytes() : 0);
        }
    }

    void forget(long key) {
        Long kept = byKey.isEmpty() ? null : byKey.remove(key);
        bytes -= kept == null ? 0 : kept;
    }

    void splitOff(long first, KeptTotals upper) {
        SortedMap<Long, Long> moved = byKey.tailMap(first);
        moved.forEach(upper::add);
        moved.clear();
        bytes -= upper.bytes;
    }

    private void add(long key, long kept) {
        if (kept > 0) {
            byKey.put(key, kept);
            bytes += kept;
        }
    }
}
