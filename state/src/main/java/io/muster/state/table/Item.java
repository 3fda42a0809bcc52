package io.muster.state.table;

import io.muster.state.core.NameBytes;
import org.jspecify.annotations.Nullable;

/** An object or a client: what a {@link KeyTable} holds, and what a snapshot saves as a unit. */
public abstract class Item {
    public final byte[] name;

    /** The number of the latest snapshot that has saved this item, or that began before the item was made. */
    public int savedIn;

    /** The bytes that its table has counted for it. */
    public int weight;

    public Item(byte[] name) {
        this.name = name;
    }

    final boolean isNamed(byte[] bytes, int offset, int length) {
        return NameBytes.equal(name, bytes, offset, length);
    }

    public boolean isObject() {
        return false;
    }

    /** A hint to load what is this many pointers away into the cache. The result means nothing. */
    public abstract long touch(int depth);

    /** Loads some items and what they hold, a pointer at a time for them all, so that the misses overlap. */
    public static long touchAll(@Nullable Item[] items, int from, int to, int mostDepth) {
        long sum = 0;
        for (int depth = 0; depth <= mostDepth; depth++) {
            for (int i = from; i < to; i++) {
                Item item = items[i];
                sum += item == null ? 0 : depth == 0 ? item.weight : item.touch(depth);
            }
        }
        return sum;
    }

    /** An estimate of the heap held, in constant time. */
    public abstract long bytes();

    /** The part of {@link #bytes} that finished rounds take. */
    public long keptTotalsBytes() {
        return 0;
    }

    /** Fixes the item as it is now, to be written later. */
    public abstract SavedItem save(long namespace);
}
