package io.muster.forest;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Sums over a leaf's rows by feature and bin: all that is needed to choose the leaf's split. Each bin has the weight of
 * each label, and for regression the weighted sum of the targets after that. Weights are whole numbers.
 */
final class Histogram {
    /** A split, and the leaves on its two sides. */
    record Choice(int feature, int bin, Tree.Leaf left, Tree.Leaf right) {}

    private final int[] features;
    private final int[] labels;
    private final boolean regression;
    private final int sumsPerBin;

    /** Where each feature's cells start, and then where the last one's end. */
    private final int[] starts;

    private final double[] cells;

    /** Has cells only for the labels that reach the leaf, which deep in a tree are few. */
    Histogram(Dataset data, int[] features, int[] labels) {
        this.features = features;
        this.labels = labels;
        regression = data.isRegression();
        sumsPerBin = labels.length + (regression ? 1 : 0);
        starts = new int[features.length + 1];
        for (int i = 0; i < features.length; i++) {
            starts[i + 1] = starts[i] + data.bins(features[i]) * sumsPerBin;
        }
        cells = new double[starts[features.length]];
    }

    double[] cells() {
        return cells;
    }

    void add(Dataset.Row row, int weight) {
        int label = Arrays.binarySearch(labels, row.label());
        if (label < 0) {
            throw new IllegalStateException("a row reached a leaf that lacks its label, so some counts were lost");
        }
        for (int i = 0; i < features.length; i++) {
            int bin = starts[i] + row.bins()[features[i]] * sumsPerBin;
            cells[bin + label] += weight;
            if (regression) {
                cells[bin + labels.length] += weight * row.target();
            }
        }
    }

    void addAll(double[] counted) {
        Arrays.setAll(cells, i -> cells[i] + counted[i]);
    }

    Tree.Leaf whole() {
        return leafOf(sumsFromEachBin(0)[0]);
    }

    /** The split of least impurity, the first of equals; or none if the rows agree in all these features. */
    Optional<Choice> best() {
        Choice best = null;
        double bestMerit = Double.NEGATIVE_INFINITY;
        for (int i = 0; i < features.length; i++) {
            double[] left = new double[sumsPerBin];
            double[][] rights = sumsFromEachBin(i);
            for (int bin = 0, cell = starts[i]; cell < starts[i + 1]; bin++) {
                for (int sum = 0; sum < sumsPerBin; sum++, cell++) {
                    left[sum] += cells[cell];
                }
                double merit = merit(left, rights[bin + 1]);
                if (merit > bestMerit) {
                    bestMerit = merit;
                    best = new Choice(features[i], bin, leafOf(left), leafOf(rights[bin + 1]));
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** Taking the left side from the whole instead would leave an outlier's rounding in the right. */
    private double[][] sumsFromEachBin(int place) {
        double[][] sums = new double[(starts[place + 1] - starts[place]) / sumsPerBin + 1][sumsPerBin];
        for (int bin = sums.length - 2; bin >= 0; bin--) {
            for (int sum = 0; sum < sumsPerBin; sum++) {
                sums[bin][sum] = sums[bin + 1][sum] + cells[starts[place] + bin * sumsPerBin + sum];
            }
        }
        return sums;
    }

    /** A constant less the sides' weighted Gini impurity, or their squared error. An empty side rules the split out. */
    private double merit(double[] left, double[] right) {
        double leftWeight = 0;
        double rightWeight = 0;
        double leftSquares = 0;
        double rightSquares = 0;
        for (int label = 0; label < labels.length; label++) {
            leftWeight += left[label];
            rightWeight += right[label];
            leftSquares += left[label] * left[label];
            rightSquares += right[label] * right[label];
        }
        if (leftWeight == 0 || rightWeight == 0) {
            return Double.NEGATIVE_INFINITY;
        }
        if (!regression) {
            return leftSquares / leftWeight + rightSquares / rightWeight;
        }
        double difference = targetSum(left) / leftWeight - targetSum(right) / rightWeight;
        return leftWeight * rightWeight / (leftWeight + rightWeight) * difference * difference;
    }

    private double targetSum(double[] sums) {
        return regression ? sums[labels.length] : 0;
    }

    private Tree.Leaf leafOf(double[] sums) {
        int[] present =
                IntStream.range(0, labels.length).filter(i -> sums[i] != 0).toArray();
        return new Tree.Leaf(
                Arrays.stream(present).map(i -> labels[i]).toArray(),
                Arrays.stream(present).mapToLong(i -> (long) sums[i]).toArray(),
                targetSum(sums));
    }
}
