package io.muster.forest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Makes a feature's bins by cutting the fullest in two, again and again. Unlike quantiles, that uses every bin, and
 * leaves a common value alone in its own.
 */
final class BinEdges {
    /** A range of distinct values. One with three bins' share of the rows is cut at a third, so that all end up even. */
    private record Bin(int first, int end, int rows, int shares) {}

    /** The rows below each distinct value, and then all the rows. */
    private final int[] starts;

    private final SortedSet<Integer> ends = new TreeSet<>();
    private final Queue<Bin> fullest =
            new PriorityQueue<>(Comparator.comparingInt(Bin::rows).reversed().thenComparingInt(Bin::first));

    private BinEdges(double[] sorted, int maxBins) {
        starts = IntStream.rangeClosed(0, sorted.length)
                .filter(row -> row == 0 || row == sorted.length || sorted[row - 1] < sorted[row])
                .toArray();
        int distinct = starts.length - 1;
        int[] common = IntStream.range(0, distinct)
                .map(value -> starts[value + 1] - starts[value])
                .filter(rows -> rows > sorted.length / maxBins)
                .toArray();
        long otherRows = Math.max(1, sorted.length - Arrays.stream(common).sum());
        long otherBins = (long) maxBins - common.length;
        for (int first = 0, end = 1; end <= distinct; end++) {
            if (end == distinct || Math.signum(sorted[starts[first]]) < Math.signum(sorted[starts[end]])) {
                add(first, end, (int) ((starts[end] - starts[first]) * otherBins / otherRows));
                first = end;
            }
        }
        while (ends.size() < maxBins && !fullest.isEmpty()) {
            cut(fullest.remove());
        }
    }

    /** The highest value of each bin but the last. Zero shares a bin with nothing. */
    static double[] of(double[] sorted, int maxBins) {
        BinEdges bins = new BinEdges(sorted, maxBins);
        return bins.ends.headSet(bins.ends.last()).stream()
                .mapToDouble(end -> sorted[bins.starts[end] - 1])
                .toArray();
    }

    private void add(int first, int end, int shares) {
        ends.add(end);
        if (end - first > 1) {
            fullest.add(new Bin(first, end, starts[end] - starts[first], Math.max(2, shares)));
        }
    }

    private void cut(Bin bin) {
        int lowerShares = bin.shares / 2;
        int aim = starts[bin.first] + (int) ((long) bin.rows * lowerShares / bin.shares);
        int found = Arrays.binarySearch(starts, aim);
        int above = found < 0 ? ~found : found + 1;
        int nearest = aim - starts[above - 1] < starts[above] - aim ? above - 1 : above;
        int cut = Math.clamp(nearest, bin.first + 1, bin.end - 1);
        add(bin.first, cut, lowerShares);
        add(cut, bin.end, bin.shares - lowerShares);
    }
}
