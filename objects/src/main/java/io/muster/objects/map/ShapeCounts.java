package io.muster.objects.map;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.protocol.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How many of some writes to a map give each shape to each key. Its size depends on the keys, and not on the writes. */
public final class ShapeCounts {
    private final Map<String, Count> byKey = new HashMap<>();

    /** Nearly every key has one, so they are chained. */
    private static final class Count {
        final @Nullable Layout layout;
        final boolean merges;
        int writes;

        @Nullable
        Count next;

        Count(@Nullable Layout layout, boolean merges, int writes) {
            this.layout = layout;
            this.merges = merges;
            this.writes = writes;
        }
    }

    public void add(KeyShapes write) {
        change(write, 1);
    }

    public void remove(KeyShapes write) {
        change(write, -1);
    }

    /** Whether such a write and one that is counted give the key different shapes, and one of the two is a merge. */
    public boolean clashWith(String key, @Nullable Layout layout, Effect effect) {
        for (Count count = byKey.get(key); count != null; count = count.next) {
            if ((count.merges || effect == Effect.MERGE) && !Objects.equals(count.layout, layout)) {
                return true;
            }
        }
        return false;
    }

    public boolean clashWith(KeyShapes write) {
        boolean[] found = {false};
        write.forEach((key, layout, effect) -> found[0] |= clashWith(key.toString(), layout, effect));
        return found[0];
    }

    private void change(KeyShapes write, int by) {
        write.forEach((key, layout, effect) ->
                byKey.merge(key.toString(), new Count(layout, effect == Effect.MERGE, by), ShapeCounts::sum));
    }

    private static @Nullable Count sum(Count chain, Count change) {
        change.next = chain;
        for (Count before = change; before.next != null; before = before.next) {
            Count count = before.next;
            if (count.merges == change.merges && Objects.equals(count.layout, change.layout)) {
                change.writes += count.writes;
                before.next = count.next;
                break;
            }
        }
        return change.writes == 0 ? change.next : change;
    }
}
