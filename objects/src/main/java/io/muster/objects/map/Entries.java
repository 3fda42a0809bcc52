package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.compat.OldAccumulator;
import io.muster.objects.core.LiveObject;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Count;
import io.muster.objects.vectors.ShortSum;
import io.muster.objects.vectors.ShortValue;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A map's contents. Every change passes through here, which keeps its sizes, shared results and open snapshot right. */
abstract class Entries implements LiveObject {
    static final int MAX_KEYS = 20_000_000;
    static final long MAX_WEIGHT = 2L << 30;

    private static final int MAX_ALL_BYTES = Limits.MODEST_PAYLOAD_BYTES - 16;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** A map remembers one more read for so much of its weight, which keeps that memory to a small part of its own. */
    private static final int WEIGHT_PER_SHARED_READ = 32 << 10;

    private static final int HEAP_BYTES_WHEN_EMPTY = 112;
    private static final int HEAP_BYTES_PER_ENTRY = 12;
    private static final int HEAP_BYTES_PER_VALUE = 24;

    private final KeyTree tree = new KeyTree();
    private int size;
    private long weight;
    private long leastEncodedBytes;
    private long heapBytes;
    private int mostReadWork;

    private @Nullable SharedReads sharedReads;

    private @Nullable MapSnapshot snapshot;

    public final int size() {
        return size;
    }

    /** The most {@link Accumulator#readWork} that any of its values has had. No call's outcome may go by it. */
    public final int mostReadWork() {
        return mostReadWork;
    }

    final @Nullable Object get(Key key) {
        return tree.get(key.bytes(), key.from(), key.to());
    }

    /**
     * The commonest merge, made with no allocation: dense longs added to a short vector that has been merged into
     * before. Returns false, having changed nothing, for any other arguments, which the general path serves or refuses.
     */
    final boolean tryShortSum(ByteReader in) {
        if (snapshot != null || !in.hasMore() || in.u8() != Values.TEXT) {
            return false;
        }
        int keyLength = in.count();
        int keyAt = in.skip(keyLength);
        if (!(tree.get(in.array(), keyAt, keyAt + keyLength) instanceof long[] sums)) {
            return false;
        }
        if (!in.hasMore() || in.u8() != Values.LONGS || in.varint() != sums.length) {
            return false;
        }
        int width = PackedLongs.readWidth(in);
        // A clear top bit says that every sum is within 2^62 of zero.
        if (in.remaining() != sums.length * width || width == Long.BYTES || PackedLongs.zigzagBits(sums) < 0) {
            return false;
        }
        PackedLongs.add(in.array(), in.position(), width, sums);
        sharedReads = null;
        return true;
    }

    /** The weight that a value would add in place of {@code old}. */
    static long growth(Key key, @Nullable Object old, long newWeight) {
        return newWeight + (old == null ? key.length() : -StoredValues.weight(old));
    }

    /** The room to reserve for such a value. */
    static long roomFor(Key key, @Nullable Object old, long newWeight) {
        return growth(key, old, newWeight) + (old == null ? HEAP_BYTES_PER_ENTRY + HEAP_BYTES_PER_VALUE : 0);
    }

    /** Counts lengthen unchecked, so a map may be past its limit. What adds nothing must pass, as in {@link #tryShortSum}. */
    final void checkRoom(int newKeys, long growth, LogRules rules) {
        if (size + newKeys > MAX_KEYS) {
            throw new Refusal(Status.TOO_LARGE, "a map holds at most " + MAX_KEYS + " keys");
        }
        if (weight + growth > MAX_WEIGHT && (growth > 0 || !rules.refusesOnlyGrowthOfFullMaps())) {
            throw tooHeavy();
        }
    }

    static Refusal tooHeavy() {
        return new Refusal(Status.TOO_LARGE, "a map holds at most 2 GiB of keys and values");
    }

    /** Puts a value in place of {@code old}, or removes the key if the value is null. */
    final void replace(Key key, @Nullable Object old, @Nullable Object value) {
        beforeChange(key, old);
        if (old != null) {
            count(key, old, -1);
        }
        if (value == null) {
            tree.remove(key);
        } else {
            tree.put(key, value);
            count(key, value, 1);
        }
    }

    /** Writing the rest of an open snapshot is far quicker than keeping an old value for a good part of the keys. */
    final void beforeChanging(int keys, long freeBytes) {
        if (snapshot != null) {
            snapshot.limitByRoom(freeBytes);
        }
        if (snapshot != null && keys > 1 && weight <= (long) keys * MapSnapshot.HEAP_BYTES_PER_OLD_VALUE / 2) {
            snapshot.writeAhead();
        }
    }

    final void scan(KeyTree.Visitor visitor) {
        tree.scan(null, visitor);
    }

    /** Whether it can take so many more keys and bytes within its own limits. */
    public final boolean canGrowBy(int keys, long bytes) {
        return size + (long) keys <= MAX_KEYS && weight + bytes <= MAX_WEIGHT;
    }

    final KeyTree.Cursor cursor() {
        return tree.new Cursor();
    }

    /** Stores what was merged into the value that the cursor has just found. */
    final void update(KeyTree.Cursor cursor, Key key, Object old, ShortValue merged) {
        beforeChange(key, old);
        int lengthBefore = old instanceof Count count ? count.resultLength() : 0;
        Object value = merged.store(old);
        if (value == old) {
            int longer = old instanceof Count count ? count.resultLength() - lengthBefore : 0;
            weight += longer;
            leastEncodedBytes += longer;
            return;
        }
        cursor.set(value);
        if (!(old instanceof byte[] before && value instanceof byte[] after && before.length == after.length)) {
            count(key, old, -1);
            count(key, value, 1);
        }
    }

    /** Changes a key's accumulator in place. */
    final void change(Key key, Accumulator accumulator, Runnable change) {
        beforeChange(key, accumulator);
        heapBytes -= accumulator.bytes();
        change.run();
        heapBytes += accumulator.bytes();
        noteReadWork(accumulator);
    }

    private void beforeChange(Key key, @Nullable Object old) {
        if (snapshot != null) {
            snapshot.beforeChange(key, old);
        }
        sharedReads = null;
    }

    final byte[] all() {
        return shared(SharedReads.Query.ALL, () -> {
            MapPage page = new MapPage(size, MAX_ALL_BYTES, true);
            if ((size > 1 && leastEncodedBytes > MAX_ALL_BYTES) || !tree.scan(null, page)) {
                throw new Refusal(
                        Status.TOO_LARGE, "the map's " + size + " entries are over 16 MiB: read it with page");
            }
            return page.asResult();
        });
    }

    static byte[] resultOf(SortedMap<Key, Object> entries) {
        MapPage page = new MapPage(entries.size(), MAX_ALL_BYTES, true);
        entries.forEach((key, value) -> {
            if (!page.visit(key, value)) {
                throw new Refusal(
                        Status.TOO_LARGE, "these " + entries.size() + " entries are over 16 MiB: ask for fewer");
            }
        });
        return page.asResult();
    }

    final byte[] page(@Nullable Key after, int limit) {
        return shared(SharedReads.Query.page(after, limit, true), () -> {
            MapPage page = new MapPage(limit, MAX_PAGE_BYTES, true);
            return page.asPage(tree.scan(after, page));
        });
    }

    /** With a limit of 0, all the keys that follow. */
    final byte[] keys(@Nullable Key after, int limit) {
        return shared(SharedReads.Query.page(after, limit, false), () -> {
            MapPage page =
                    limit == 0 ? new MapPage(size, MAX_ALL_BYTES, false) : new MapPage(limit, MAX_PAGE_BYTES, false);
            if (!tree.scan(after, page) && limit == 0) {
                throw new Refusal(Status.TOO_LARGE, "the map's " + size + " keys are over 16 MiB: give a limit");
            }
            return page.asResult();
        });
    }

    private byte[] shared(SharedReads.Query query, Supplier<byte[]> read) {
        byte[] known = sharedReads == null ? null : sharedReads.find(query);
        if (known != null) {
            return known;
        }
        byte[] result = read.get();
        if (result.length >= SharedReads.LEAST_BYTES) {
            if (sharedReads == null) {
                sharedReads = new SharedReads();
            }
            sharedReads.add(query, result, 1 + weight / WEIGHT_PER_SHARED_READ);
        }
        return result;
    }

    @Override
    public final long touch(int depth) {
        return depth == 0 ? size : tree.touch(depth - 1);
    }

    @Override
    public final Saved save() {
        MapSnapshot opened = new MapSnapshot(tree, size, () -> snapshot = null);
        snapshot = opened;
        return opened;
    }

    @Override
    public final void restore(ByteReader part) {
        MapSnapshot.read(part, this);
    }

    @Override
    public final long dataBytes() {
        return weight + (long) (HEAP_BYTES_PER_ENTRY + HEAP_BYTES_PER_VALUE) * size;
    }

    @Override
    public final long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + heapBytes;
    }

    /** Such a sum can take less heap once it has been saved and loaded. It may visit every key. */
    public final boolean hasLayeredSum() {
        boolean[] found = {false};
        scan((key, value) -> {
            found[0] |= value instanceof Accumulator || value instanceof ShortSum;
            return !found[0];
        });
        return found[0];
    }

    /** What {@link #bytes} could gain at most if every array had been merged into. It visits every key. */
    public final long bytesMoreIfMerged() {
        long[] more = {0};
        scan((key, value) -> {
            more[0] += Math.max(0, OldAccumulator.heapBytesIfMerged(value) - StoredValues.mergeableHeapBytes(value));
            return true;
        });
        return more[0];
    }

    private void noteReadWork(Object value) {
        if (value instanceof Accumulator sum && sum.readWork() > mostReadWork) {
            mostReadWork = (int) Math.min(sum.readWork(), Integer.MAX_VALUE);
        }
    }

    private void count(Key key, Object value, int sign) {
        noteReadWork(value);
        size += sign;
        heapBytes += sign * (HEAP_BYTES_PER_ENTRY + key.length() + StoredValues.mergeableHeapBytes(value));
        weight += sign * (key.length() + StoredValues.weight(value));
        leastEncodedBytes += sign * (1 + key.length() + StoredValues.leastEncodedBytes(value));
    }
}
