package io.muster.state.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Items by a non-negative hash key, in segments that each cover a range of keys. Growing or splitting rebuilds one
 * segment, and a key serves as a cursor that no change to the table can upset.
 */
public final class KeyTable<T extends Item> {
    /** The cursor after the last segment. */
    public static final long END = -1;

    private final LongArrayList firstKeys = LongArrayList.of(0);
    private final List<Segment<T>> segments = new ArrayList<>(List.of(new Segment<>()));
    private final KeptTotals keptTotals = new KeptTotals();
    private long size;
    private long weight;

    public long size() {
        return size;
    }

    public long bytes() {
        return weight;
    }

    /** Of its large items. */
    public long keptTotalsBytes() {
        return keptTotals.bytes();
    }

    public @Nullable T find(long key, byte[] name, int offset, int length) {
        return segments.get(indexOf(key)).find(key, name, offset, length);
    }

    /** Loads the place where a search for the key starts. */
    public long touch(long key) {
        return segments.get(indexOf(key)).touch(key);
    }

    /** The first item with this key, found without looking at any item. */
    public @Nullable Item guess(long key) {
        return segments.get(indexOf(key)).guess(key);
    }

    public void add(long key, T item) {
        int index = indexOf(key);
        long splitKey = segments.get(index).splitKey();
        if (splitKey >= 0) {
            segments.add(index + 1, segments.get(index).splitOff(splitKey));
            firstKeys.add(index + 1, splitKey);
            index = indexOf(key);
        }
        item.weight = weigh(item);
        segments.get(index).add(key, item);
        size++;
        weight += item.weight;
        keptTotals.note(key, item, 0);
    }

    public void remove(long key, T item) {
        int index = indexOf(key);
        segments.get(index).remove(key, item);
        size--;
        weight -= item.weight;
        keptTotals.forget(key);
        if (segments.get(index).size() == 0 && index > 0) {
            segments.remove(index);
            firstKeys.removeLong(index);
        }
    }

    /** Takes note that the item may have grown or shrunk. */
    public void reweigh(long key, T item) {
        int gain = weigh(item) - item.weight;
        if (gain != 0) {
            item.weight += gain;
            segments.get(indexOf(key)).weight += gain;
            weight += gain;
        }
        keptTotals.note(key, item, item.weight - gain);
    }

    /** Visits the whole segment that covers a key, in no set order. Returns the next one's first key or END. */
    public long visitSegment(long key, ObjLongConsumer<? super T> action) {
        segments.get(indexOf(key)).forEach(action);
        return keyAfterSegment(key);
    }

    public @Nullable Item[] copySegment(long key) {
        return segments.get(indexOf(key)).copyItems();
    }

    public long keyAfterSegment(long key) {
        int index = indexOf(key);
        return index + 1 < firstKeys.size() ? firstKeys.getLong(index + 1) : END;
    }

    public void forEach(ObjLongConsumer<? super T> action) {
        segments.forEach(segment -> segment.forEach(action));
    }

    /** Moves the keys from {@code first} on to an empty table. */
    public void splitOff(long first, KeyTable<T> upper) {
        int index = indexOf(first);
        List<Segment<T>> whole = segments.subList(index + 1, segments.size());
        upper.segments.set(0, segments.get(index).splitOff(first));
        upper.segments.addAll(whole);
        upper.firstKeys.addAll(firstKeys.subList(index + 1, firstKeys.size()));
        whole.clear();
        firstKeys.size(index + 1);
        for (Segment<T> segment : upper.segments) {
            upper.size += segment.size();
            upper.weight += segment.weight;
        }
        size -= upper.size;
        weight -= upper.weight;
        keptTotals.splitOff(first, upper.keptTotals);
    }

    /** A binary search by arithmetic alone, since no processor can predict a branch on a hash. */
    private int indexOf(long key) {
        long[] firsts = firstKeys.elements();
        int index = 0;
        for (int left = firstKeys.size(); left > 1; left -= left >>> 1) {
            int half = left >>> 1;
            index += half & ~(int) ((key - firsts[index + half]) >> 63);
        }
        return index;
    }

    private static int weigh(Item item) {
        return Math.clamp(item.bytes(), 0, Integer.MAX_VALUE);
    }
}
