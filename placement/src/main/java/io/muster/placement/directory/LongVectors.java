package io.muster.placement.directory;

import java.util.Collection;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A map of numbers travels as two vectors, of its keys and of its values. */
final class LongVectors {
    private LongVectors() {}

    static long[] toArray(Collection<Long> numbers) {
        return numbers.stream().mapToLong(Long::longValue).toArray();
    }

    static SortedMap<Long, Long> zip(@Nullable Object keys, @Nullable Object values) {
        long[] first = (long[]) Objects.requireNonNull(keys);
        long[] second = (long[]) Objects.requireNonNull(values);
        SortedMap<Long, Long> zipped = new TreeMap<>();
        for (int i = 0; i < first.length; i++) {
            zipped.put(first[i], second[i]);
        }
        return zipped;
    }
}
