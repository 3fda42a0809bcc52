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

    /** The share of the held-out rows that it labels rightly. */
    public double accuracy(Dataset data) {
        long right = data.heldOut().stream()
                .filter(row -> predict(row, data.classes()) == row.label())
                .count();
        return (double) right / data.heldOut().size();
    }

    public int nodes() {
        return trees.stream().mapToInt(tree -> tree.nodes().size()).sum();
    }

    private long[][] encode() {
        return trees.stream().map(Tree::encode).toArray(long[][]::new);
    }

    private int predict(Dataset.Row row, int classes) {
        double[] votes = new double[classes];
        for (Tree tree : trees) {
            Tree.Leaf leaf = tree.leaf(tree.route(row));
            double total = (double) Math.max(1, Arrays.stream(leaf.weights()).sum());
            for (int i = 0; i < leaf.labels().length; i++) {
                votes[leaf.labels()[i]] += (double) leaf.weights()[i] / total;
            }
        }
        return IntStream.range(0, classes).reduce(0, (best, label) -> votes[label] > votes[best] ? label : best);
    }
}
