package io.muster.client.engine;

import io.muster.protocol.TaskCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that a client's loops did in their last sets. A loop asks for the same ones in the next set of that size,
 * since it has probably loaded their data. Thread-safe.
 */
public final class TaskHistory {
    private static final int MOST_SIZES = 8;
    private static final int MOST_TASKS = 1 << 16;

    private final Map<Integer, Deque<Trail>> byCount = new LinkedHashMap<>();

    /** One loop's tasks. A loop that was stopped may still be getting an answer after it has given this back. */
    public static final class Trail {
        private String set;
        private List<Integer> done = new ArrayList<>();
        private @Nullable List<Integer> wanted;

        private Trail(String set) {
            this.set = set;
        }

        /** For a claim of so many tasks, or null in a loop's first set. */
        public synchronized long @Nullable [] hint(int tasks) {
            return wanted == null
                    ? null
                    : wanted.stream()
                            .limit(Math.max(0, (long) tasks + TaskCalls.SPARE_HINTS))
                            .mapToLong(task -> task)
                            .toArray();
        }

        /** The set takes a hint's tasks in order, so those that it passed over have gone to others. */
        public synchronized void granted(long @Nullable [] hint, long[] tasks) {
            if (wanted != null && hint != null) {
                long last = tasks.length == 0 ? -1 : tasks[tasks.length - 1];
                int passed = (int)
                        Arrays.stream(hint).takeWhile(task -> task != last).count();
                wanted.subList(0, Math.min(Math.min(passed + 1, hint.length), wanted.size()))
                        .clear();
            }
        }

        private synchronized void begin(String next) {
            if (!set.equals(next)) {
                set = next;
                wanted = done;
                done = new ArrayList<>();
            }
        }

        public synchronized void did(int task) {
            if (done.size() < MOST_TASKS) {
                done.add(task);
            }
        }
    }

    public synchronized Trail take(String set, int count) {
        Deque<Trail> trails = byCount.get(count);
        Trail trail = trails == null || trails.isEmpty() ? new Trail(set) : trails.pop();
        trail.begin(set);
        return trail;
    }

    public synchronized void giveBack(Trail trail, int count) {
        Deque<Trail> trails = byCount.remove(count);
        trails = trails == null ? new ArrayDeque<>(1) : trails;
        trails.push(trail);
        byCount.put(count, trails);
        if (byCount.size() > MOST_SIZES) {
            byCount.remove(byCount.keySet().iterator().next());
        }
    }
}
