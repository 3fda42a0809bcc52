package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes;
import io.muster.objects.values.Key;
import io.muster.protocol.Layout;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The staged writes to one map. Two of them clash if they give a key different shapes and one is a merge, which might then be
 * refused. Usually all have one shape or none is a merge, so keys are counted only once that stops being so and clashes are asked for.
 */
public final class MapShapes {
    private static final Comparator<Writes> BY_TURN = Comparator.<Writes>comparingLong(writes -> writes.turn)
            .thenComparing(writes -> writes.piece.name, Arrays::compare);

    private final Map<Long, SortedSet<Writes>> byBatch = new TreeMap<>();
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
        private final long turn;
        final long batch;

        Writes(StoredObject piece, long batch, long turn, List<KeyShapes> calls) {
            this.piece = piece;
            this.batch = batch;
            this.turn = turn;
            this.calls = calls;
        }

        public boolean merges() {
            return calls.stream().anyMatch(KeyShapes::merges);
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
        byBatch.computeIfAbsent(writes.batch, _ -> new TreeSet<>(BY_TURN)).add(writes);
        if (counts != null) {
            counts.add(writes);
        } else {
            writes.forEach(outline);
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

    public boolean hasOneBatch() {
        return byBatch.size() == 1;
    }

    /** In the same order on every replica. */
    public SortedSet<Writes> writesOf(long batch) {
        return Objects.requireNonNull(byBatch.get(batch));
    }

    /** Visits their clashes with any writes, their own included. Keys with the same fingerprint count as one. */
    public void forEachClash(Writes writes, ClashVisitor visitor) {
        if (counts == null && outline.isMixed && outline.merges) {
            ShapeCounts fresh = new ShapeCounts();
            byBatch.values().forEach(batch -> batch.forEach(fresh::add));
            counts = fresh;
        }
        ShapeCounts all = counts;
        if (all != null) {
            writes.forEach(
                    (key, layout, effect) -> all.forEachClash(key, layout, effect == KeyShapes.Effect.MERGE, visitor));
        }
    }
}
