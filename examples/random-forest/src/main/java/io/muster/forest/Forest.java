package io.muster.forest;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A trained model. */
public final class Forest {
    private final List<Tree> trees;

    Forest(List<Tree> trees) {
        this.trees = trees;
    }

    /** Whether every split, and every count behind one, is the same. */
    public boolean isIdenticalTo(Forest other) {
        return Arrays.deepEquals(encode(), other.encode());
    }

    /** The share of the held-out rows that it labels rightly, or for regression the share of their variance explained. */
    public double accuracy(Dataset data) {
        if (data.isRegression()) {
            return explainedShare(data.heldOut());
        }
        long right = data.heldOut().stream()
                .filter(row -> predict(row, data.classes()) == row.label())
                .count();
        return (double) right / data.heldOut().size();
    }

    private Object[] encode() {
        return trees.stream().flatMap(tree -> tree.encode().stream()).toArray();
    }

    private double explainedShare(List<Dataset.Row> rows) {
        double mean = rows.stream().mapToDouble(Dataset.Row::target).average().orElseThrow();
        double errors = rows.stream()
                .mapToDouble(row -> Math.pow(estimate(row) - row.target(), 2))
                .sum();
        double spread = rows.stream()
                .mapToDouble(row -> Math.pow(mean - row.target(), 2))
                .sum();
        return spread == 0 ? 0 : 1 - errors / spread;
    }

    private double estimate(Dataset.Row row) {
        return trees.stream()
                .map(tree -> tree.leaf(tree.route(row)))
                .mapToDouble(leaf -> leaf.targetSum() / (double) Math.max(1, leaf.weight()))
                .average()
                .orElseThrow();
    }

    private int predict(Dataset.Row row, int classes) {
        double[] votes = new double[classes];
        for (Tree tree : trees) {
            Tree.Leaf leaf = tree.leaf(tree.route(row));
            double total = (double) Math.max(1, leaf.weight());
            for (int i = 0; i < leaf.labels().length; i++) {
                votes[leaf.labels()[i]] += (double) leaf.weights()[i] / total;
            }
        }
        return IntStream.range(0, classes).reduce(0, (best, label) -> votes[label] > votes[best] ? label : best);
    }
}
