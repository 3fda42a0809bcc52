package io.muster.client.engine;

import java.util.HashMap;
import java.util.Map;

/** A set of steps, summed up for the reads that they could alter. A sum does not depend on the order of threads. */
final class StepSums {
    /** A wait orders its caller behind changes to any object. No object has this name. */
    private static final String ANY_OBJECT = "";

    private final Map<Long, String> objectByHash = new HashMap<>(0);
    private final Map<String, Long> sumByObject = new HashMap<>(0);

    static String objectOf(Request<?> step) {
        return step.kind.waits() ? ANY_OBJECT : step.payload.current().object;
    }

    void add(long hash, String object) {
        if (objectByHash.putIfAbsent(hash, object) == null) {
            addToSum(object, hash);
        }
    }

    void remove(long hash) {
        String object = objectByHash.remove(hash);
        if (object != null) {
            addToSum(object, -hash);
        }
    }

    /** The sum of the hashes of those that could alter a read of this object. */
    long bearingOn(String object) {
        return sumByObject.getOrDefault(object, 0L) + sumByObject.getOrDefault(ANY_OBJECT, 0L);
    }

    private void addToSum(String object, long added) {
        sumByObject.merge(object, added, Long::sum);
        sumByObject.remove(object, 0L);
    }
}
