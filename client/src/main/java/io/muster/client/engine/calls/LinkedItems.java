package io.muster.client.engine.calls;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Items in the order in which they came. They are linked through themselves, as a collection would be cold at each call. */
public abstract class LinkedItems<T extends LinkedItems.Item<T>> {
    private @Nullable T oldest;
    private @Nullable T newest;
    private int size;

    public abstract static class Item<T> {
        public @Nullable T older;

        public @Nullable T newer;
    }

    public final int size() {
        return size;
    }

    public final @Nullable T oldest() {
        return oldest;
    }

    public final @Nullable T newest() {
        return newest;
    }

    /** A copy, oldest first. */
    public final List<T> all() {
        List<T> all = new ArrayList<>(size);
        for (T item = oldest; item != null; item = item.newer) {
            all.add(item);
        }
        return all;
    }

    public final void link(T item) {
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
    public final void unlink(T item) {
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
