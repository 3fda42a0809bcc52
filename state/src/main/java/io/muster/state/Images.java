package io.muster.state;

import static io.muster.protocol.Invariants.invariant;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbers a group's images, and saves an item for the open one just before the item first changes. */
final class Images {
    private int latest;
    private @Nullable Open open;
    /** Null until somebody wants them. */
    private @Nullable ChangeCounts changes;

    /** What the open image must hear of. */
    interface Open {
        void beforeChange(long namespace, Item item);

        /** So many bytes have left the state, and may have yet to be written. */
        void onRemoved(long bytes);
    }

    <T extends Open> T open(IntFunction<T> withNumber) {
        invariant(open == null, "one image is open at a time");
        T opened = withNumber.apply(++latest);
        open = opened;
        return opened;
    }

    void closed() {
        open = null;
    }

    /** Keeps a new item out of the open image. */
    void markNew(Item item) {
        item.savedIn = latest;
    }

    /** Must come before any change to an item, its removal included. */
    void beforeChange(long namespace, Item item) {
        if (open != null) {
            open.beforeChange(namespace, item);
        }
        if (changes != null && item.isObject()) {
            changes.count(item.name);
        }
    }

    /** Kept here because every change passes here. */
    ChangeCounts changes() {
        if (changes == null) {
            changes = new ChangeCounts();
        }
        return changes;
    }

    /** Goes with the removal of a whole object or namespace. */
    void onRemoved(long bytes) {
        if (open != null) {
            open.onRemoved(bytes);
        }
    }

    /** A child goes on counting, because the objects that it takes carry their marks. */
    Images forChild() {
        invariant(open == null, "no image is open during a split");
        Images child = new Images();
        child.latest = latest;
        return child;
    }
}
