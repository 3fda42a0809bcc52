package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes;
import io.muster.objects.map.ShapeCounts;
import io.muster.objects.values.Key;
import io.muster.protocol.Layout;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The staged writes to one map. Two of them clash if they give a key different shapes and one is a merge, which might then be
 * refused. Usually all have one shape or none is a merge, so keys are counted only once that stops being so.
 */
public final class MapShapes {
    private final Map<Long, Set<Writes>> byBatch = new TreeMap<>();
    private final Outline outline = new Outline();
    private @Nullable ShapeCounts counts;

    /** Those of one piece. */
    public static final class Writes {
        public final StoredObject piece;
        public final List<KeyShapes> calls;
        private final long batch;

        Writes(StoredObject piece, long batch, List<KeyShapes> calls) {
            this.piece = piece;
            this.batch = batch;
            this.calls = calls;
        }

        public void forEach(KeyShapes.Visitor visitor) {
            calls.forEach(call -> call.forEach(visitor));
        }
    }

    /** Of all the writes that have been added, even those that have gone again. */
    private static final class Outline implements KeyShapes.Visitor {
        private @Nullable Layout last;
        private boolean hasAny;
        private boolean isMixed;
        private boolean merges;

        @Override
        public void visit(Key key, @Nullable Layout layout, KeyShapes.Effect effect) {
            isMixed |= hasAny && !Objects.equals(last, layout);
            merges |= effect == KeyShapes.Effect.MERGE;
            hasAny = true;
            last = layout;
        }
    }

    void add(Writes writes) {
        byBatch.computeIfAbsent(writes.batch, _ -> new LinkedHashSet<>(2)).add(writes);
        if (counts != null) {
            writes.calls.forEach(counts::add);
            return;
        }
        writes.forEach(outline);
        if (outline.isMixed && outline.merges) {
            ShapeCounts all = new ShapeCounts();
            counts = all;
            byBatch.values().forEach(batch -> batch.forEach(each -> each.calls.forEach(all::add)));
        }
    }

    void remove(Writes writes) {
        byBatch.computeIfPresent(writes.batch, (_, batch) -> batch.remove(writes) && batch.isEmpty() ? null : batch);
        if (counts != null && !isEmpty()) {
            writes.calls.forEach(counts::remove);
        }
    }

    boolean isEmpty() {
        return byBatch.isEmpty();
    }

    public Map<Long, ? extends Collection<Writes>> byBatch() {
        return byBatch;
    }

    /** The keys at which these clash with any writes, their own included. */
    public Set<String> clashingKeys(Writes writes) {
        Set<String> keys = new LinkedHashSet<>();
        ShapeCounts all = counts;
        if (all != null) {
            writes.forEach((key, layout, effect) -> {
                if (all.clashWith(key.toString(), layout, effect)) {
                    keys.add(key.toString());
                }
            });
        }
        return keys;
    }
}
