package io.muster.node.tasks;

import io.muster.protocol.eras.EraRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;

/**
 * The era and index of each group's latest answer to the node's own calls. A worker's call of tasks is answered from
 * several of those, which any relay may have made. Thread-safe.
 */
public final class TaskSources {
    private final NavigableMap<Integer, Source> byGroup = new ConcurrentSkipListMap<>();

    private record Source(EraRange range, long index) {}

    public void onAnswer(EraRange range, long index) {
        byGroup.merge(
                range.start(),
                new Source(range, index),
                (last, next) -> last.range.equals(next.range) && last.index > next.index ? last : next);
    }

    /** Gives each group once. The slots are in rising order. */
    public void forEachOwning(int[] slots, ObjLongConsumer<EraRange> action) {
        int coveredUpTo = 0;
        for (int slot : slots) {
            Map.Entry<Integer, Source> owner = slot < coveredUpTo ? null : byGroup.floorEntry(slot);
            if (owner != null && slot < owner.getValue().range.end()) {
                coveredUpTo = owner.getValue().range.end();
                action.accept(owner.getValue().range, owner.getValue().index);
            }
        }
    }
}
