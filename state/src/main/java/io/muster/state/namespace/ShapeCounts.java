package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes.Effect;
import io.muster.objects.values.Key;
import io.muster.protocol.Layout;
import io.muster.state.core.Hashes;
import io.muster.state.namespace.MapShapes.ClashVisitor;
import io.muster.state.namespace.MapShapes.Writes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How many of each batch's writes to a map give each shape to each key. It keeps only fingerprints of keys, in the room that
 * each staged write has for {@link io.muster.objects.core.Forecast#bytesToCheck}.
 */
final class ShapeCounts {
    private final KeyCounts keys = new KeyCounts();
    private final Map<Use, Tally> tallies = new HashMap<>(2);
    private final Int2ObjectMap<Use> usesByNumber = new Int2ObjectOpenHashMap<>(2);
    private int lastNumber;

    private record Use(long batch, @Nullable Layout layout, boolean merges) {}

    private static final class Tally {
        int number;
        long writes;
    }

    void add(Writes writes) {
        change(writes, 1);
    }

    void remove(Writes writes) {
        change(writes, -1);
    }

    void forEachClash(Key key, @Nullable Layout layout, boolean merges, ClashVisitor visitor) {
        keys.forEachNumber(Hashes.of(key), number -> {
            Use other = usesByNumber.get(number);
            if ((merges || other.merges) && !Objects.equals(other.layout, layout)) {
                visitor.visit(key, other.batch, merges && other.merges);
            }
        });
    }

    private void change(Writes writes, int by) {
        writes.forEach((key, layout, effect) -> {
            Use use = new Use(writes.batch, layout, effect == Effect.MERGE);
            Tally tally = tallies.computeIfAbsent(use, this::begin);
            keys.change(Hashes.of(key), tally.number, by);
            tally.writes += by;
            if (tally.writes == 0) {
                tallies.remove(use);
                usesByNumber.remove(tally.number);
            }
        });
    }

    private Tally begin(Use use) {
        Tally tally = new Tally();
        tally.number = ++lastNumber;
        usesByNumber.put(tally.number, use);
        return tally;
    }
}
