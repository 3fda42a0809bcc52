package io.muster.forest;

import java.nio.DoubleBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A decision tree whose nodes are numbered level by level.
 *
 * @param firstOfLevel the first node of the newest level, whose leaves may still be split
 */
record Tree(List<Node> nodes, int firstOfLevel) {
    private static final int LEAF = -1;

    sealed interface Node {}

    /** Rows whose bin is at most {@code bin} go to node {@code left}, and the others to the node after it. */
    record Split(int feature, int bin, int left, long weight) implements Node {}

    /** The weight of each label that reaches the leaf, labels rising, and the weighted sum of their targets. */
    record Leaf(int[] labels, long[] weights, double targetSum) implements Node {
        long weight() {
            return Arrays.stream(weights).sum();
        }
    }

    static Tree seedling(int classes) {
        return new Tree(List.of(new Leaf(IntStream.range(0, classes).toArray(), new long[classes], 0)), 0);
    }

    /** The number of the leaf that a row reaches. */
    int route(Dataset.Row row) {
        int at = 0;
        while (nodes.get(at) instanceof Split split) {
            at = split.left + (row.bins()[split.feature] <= split.bin ? 0 : 1);
        }
        return at;
    }

    /** Gives for any node the features of which the splits above it have left more than one bin. */
    IntFunction<int[]> openFeatures(Dataset data) {
        int[] parents = new int[nodes.size()];
        for (int node = 0; node < parents.length; node++) {
            if (nodes.get(node) instanceof Split split) {
                Arrays.fill(parents, split.left, split.left + 2, node);
            }
        }
        return node -> {
            int[] firsts = new int[data.features()];
            int[] ends = IntStream.range(0, firsts.length).map(data::bins).toArray();
            for (int at = node; at > 0; at = parents[at]) {
                Split above = (Split) nodes.get(parents[at]);
                if (at == above.left) {
                    ends[above.feature] = Math.min(ends[above.feature], above.bin + 1);
                } else {
                    firsts[above.feature] = Math.max(firsts[above.feature], above.bin + 1);
                }
            }
            return IntStream.range(0, firsts.length)
                    .filter(feature -> ends[feature] - firsts[feature] > 1)
                    .toArray();
        };
    }

    Leaf leaf(int node) {
        return (Leaf) nodes.get(node);
    }

    boolean canSplit(int node, boolean regression) {
        return node >= firstOfLevel && (regression || leaf(node).labels.length > 1);
    }

    /** The tree as two vectors, which the cluster can store: its shape and weights, and its leaves' sums if any. */
    List<Object> encode() {
        LongStream.Builder out = LongStream.builder().add(firstOfLevel);
        DoubleStream.Builder sums = DoubleStream.builder();
        for (Node node : nodes) {
            switch (node) {
                case Split split ->
                    out.add(split.feature).add(split.bin).add(split.left).add(split.weight);
                case Leaf leaf -> {
                    out.add(LEAF).add(leaf.labels.length);
                    for (int i = 0; i < leaf.labels.length; i++) {
                        out.add(leaf.labels[i]).add(leaf.weights[i]);
                    }
                    sums.add(leaf.targetSum);
                }
            }
        }
        double[] targetSums = sums.build().toArray();
        return List.of(
                out.build().toArray(),
                Arrays.stream(targetSums).allMatch(sum -> sum == 0) ? new double[0] : targetSums);
    }

    static Tree decode(List<?> encoded) {
        LongBuffer in = LongBuffer.wrap((long[]) encoded.get(0));
        DoubleBuffer sums = DoubleBuffer.wrap((double[]) encoded.get(1));
        int firstOfLevel = (int) in.get();
        List<Node> nodes = new ArrayList<>();
        while (in.hasRemaining()) {
            int feature = (int) in.get();
            nodes.add(
                    feature == LEAF
                            ? decodeLeaf(in, sums.hasRemaining() ? sums.get() : 0)
                            : new Split(feature, (int) in.get(), (int) in.get(), in.get()));
        }
        return new Tree(nodes, firstOfLevel);
    }

    private static Leaf decodeLeaf(LongBuffer in, double targetSum) {
        int size = (int) in.get();
        Leaf leaf = new Leaf(new int[size], new long[size], targetSum);
        for (int i = 0; i < size; i++) {
            leaf.labels[i] = (int) in.get();
            leaf.weights[i] = in.get();
        }
        return leaf;
    }
}
