package io.muster.state.table;

import static io.muster.protocol.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbers a group's snapshots, and saves an item for the open one just before the item first changes. */
public final class CopyOnWrite {
    private final List<Runnable> atClose = new ArrayList<>(0);
    private int latest;
    private @Nullable Open open;
    /** Null until somebody wants them. */
    private @Nullable ChangeCounts changes;

    /** What the open snapshot must hear of. */
    public interface Open {
        void beforeChange(long namespace, Item item);

        void onRemoved(Item item);

        /** Spoils it, if it has come to keep more than the room allows since its node last asked. */
        void limitByRoom(long freeBytes);

        void onDropped(long namespace, long bytes);

        void onKept(long bytes);
    }

    public <T extends Open> T open(IntFunction<T> withNumber) {
        invariant(open == null, "one snapshot is open at a time");
        T opened = withNumber.apply(++latest);
        open = opened;
        return opened;
    }

    public boolean isOpen() {
        return open != null;
    }

    /** Something is kept for the open snapshot alone, until that closes. */
    public void keep(long bytes) {
        if (open != null) {
            open.onKept(bytes);
        }
    }

    public void whenClosed(Runnable action) {
        atClose.add(action);
    }

    public void closed() {
        open = null;
        atClose.forEach(Runnable::run);
        atClose.clear();
    }

    /** Keeps a new item out of the open snapshot. */
    public void markNew(Item item) {
        item.savedIn = latest;
    }

    /** Must come before any change to an item, its removal included. */
    public void beforeChange(long namespace, Item item) {
        if (open != null) {
            open.beforeChange(namespace, item);
        }
        if (changes != null && item.isObject()) {
            changes.count(item.name);
        }
    }

    /** Kept here because every change passes here. */
    public ChangeCounts changes() {
        if (changes == null) {
            changes = new ChangeCounts();
        }
        return changes;
    }

    /** Follows {@link #beforeChange} if the change is the removal of a whole object. */
    public void onRemoved(Item item) {
        if (open != null) {
            open.onRemoved(item);
        }
    }

    /** Comes between {@link #beforeChange} and a call on a large object, which may copy all that the snapshot shares. */
    public void limitBeforeCall(long namespace, Item item, long freeBytes) {
        limitByRoom(freeBytes);
        if (open != null) {
            open.beforeChange(namespace, item); // So that the item is asked again once the call has run.
        }
    }

    /** Follows a call that has changed a large object. */
    public void limitByRoom(long freeBytes) {
        if (open != null) {
            open.limitByRoom(freeBytes);
        }
    }

    public void onDropped(long namespace, long bytes) {
        if (open != null) {
            open.onDropped(namespace, bytes);
        }
    }

    /** A child goes on counting, because the objects that it takes carry their marks. */
    public CopyOnWrite forChild() {
        invariant(open == null, "no snapshot is open during a split");
        CopyOnWrite child = new CopyOnWrite();
        child.latest = latest;
        return child;
    }
}
