package io.muster.state;

import io.muster.objects.LiveObject;
import org.jspecify.annotations.Nullable;

/** An object under its name. There are millions, so every field costs. */
final class StoredObject extends Item {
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

    /** Loads what is this many pointers away, for {@link Prefetcher}. */
    long touch(int depth) {
        return depth == 0 ? weight : name.length + live.touch(depth - 1);
    }

    @Override
    boolean isObject() {
        return true;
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
