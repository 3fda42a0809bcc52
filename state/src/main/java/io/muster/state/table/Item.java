package io.muster.state.table;

import io.muster.state.core.NameBytes;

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

    /** An estimate of the heap held, in constant time. */
    public abstract long bytes();

    /** Fixes the item as it is now, to be written later. */
    public abstract SavedItem save(long namespace);
}
