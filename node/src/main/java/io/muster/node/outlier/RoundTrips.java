package io.muster.node.outlier;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The timings of one period, to each neighbour. */
final class RoundTrips {
    private static final long UNANSWERED = Long.MAX_VALUE;

    /** By node, and then by the time of sending. */
    private final Map<Integer, Map<Long, Long>> trips = new TreeMap<>();

    void sent(int node, long nanos) {
        trips.computeIfAbsent(node, _ -> new HashMap<>()).put(nanos, UNANSWERED);
    }

    void returned(int node, long sentAt, long nanos) {
        Map<Long, Long> toNode = trips.get(node);
        if (toNode != null) {
            toNode.replace(sentAt, UNANSWERED, nanos - sentAt);
        }
    }

    /** Ends the period, and scores each node against the median one. A trip that is still out counts with its age. */
    Map<Integer, Lateness> score(long nanos) {
        Map<Integer, long[]> times = new TreeMap<>();
        trips.forEach((node, toNode) -> times.put(
                node,
                toNode.entrySet().stream()
                        .mapToLong(trip -> Math.min(trip.getValue(), nanos - trip.getKey()))
                        .toArray()));
        trips.clear();
        Map<Integer, Lateness> scores = new TreeMap<>();
        if (times.size() > 1) {
            long usual = lowerMedian(times.values().stream().mapToLong(each -> lowerMedian(Arrays.stream(each))));
            times.forEach((node, each) -> scores.put(node, Lateness.of(each, usual)));
        }
        return scores;
    }

    private static long lowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
