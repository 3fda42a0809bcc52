package io.muster.state.namespace;

import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import java.util.Map;

/**
 * What an extension keeps in one group of some work that spans several. It is an object, so splits, snapshots and backups
 * treat it like any other. It always has a timer, after which its primary makes its reminder until it is gone.
 */
public final class Intent implements LiveObject {
    public static final DeclaredType PLAIN = new DeclaredType("$intent", () -> new Intent(false), Map.of());

    /** While it exists, other calls to its slot and namespace are put off. A slot has one at most. */
    public static final DeclaredType LOCKING = new DeclaredType("$lock", () -> new Intent(true), Map.of());

    private static final long IDLE_TIMER_MILLIS = 1L << 32;

    public final boolean locks;

    /** Neither array is changed in place. */
    public byte[] content = {};

    public byte[] reminder = {};

    private boolean overdue;

    public Intent(boolean locks) {
        this.locks = locks;
    }

    public boolean isOverdue() {
        return overdue;
    }

    @Override
    public ObjectType type() {
        return locks ? LOCKING : PLAIN;
    }

    @Override
    public void apply(Invocation call) {
        throw PLAIN.noSuchMethod(call);
    }

    @Override
    public void onTime(Context context) {
        overdue = true;
        context.wakeAt(context.now() + IDLE_TIMER_MILLIS);
    }

    @Override
    public Saved save() {
        byte[] savedContent = content;
        boolean wasOverdue = overdue;
        return out -> {
            out.blob(savedContent).blob(reminder).bool(wasOverdue);
            return false;
        };
    }

    @Override
    public void restore(ByteReader in) {
        content = in.blob();
        reminder = in.blob();
        overdue = in.bool();
    }

    @Override
    public long bytes() {
        return 32 + Footprint.ofArray(content.length) + Footprint.ofArray(reminder.length);
    }
}
