package io.muster.state;

import io.muster.objects.LiveObject;
import org.jspecify.annotations.Nullable;

/** An object under its name. There are millions, so every field costs. */
final class StoredObject extends Item {
    private static final int NAME_HASH_BITS = 42;

    /** This wrapper, the name's array and a share of the table. */
    private static final int OVERHEAD_BYTES = 76;

    final LiveObject live;

    /** Null unless it has a waiter or a timer. */
    @Nullable
    Waits waits;

    StoredObject(byte[] name, LiveObject live) {
        super(name);
        this.live = live;
    }

    /** The slot comes first, so that a range of slots is a range of keys. */
    static long key(int slot, byte[] name, int offset, int length) {
        return firstKey(slot) | (Hashes.of(name, offset, length) & ((1L << NAME_HASH_BITS) - 1));
    }

    static long firstKey(int slot) {
        return (long) slot << NAME_HASH_BITS;
    }

    static int slotOf(long key) {
        return (int) (key >>> NAME_HASH_BITS);
    }

    @Override
    long bytes() {
        return OVERHEAD_BYTES + name.length + live.bytes();
    }

    @Override
    SavedItem save(long namespace) {
        return new SavedObject(namespace, this);
    }
}
