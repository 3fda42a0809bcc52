package io.muster.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The parts that one of a team's workers holds from level to level, and what its claims say of them. Thread-safe. */
final class LoadedParts<P> {
    private final int room;
    private final LongSupplier nanoTime;

    /** The last used comes last. */
    private final Map<Integer, P> parts = new LinkedHashMap<>(4, 0.75f, true);

    private boolean hasLeft;
    private long lastLoadNanos;
    private long allLoadsNanos;

    /** How long its last task has waited behind its others, added over the levels since it last gave one up. */
    private long waitedNanos;

    /** How many tasks it did in its last level. */
    private int share;

    /** What its last level left for the next, under that one's number. */
    private Map<Integer, byte[]> handovers = Map.of();

    LoadedParts(int room, LongSupplier nanoTime) {
        this.room = room;
        this.nanoTime = nanoTime;
    }

    synchronized @Nullable P use(int index) {
        return parts.get(index);
    }

    /** Makes room first, so that no more parts than fit are ever in memory. Returns the time. */
    synchronized long beginLoad() {
        if (parts.size() >= room) {
            parts.remove(parts.keySet().iterator().next());
        }
        return nanoTime.getAsLong();
    }

    synchronized P keep(int index, P part, long began) {
        lastLoadNanos = beginLoad() - began;
        allLoadsNanos += lastLoadNanos;
        parts.put(index, part);
        return part;
    }

    synchronized Map<Integer, P> copy() {
        return Map.copyOf(parts);
    }

    synchronized boolean hasLeft() {
        return hasLeft;
    }

    synchronized Stint begin(int level) {
        hasLeft = true;
        return new Stint(level);
    }

    /** One run of one level. */
    final class Stint implements Wishes {
        private final int level;
        private int done;
        private @Nullable Long firstGrantAt;
        private long queuedNanos;

        private Stint(int level) {
            this.level = level;
        }

        @Override
        public List<@Nullable Object> forClaim(int batch) {
            synchronized (LoadedParts.this) {
                List<Integer> lastUsedFirst = new ArrayList<>(parts.keySet());
                Collections.reverse(lastUsedFirst);
                return List.of(
                        handovers.getOrDefault(level, new byte[0]),
                        level == 0,
                        room,
                        NANOSECONDS.toMillis(lastLoadNanos),
                        NANOSECONDS.toMillis(waitedNanos),
                        done < share || share == 0,
                        lastUsedFirst.stream().mapToLong(part -> part).toArray());
            }
        }

        @Override
        public void granted(long[] tasks) {
            synchronized (LoadedParts.this) {
                if (tasks.length > 0) {
                    long now = nanoTime.getAsLong() - allLoadsNanos; // This clock stands still during loads.
                    firstGrantAt = firstGrantAt == null ? now : firstGrantAt;
                    queuedNanos = Math.max(0, now - firstGrantAt);
                }
            }
        }

        @Override
        public void did(int task) {
            synchronized (LoadedParts.this) {
                done++;
            }
        }

        /** The level is done. */
        void handOver(@Nullable Object handover) {
            synchronized (LoadedParts.this) {
                handovers = handover instanceof byte[] bytes ? Map.of(level + 1, bytes) : Map.of();
                hasLeft = false;
            }
        }

        @Override
        public void giveBack() {
            synchronized (LoadedParts.this) {
                waitedNanos = done >= Math.max(2, share) ? waitedNanos + queuedNanos : 0;
                share = done;
            }
        }
    }
}
