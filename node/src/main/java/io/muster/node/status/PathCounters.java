package io.muster.node.status;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** How often each {@link PathEvent} has happened since the node started. Any thread may use it. */
public final class PathCounters {
    private final Map<PathEvent, LongAdder> counters = new EnumMap<>(PathEvent.class);

    public PathCounters() {
        for (PathEvent event : PathEvent.values()) {
            counters.put(event, new LongAdder());
        }
    }

    public void count(PathEvent event) {
        add(event, 1);
    }

    public void add(PathEvent event, long times) {
        Objects.requireNonNull(counters.get(event)).add(times);
    }

    public Map<PathEvent, Long> snapshot() {
        Map<PathEvent, Long> counts = new EnumMap<>(PathEvent.class);
        counters.forEach((event, counter) -> counts.put(event, counter.sum()));
        return counts;
    }
}
