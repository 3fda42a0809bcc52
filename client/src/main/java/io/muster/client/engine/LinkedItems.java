package io.muster.client.engine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Items in the order in which they came. They are linked through themselves, as a collection would be cold at each call. */
abstract class LinkedItems<T extends LinkedItems.Item<T>> {
    private @Nullable T oldest;
    private @Nullable T newest;
    private int size;

    abstract static class Item<T> {
        @Nullable
        T older;

        @Nullable
        T newer;
    }

    final int size() {
        return size;
    }

    final @Nullable T oldest() {
        return oldest;
    }

    final @Nullable T newest() {
        return newest;
    }

    /** A copy, oldest first. */
    final List<T> all() {
        List<T> all = new ArrayList<>(size);
        for (T item = oldest; item != null; item = item.newer) {
            all.add(item);
        }
        return all;
    }

    final void link(T item) {
        item.older = newest;
        if (newest == null) {
            oldest = item;
        } else {
            newest.newer = item;
        }
        newest = item;
        size++;
    }

    /** The item must be here. */
    final void unlink(T item) {
        if (item.older == null) {
            oldest = item.newer;
        } else {
            item.older.newer = item.newer;
        }
        if (item.newer == null) {
            newest = item.older;
        } else {
            item.newer.older = item.older;
        }
        item.older = item.newer = null;
        size--;
    }
}
