package io.muster.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** One object's waiters, in arrival order, and its timer. */
final class Waits {
    final long key;
    final StoredObject object;
    final Long2ObjectLinkedOpenHashMap<Waiter> waiters = new Long2ObjectLinkedOpenHashMap<>(2);

    @Nullable
    Alarm timer;

    Waits(long key, StoredObject object) {
        this.key = key;
        this.object = object;
    }
}
