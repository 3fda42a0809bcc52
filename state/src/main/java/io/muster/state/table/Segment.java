package io.muster.state.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One key range of a {@link KeyTable}: a linear-probing table, small enough to rebuild between two calls. */
final class Segment<T extends Item> {
    private static final int MIN_CAPACITY = 4;
    /** Few enough segments for the cache to hold them all, and a split still takes only a millisecond. */
    private static final int SPLIT_CAPACITY = 1 << 15;

    private static final float MAX_LOAD = 0.75f;

    private long[] keys = new long[MIN_CAPACITY];
    private @Nullable Item[] items = new Item[MIN_CAPACITY];
    private int size;

    /** The sum of the items' weights, so that a split need not visit them. */
    long weight;

    int size() {
        return size;
    }

    @Nullable
    T find(long key, byte[] name, int offset, int length) {
        int mask = keys.length - 1;
        for (int at = (int) key & mask; ; at = (at + 1) & mask) {
            T item = itemAt(at);
            if (item == null || (keys[at] == key && item.isNamed(name, offset, length))) {
                return item;
            }
        }
    }

    long touch(long key) {
        int at = (int) key & (keys.length - 1);
        return keys[at] + (items[at] == null ? 0 : 1);
    }

    @Nullable
    Item guess(long key) {
        int mask = keys.length - 1;
        int at = (int) key & mask;
        while (keys[at] != key && items[at] != null) {
            at = (at + 1) & mask;
        }
        return items[at];
    }

    void add(long key, T item) {
        if (isFull()) {
            rebuild(size + 1);
        }
        place(key, item);
        weight += item.weight;
    }

    void remove(long key, T item) {
        int mask = keys.length - 1;
        int hole = (int) key & mask;
        while (items[hole] != item) {
            hole = (hole + 1) & mask;
        }
        for (int at = (hole + 1) & mask; items[at] != null; at = (at + 1) & mask) {
            boolean probesThroughHole = ((at - (int) keys[at]) & mask) >= ((at - hole) & mask);
            if (probesThroughHole) {
                keys[hole] = keys[at];
                items[hole] = items[at];
                hole = at;
            }
        }
        items[hole] = null;
        size--;
        weight -= item.weight;
        if (size < keys.length / 8) {
            rebuild(2 * size);
        }
    }

    /** Where to divide this segment before adding to it, or -1 if it has room, may grow or holds only one key. */
    long splitKey() {
        if (keys.length < SPLIT_CAPACITY || !isFull()) {
            return -1;
        }
        long lowest = Long.MAX_VALUE;
        long highest = 0;
        for (int at = 0; at < keys.length; at++) {
            if (items[at] != null) {
                lowest = Math.min(lowest, keys[at]);
                highest = Math.max(highest, keys[at]);
            }
        }
        return lowest == highest ? -1 : highest - (highest - lowest) / 2;
    }

    /** Moves the keys from {@code first} on to a new segment. */
    Segment<T> splitOff(long first) {
        Segment<T> upper = new Segment<>();
        upper.rebuild(size);
        for (int at = 0; at < keys.length; at++) {
            T item = itemAt(at);
            if (item != null && keys[at] >= first) {
                upper.add(keys[at], item);
                items[at] = null;
            }
        }
        weight -= upper.weight;
        rebuild(size - upper.size + 1);
        upper.rebuild(upper.size + 1);
        return upper;
    }

    /** Its items, found without looking at any item. */
    @Nullable
    Item[] copyItems() {
        @Nullable Item[] copy = new Item[size];
        for (int at = 0, count = 0; count < size; at++) {
            copy[count] = items[at];
            count += items[at] == null ? 0 : 1;
        }
        return copy;
    }

    void forEach(ObjLongConsumer<? super T> action) {
        for (int at = 0; at < keys.length; at++) {
            T item = itemAt(at);
            if (item != null) {
                action.accept(item, keys[at]);
            }
        }
    }

    private boolean isFull() {
        return size >= keys.length * MAX_LOAD;
    }

    private void rebuild(int room) {
        long[] oldKeys = keys;
        @Nullable Item[] oldItems = items;
        int capacity = Math.max(MIN_CAPACITY, HashCommon.arraySize(room, MAX_LOAD));
        keys = new long[capacity];
        items = new Item[capacity];
        size = 0;
        for (int at = 0; at < oldKeys.length; at++) {
            Item item = oldItems[at];
            if (item != null) {
                place(oldKeys[at], item);
            }
        }
    }

    private void place(long key, Item item) {
        int mask = keys.length - 1;
        int at = (int) key & mask;
        while (items[at] != null) {
            at = (at + 1) & mask;
        }
        keys[at] = key;
        items[at] = item;
        size++;
    }

    @SuppressWarnings("unchecked") // Only add puts anything new in the array.
    private @Nullable T itemAt(int at) {
        return (T) items[at];
    }
}
