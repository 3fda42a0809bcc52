package io.muster.simulation.kernel;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often each fault was injected and each rare path was taken. */
public final class Tally {
    private final SortedMap<String, Long> counts = new TreeMap<>();

    public void count(String what) {
        add(what, 1);
    }

    public void add(String what, long times) {
        if (times > 0) {
            counts.merge(what, times, Long::sum);
        }
    }

    public void addAll(Tally other) {
        other.counts.forEach(this::add);
    }

    public long of(String what) {
        return counts.getOrDefault(what, 0L);
    }

    public SortedMap<String, Long> counts() {
        return Collections.unmodifiableSortedMap(counts);
    }
}
