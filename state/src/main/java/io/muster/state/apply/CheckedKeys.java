package io.muster.state.apply;

import io.muster.objects.map.KeyShapes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Limits;
import io.muster.protocol.TaskCalls;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a staged merge whose batch also sets or removes keys of that map. Pieces are staged in any order, so their home has checked
 * it against the batch's other writes. It tells which keys need not fit what the map holds now.
 *
 * @param followsDelete whether that is so of all keys
 * @param replaced otherwise their places, in the order of {@link KeyShapes#forEach}
 */
public record CheckedKeys(boolean followsDelete, BitSet replaced) {
    /** Tells them from the first flag of {@link Staging#beginWrite}, which they precede. */
    private static final int MARK = 2;

    /** For a single task's merge: each place stands for another of the task's writes. */
    public static final int MOST_BYTES = 4 * TaskCalls.MAX_WRITES;

    public void writeTo(ByteWriter out) {
        out.u8(MARK).bool(followsDelete).varint(replaced.cardinality());
        int last = 0;
        for (int place : replaced.stream().toArray()) {
            out.varint(place - last);
            last = place;
        }
    }

    public static @Nullable CheckedKeys read(ByteReader in) {
        if (in.peek() != MARK) {
            return null;
        }
        in.skip(1);
        CheckedKeys keys = new CheckedKeys(in.bool(), new BitSet(0));
        for (int left = in.count(), place = 0; left > 0; left--) {
            place += in.upTo(Limits.MAX_PAYLOAD_BYTES - place);
            keys.replaced.set(place);
        }
        return keys;
    }

    Predicate<String> replacedKeysOf(KeyShapes merge) {
        if (followsDelete || replaced.isEmpty()) {
            return _ -> followsDelete;
        }
        Set<String> keys = new HashSet<>();
        int[] place = {0};
        merge.forEach((key, _, _) -> {
            if (replaced.get(place[0]++)) {
                keys.add(key.toString());
            }
        });
        return keys::contains;
    }
}
