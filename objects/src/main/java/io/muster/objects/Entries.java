package io.muster.objects;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import org.jspecify.annotations.Nullable;

/** A map's contents. Every change passes through here, which keeps its sizes, shared results and open image right. */
abstract class Entries implements LiveObject {
    static final int MAX_KEYS = 20_000_000;
    static final long MAX_WEIGHT = 2L << 30;

    private static final int MAX_ALL_BYTES = Limits.MAX_PAYLOAD_BYTES - 16;
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int LEAST_SHARED_BYTES = 1024;
    private static final int HEAP_BYTES_WHEN_EMPTY = 112;
    private static final int HEAP_BYTES_PER_ENTRY = 28;

    private final KeyTree tree = new KeyTree();
    private int size;
    private long weight;
    private long leastEncodedBytes;
    private long sharedResultBytes;
    private byte @Nullable [] allResult;
    private @Nullable MapImage image;

    final int size() {
        return size;
    }

    final @Nullable Object get(Key key) {
        return tree.get(key.bytes(), key.from(), key.to());
    }

    /**
     * The commonest merge, made with no allocation: dense longs added to a vector that has been merged into before.
     * Returns false, having changed nothing, for any other arguments, which the general path then serves or refuses.
     */
    final boolean tryPlainSum(ByteReader in) {
        if (image != null || !in.hasMore() || in.u8() != Values.TEXT) {
            return false;
        }
        int keyLength = in.count();
        int keyAt = in.skip(keyLength);
        Object old = tree.get(in.array(), keyAt, keyAt + keyLength);
        if (old == null || !(Stored.elements(old) instanceof long[] sums)) {
            return false;
        }
        if (!in.hasMore() || in.u8() != Values.LONGS || in.varint() != sums.length) {
            return false;
        }
        int width = PackedLongs.readWidth(in);
        if (in.remaining() != sums.length * width || !Stored.tryAdd(old, sums, in.array(), in.position(), width)) {
            return false;
        }
        forgetSharedResults(old);
        return true;
    }

    /** The result that holds one of this map's values. */
    final byte[] share(@Nullable Object value) {
        sharedResultBytes -= Stored.sharedResultBytes(value);
        byte[] result = Stored.sharedResult(value);
        sharedResultBytes += Stored.sharedResultBytes(value);
        return result;
    }

    /** The weight that a value would add in place of {@code old}. */
    static long growth(Key key, @Nullable Object old, long newWeight) {
        return newWeight + (old == null ? key.length() : -Stored.weight(old));
    }

    final void checkRoom(int newKeys, long growth) {
        if (size + newKeys > MAX_KEYS) {
            throw new Refusal(Status.TOO_LARGE, "a map holds at most " + MAX_KEYS + " keys");
        }
        if (weight + growth > MAX_WEIGHT) {
            throw new Refusal(Status.TOO_LARGE, "a map holds at most 2 GiB of keys and values");
        }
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

    /** Must precede a change to a vector's elements. */
    final void beforeChange(Key key, @Nullable Object old) {
        if (image != null) {
            image.beforeChange(key, old);
        }
        Stored.forgetBounds(old);
        forgetSharedResults(old);
    }

    private void forgetSharedResults(@Nullable Object old) {
        allResult = null;
        if (old != null) {
            sharedResultBytes -= Stored.sharedResultBytes(old);
            Stored.forgetSharedResult(old);
        }
    }

    final byte[] all() {
        if (allResult != null) {
            return allResult;
        }
        MapPage page = new MapPage(size, MAX_ALL_BYTES);
        if (leastEncodedBytes > MAX_ALL_BYTES || !tree.scan(null, page)) {
            throw new Refusal(Status.TOO_LARGE, "the map's " + size + " entries are over 16 MiB: read it with page");
        }
        byte[] result = page.asMap();
        allResult = result.length >= LEAST_SHARED_BYTES ? result : null;
        return result;
    }

    final byte[] page(@Nullable Key after, int limit) {
        MapPage page = new MapPage(limit, MAX_PAGE_BYTES);
        return page.asPage(tree.scan(after, page));
    }

    @Override
    public final long touch(int depth) {
        return depth == 0 ? size : tree.touch(depth - 1);
    }

    @Override
    public final Saved save() {
        MapImage opened = new MapImage(tree, size, () -> image = null);
        image = opened;
        return opened;
    }

    @Override
    public final void restore(ByteReader part) {
        MapImage.read(part, (key, result) -> replace(key, null, result));
    }

    @Override
    public final long bytes() {
        long shared = sharedResultBytes + (allResult == null ? 0 : allResult.length);
        return HEAP_BYTES_WHEN_EMPTY + (long) HEAP_BYTES_PER_ENTRY * size + weight + shared;
    }

    private void count(Key key, Object value, int sign) {
        size += sign;
        weight += sign * (key.length() + Stored.weight(value));
        leastEncodedBytes += sign * (1 + key.length() + Stored.leastEncodedBytes(value));
    }
}
