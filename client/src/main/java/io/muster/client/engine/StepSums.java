package io.muster.client.engine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/** The steps that have been begun since a change, summed up for the reads that they could alter. */
final class StepSums {
    final Set<Step> underWay = new HashSet<>(2);

    /** Those that have had an outcome at the place where they were first begun. */
    final StepSet made = new StepSet();

    private int madeCount;

    private final Map<Object, Map<String, Sum>> byCaller = new WeakHashMap<>(1);

    /** The last of these steps was the {@code latest}-th of all that were made. */
    record Sum(long hashes, int count, int latest) {
        static final Sum NONE = new Sum(0, 0, 0);

        Sum plus(Sum other) {
            return new Sum(hashes + other.hashes, count + other.count, Math.max(latest, other.latest));
        }
    }

    void ended(Step step, boolean hasOutcome) {
        if (underWay.remove(step) && hasOutcome && step.givesPlace() && !made.contains(step.object, step.id())) {
            made.add(step.object, step.id());
            // The plain hashes of keys that differ in their last digits often have equal sums.
            long folded = step.hash ^ (step.hash >>> Integer.SIZE);
            byCaller.computeIfAbsent(step.caller, key -> new HashMap<>(2))
                    .merge(step.object, new Sum(folded * folded, 1, ++madeCount), Sum::plus);
        }
    }

    int madeCount() {
        return madeCount;
    }

    /** Of those that could alter a read of this object. */
    Sum madeBy(Object caller, String object) {
        Map<String, Sum> sums = byCaller.getOrDefault(caller, Map.of());
        return sums.getOrDefault(object, Sum.NONE).plus(sums.getOrDefault(Step.ANY_OBJECT, Sum.NONE));
    }
}
