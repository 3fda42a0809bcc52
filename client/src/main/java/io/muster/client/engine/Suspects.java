package io.muster.client.engine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The nodes that lately failed a client, so that others need not find out for themselves. Thread-safe. */
public final class Suspects {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Map<String, Long> suspectedAt = new ConcurrentHashMap<>();

    void add(String address, long now) {
        if (suspectedAt.put(address, now) == null) {
            suspectedAt.values().removeIf(since -> now - since > MEMORY_NANOS);
        }
    }

    void clear(String address) {
        suspectedAt.remove(address);
    }

    boolean contains(String address, long now) {
        Long since = suspectedAt.get(address);
        return since != null && now - since <= MEMORY_NANOS;
    }
}
