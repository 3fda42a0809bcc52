package io.muster.forest;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** The weight of a leaf's rows by feature, bin and label: all that is needed to choose the leaf's split. */
final class Histogram {
    /** A split, and the leaves on its two sides. */
    record Choice(int feature, int bin, Tree.Leaf left, Tree.Leaf right) {}

    private final int[] features;
    private final int[] labels;

    /** Where each feature's cells start, and then where the last one's end. */
    private final int[] starts;

    private final long[] cells;

    /** Has cells only for the labels that reach the leaf, which deep in a tree are few. */
    Histogram(Dataset data, int[] features, int[] labels) {
        this.features = features;
        this.labels = labels;
        starts = new int[features.length + 1];
        for (int i = 0; i < features.length; i++) {
            starts[i + 1] = starts[i] + data.bins(features[i]) * labels.length;
        }
        cells = new long[starts[features.length]];
    }

    long[] cells() {
        return cells;
    }

    void add(Dataset.Row row, int weight) {
        int label = Arrays.binarySearch(labels, row.label());
        if (label < 0) {
            throw new IllegalStateException("a row reached a leaf that lacks its label, so some counts were lost");
        }
        for (int i = 0; i < features.length; i++) {
            cells[starts[i] + row.bins()[features[i]] * labels.length + label] += weight;
        }
    }

    void addAll(long[] counted) {
        Arrays.setAll(cells, i -> cells[i] + counted[i]);
    }

    Tree.Leaf whole() {
        return leafOf(totals());
    }

    /** The split of least Gini impurity, the first of equals; or none if the rows agree in all these features. */
    Optional<Choice> best() {
        long[] totals = totals();
        Choice best = null;
        double bestPurity = 0;
        for (int i = 0; i < features.length; i++) {
            long[] left = new long[labels.length];
            long[] right = totals.clone();
            for (int bin = 0, cell = starts[i]; cell < starts[i + 1]; bin++) {
                for (int label = 0; label < labels.length; label++, cell++) {
                    left[label] += cells[cell];
                    right[label] -= cells[cell];
                }
                double purity = purity(left) + purity(right);
                if (purity > bestPurity) {
                    bestPurity = purity;
                    best = new Choice(features[i], bin, leafOf(left), leafOf(right));
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** One side's weight, less its weighted Gini impurity. An empty side rules the split out. */
    private static double purity(long[] weights) {
        double total = 0;
        double squares = 0;
        for (long weight : weights) {
            total += (double) weight;
            squares += (double) weight * (double) weight;
        }
        return total == 0 ? Double.NEGATIVE_INFINITY : squares / total;
    }

    private long[] totals() {
        long[] totals = new long[labels.length];
        for (int cell = 0; cell < starts[1]; cell++) {
            totals[cell % labels.length] += cells[cell];
        }
        return totals;
    }

    private Tree.Leaf leafOf(long[] weights) {
        return new Tree.Leaf(
                IntStream.range(0, labels.length)
                        .filter(i -> weights[i] != 0)
                        .map(i -> labels[i])
                        .toArray(),
                Arrays.stream(weights).filter(weight -> weight != 0).toArray());
    }
}
