package io.muster.node.outlier;

import io.muster.node.outlier.Testimony.Score;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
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

    /** Ends the period, and returns each node's trips. One that is still out counts with its age. */
    Map<Integer, long[]> take(long nanos) {
        Map<Integer, long[]> times = new TreeMap<>();
        trips.forEach((node, toNode) -> times.put(
                node,
                toNode.entrySet().stream()
                        .mapToLong(trip -> Math.min(trip.getValue(), nanos - trip.getKey()))
                        .toArray()));
        trips.clear();
        return times;
    }

    static Map<Integer, Long> medians(Map<Integer, long[]> times) {
        Map<Integer, Long> medians = new TreeMap<>();
        times.forEach((node, each) -> medians.put(node, lowerMedian(Arrays.stream(each))));
        return medians;
    }

    /** Empty unless there are nodes to compare. */
    static Map<Integer, Score> score(Map<Integer, long[]> times, Map<Integer, Long> medians) {
        Map<Integer, Lateness> lateness = new TreeMap<>();
        if (times.size() > 1) {
            long usual = lowerMedian(medians.values().stream().mapToLong(Long::longValue));
            times.forEach((node, each) -> lateness.put(node, Lateness.of(each, usual)));
        }
        Map<Integer, Score> scores = new TreeMap<>();
        lateness.forEach((node, own) -> {
            List<Lateness> others = new ArrayList<>(lateness.values());
            others.remove(own);
            scores.put(node, new Score(own, Lateness.mean(others, others.size() > 2)));
        });
        return scores;
    }

    private static long lowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
