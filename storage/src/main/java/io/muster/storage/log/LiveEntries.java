package io.muster.storage.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Which of the entries in a chain of segments count: those that no later entry, snapshot or erasure has replaced. It
 * holds runs of indexes and no entry's bytes, so it stays small however long the log is.
 */
final class LiveEntries {
    /** Entries that one group appended one after another in one segment, and none of which replaced an earlier one of them. */
    private static final class Run {
        final long segment;

        /** How many appends come before the run in its segment. */
        final long start;

        long firstIndex;
        long lastIndex;

        Run(long segment, long start, long index) {
            this.segment = segment;
            this.start = start;
            firstIndex = lastIndex = index;
        }
    }

    private final Map<Integer, Deque<Run>> runs = new HashMap<>();

    /** The append is its segment's {@code number}th, from 0. */
    void append(int group, long index, long segment, long number) {
        Deque<Run> log = runs.computeIfAbsent(group, _ -> new ArrayDeque<>());
        Run last = log.peekLast();
        if (last != null && last.segment == segment && last.lastIndex == index - 1) {
            last.lastIndex = index;
            return;
        }
        while (!log.isEmpty() && log.getLast().firstIndex >= index) {
            log.removeLast();
        }
        if (!log.isEmpty()) {
            log.getLast().lastIndex = Math.min(log.getLast().lastIndex, index - 1);
        }
        log.addLast(new Run(segment, number, index));
    }

    void dropThrough(int group, long index) {
        Deque<Run> log = runs.getOrDefault(group, new ArrayDeque<>());
        while (!log.isEmpty() && log.getFirst().lastIndex <= index) {
            log.removeFirst();
        }
        if (!log.isEmpty()) {
            log.getFirst().firstIndex = Math.max(log.getFirst().firstIndex, index + 1);
        }
    }

    void erase(int group) {
        runs.remove(group);
    }

    /** For a second reading of the segments, which meets the appends in their order. */
    Filter filter() {
        return new Filter();
    }

    final class Filter {
        private final Map<Integer, Deque<Run>> ahead = new HashMap<>();

        private Filter() {
            runs.forEach((group, log) -> ahead.put(group, new ArrayDeque<>(log)));
        }

        boolean hasAnyIn(long segment) {
            return runs.values().stream().flatMap(Deque::stream).anyMatch(run -> run.segment == segment);
        }

        boolean isLive(int group, long index, long segment, long number) {
            Deque<Run> log = ahead.computeIfAbsent(group, _ -> new ArrayDeque<>());
            Run run = log.peekFirst();
            if (run == null || run.segment != segment || number < run.start || index < run.firstIndex) {
                return false;
            }
            if (index == run.lastIndex) {
                log.removeFirst();
            }
            return true;
        }
    }
}
