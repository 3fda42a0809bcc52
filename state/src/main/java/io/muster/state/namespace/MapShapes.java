package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes;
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

    public interface ClashVisitor {
        /** The batch is that of the other write. */
        void visit(Key key, long batch, boolean bothMerge);
    }

    /** Those of one piece. */
    public static final class Writes {
        public final StoredObject piece;
        private final List<KeyShapes> calls;
        final long batch;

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
            counts.add(writes);
            return;
        }
        writes.forEach(outline);
        if (outline.isMixed && outline.merges) {
            ShapeCounts all = new ShapeCounts();
            counts = all;
            byBatch.values().forEach(batch -> batch.forEach(all::add));
        }
    }

    void remove(Writes writes) {
        byBatch.computeIfPresent(writes.batch, (_, batch) -> batch.remove(writes) && batch.isEmpty() ? null : batch);
        if (counts != null && !isEmpty()) {
            counts.remove(writes);
        }
    }

    boolean isEmpty() {
        return byBatch.isEmpty();
    }

    public Collection<Writes> writesOf(long batch) {
        return Objects.requireNonNull(byBatch.get(batch));
    }

    /** Visits their clashes with any writes, their own included. Keys with the same fingerprint count as one. */
    public void forEachClash(Writes writes, ClashVisitor visitor) {
        ShapeCounts all = counts;
        if (all != null) {
            writes.forEach(
                    (key, layout, effect) -> all.forEachClash(key, layout, effect == KeyShapes.Effect.MERGE, visitor));
        }
    }
}
