package io.muster.state;

/** An object or a client: what a {@link KeyTable} holds, and what an image saves as a unit. */
abstract class Item {
    final byte[] name;

    /** The number of the latest image that has saved this item, or that began before the item was made. */
    int savedIn;

    /** The bytes that its table has counted for it. */
    int weight;

    Item(byte[] name) {
        this.name = name;
    }

    final boolean isNamed(byte[] bytes, int offset, int length) {
        return Names.equal(name, bytes, offset, length);
    }

    boolean isObject() {
        return false;
    }

    /** An estimate of the heap held, in constant time. */
    abstract long bytes();

    /** Fixes the item as it is now, to be written later. */
    abstract SavedItem save(long namespace);
}
