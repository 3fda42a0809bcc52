package io.muster.client.engine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Some steps, counted for the reads that they could alter. */
final class StepSet {
    private final Map<String, Set<Long>> byObject = new HashMap<>(0);

    void add(String object, long step) {
        byObject.computeIfAbsent(object, key -> new HashSet<>(2)).add(step);
    }

    void remove(String object, long step) {
        byObject.computeIfPresent(object, (key, steps) -> steps.remove(step) && steps.isEmpty() ? null : steps);
    }

    boolean contains(String object, long step) {
        return on(object).contains(step);
    }

    int bearingOn(String object) {
        return on(object).size() + on(Step.ANY_OBJECT).size();
    }

    private Set<Long> on(String object) {
        return byObject.getOrDefault(object, Set.of());
    }
}
