package io.muster.node.pile;

import io.muster.node.pile.Gatherings.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Sorts the sources of a gathering into rows. A junction adds up each row of several, so that N parts cross the gathering
 * node's link as about the square root of N.
 *
 * @param firstHop the peer to which this node gives what it sends to a node
 * @param heavyBytes up to this much comes sooner without a second hop
 */
public record Rows(int self, IntUnaryOperator firstHop, long heavyBytes) {
    /** With fewer, a junction's link and then this node's take as long as this node's would alone. */
    private static final int LEAST_SOURCES = 5;

    /** There are fewer rows if the room would not take all their sums at once, since the others would stand idle. */
    List<List<Source>> of(List<Source> sources, long roomBytes) {
        List<List<Source>> rows = new ArrayList<>(sources.size());
        List<Source> neighbours = new ArrayList<>(sources.size());
        Map<Integer, List<Source>> byHop = new LinkedHashMap<>();
        long bytes = 0;
        for (Source source : sources) {
            int hop = source.node() == self ? self : firstHop.applyAsInt(source.node());
            if (hop == self) {
                rows.add(List.of(source));
            } else if (hop == source.node()) {
                neighbours.add(source);
                bytes += source.bytes();
            } else {
                byHop.computeIfAbsent(hop, _ -> new ArrayList<>()).add(source); // They would pass it anyway.
            }
        }
        rows.addAll(byHop.values());
        int size = neighbours.size();
        int count = bytes > heavyBytes && size >= LEAST_SOURCES
                ? Math.clamp(roomBytes / bytesOf(neighbours), 2, (int) Math.round(Math.sqrt(size)))
                : size;
        for (int row = 0; row < count; row++) {
            rows.add(neighbours.subList(row * size / count, (row + 1) * size / count));
        }
        return rows;
    }

    /** Among neighbours it is one of the sources, which has just been heard from and has one part already. */
    int junctionOf(List<Source> row) {
        return firstHop.applyAsInt(row.getFirst().node());
    }

    static List<List<Source>> singly(List<Source> sources) {
        return sources.stream().map(List::of).toList();
    }

    /** A sum is about as long as its longest part. */
    static long bytesOf(List<Source> row) {
        long longest = 0;
        for (Source source : row) {
            longest = Math.max(longest, source.bytes());
        }
        return longest;
    }
}
