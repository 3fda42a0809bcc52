package io.muster.state.namespace;

import io.muster.objects.core.LiveObject;
import io.muster.state.table.Item;
import io.muster.state.table.SavedItem;
import org.jspecify.annotations.Nullable;

/** An object under its name. There are millions, so every field costs. */
public final class StoredObject extends Item {
    /** This wrapper, the name's array and a share of the table. */
    private static final int OVERHEAD_BYTES = 76;

    /** What making one is charged, beside its name. */
    public static final int NEW_OBJECT_BYTES = 200;

    /** How many pointers away a map has its values. */
    public static final int DEPTH = 4;

    /** Only an upgrade replaces it. */
    public LiveObject live;

    /** Null unless it has a waiter or a timer. */
    public @Nullable Waits waits;

    public StoredObject(byte[] name, LiveObject live) {
        super(name);
        this.live = live;
    }

    @Override
    public long touch(int depth) {
        return name.length + live.touch(depth - 1);
    }

    @Override
    public boolean isObject() {
        return true;
    }

    @Override
    public long bytes() {
        return OVERHEAD_BYTES + name.length + live.bytes();
    }

    @Override
    public long keptTotalsBytes() {
        return live instanceof LiveObject.Collective collective ? collective.keptTotalsBytes() : 0;
    }

    @Override
    public SavedItem save(long namespace) {
        return new SavedObject(namespace, this);
    }
}
