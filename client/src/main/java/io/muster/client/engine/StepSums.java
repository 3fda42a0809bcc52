package io.muster.client.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/** The steps that have been begun since a change, summed up for the reads that they could alter. */
final class StepSums {
    /** A wait orders its caller behind changes to any object. No object has this name. */
    private static final String ANY_OBJECT = "";

    private final Map<String, Sum> byObject = new HashMap<>(0);
    private final Map<Object, Map<String, Sum>> byCaller = new WeakHashMap<>(1);
    private int begun;

    /** The last of these steps was the {@code latest}-th of all. */
    record Sum(long hashes, int count, int latest) {
        static final Sum NONE = new Sum(0, 0, 0);

        Sum plus(Sum other) {
            return new Sum(hashes + other.hashes, count + other.count, Math.max(latest, other.latest));
        }
    }

    static String objectOf(Request<?> step) {
        return step.kind.waits() ? ANY_OBJECT : step.payload.current().object;
    }

    void add(long hash, String object, Object caller) {
        // The plain hashes of keys that differ in their last digits often have equal sums.
        long folded = hash ^ (hash >>> Integer.SIZE);
        Sum step = new Sum(folded * folded, 1, ++begun);
        byObject.merge(object, step, Sum::plus);
        byCaller.computeIfAbsent(caller, key -> new HashMap<>(2)).merge(object, step, Sum::plus);
    }

    /** Of those that could alter a read of this object. */
    Sum bearingOn(String object) {
        return sumIn(byObject, object);
    }

    Sum bearingOn(String object, Object caller) {
        return sumIn(byCaller.getOrDefault(caller, Map.of()), object);
    }

    private static Sum sumIn(Map<String, Sum> sums, String object) {
        return sums.getOrDefault(object, Sum.NONE).plus(sums.getOrDefault(ANY_OBJECT, Sum.NONE));
    }
}
