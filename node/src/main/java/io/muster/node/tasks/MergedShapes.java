package io.muster.node.tasks;

import io.muster.objects.map.KeyShapes;
import io.muster.protocol.Layout;
import io.muster.state.core.Hashes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rules out, from fingerprints alone, that some merges give one key two shapes. Following the keys themselves takes many more passes. */
final class MergedShapes {
    /** A mark is a key's fingerprint, with its shape's number in these bits. */
    private static final int SHAPE_BITS = 0xFFF;

    /** In a list that grows. */
    private static final int BYTES_PER_MARK = 20;

    private MergedShapes() {}

    static boolean mayDiffer(Iterable<KeyShapes> merges, long keys, long bytesPerPass) {
        long passes = 1 + BYTES_PER_MARK * keys / bytesPerPass;
        for (int pass = 0; pass < passes; pass++) {
            if (mayDifferInPass(merges, pass, passes)) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayDifferInPass(Iterable<KeyShapes> merges, int pass, long passes) {
        Map<@Nullable Layout, Integer> numbers = new HashMap<>();
        LongArrayList marks = new LongArrayList();
        for (KeyShapes merge : merges) {
            merge.forEach((key, layout, _) -> {
                long fingerprint = Hashes.of(key);
                if (Math.floorMod(fingerprint, passes) == pass && numbers.size() <= SHAPE_BITS) {
                    marks.add((fingerprint & ~SHAPE_BITS) | numbers.computeIfAbsent(layout, _ -> numbers.size()));
                }
            });
        }
        marks.unstableSort(null);
        for (int i = 1; i < marks.size(); i++) {
            long difference = marks.getLong(i) ^ marks.getLong(i - 1);
            if (difference > 0 && difference <= SHAPE_BITS) {
                return true;
            }
        }
        return numbers.size() > SHAPE_BITS;
    }
}
