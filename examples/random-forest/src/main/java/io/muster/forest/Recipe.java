package io.muster.forest;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Everything that decides a forest, and the two steps that grow a tree by a level: count, then split. Each random
 * choice follows from the seed and what it is for, and shards' histograms are summed exactly, so it cannot matter who
 * takes which step.
 */
public record Recipe(Dataset data, int trees, int depth, long seed) {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final double ONE_OVER_E = StrictMath.exp(-1);

    /** Only for regression do the shards matter, since a sum within one is rounded. */
    public Forest trainInOneProcess(int shards) {
        return new Forest(IntStream.range(0, trees)
                .parallel()
                .mapToObj(tree -> trainTree(tree, shards))
                .toList());
    }

    private Tree trainTree(int number, int shards) {
        Tree tree = seedling();
        for (int level = 0; level < depth; level++) {
            tree = split(
                    number, tree, data.isRegression() ? sumExactly(number, tree, shards) : count(number, tree, 0, 1));
        }
        return tree;
    }

    /** Gives what the cluster's merges must: each cell's exact sum over the shards, rounded once. */
    private Map<Integer, double[]> sumExactly(int number, Tree tree, int shards) {
        Map<Integer, BigDecimal[]> exact = new HashMap<>();
        for (int shard = 0; shard < shards; shard++) {
            count(number, tree, shard, shards).forEach((node, cells) -> {
                BigDecimal[] sums = exact.computeIfAbsent(
                        node,
                        _ -> Collections.nCopies(cells.length, BigDecimal.ZERO).toArray(BigDecimal[]::new));
                Arrays.setAll(sums, i -> cells[i] == 0 ? sums[i] : sums[i].add(new BigDecimal(cells[i])));
            });
        }
        Map<Integer, double[]> rounded = new HashMap<>();
        exact.forEach((node, sums) -> rounded.put(
                node, Arrays.stream(sums).mapToDouble(BigDecimal::doubleValue).toArray()));
        return rounded;
    }

    Tree seedling() {
        return Tree.seedling(data.classes());
    }

    /** Counts one of {@code shards} shares of the rows into a histogram for each leaf that may be split. */
    Map<Integer, double[]> count(int number, Tree tree, int shard, int shards) {
        Map<Integer, Histogram> histograms = new HashMap<>();
        Function<Integer, Histogram> empty = emptyHistograms(number, tree);
        List<Dataset.Row> rows = data.training();
        for (int index = shard; index < rows.size(); index += shards) {
            int weight = bootstrapWeight(number, index);
            int node = tree.route(rows.get(index));
            if (weight > 0 && tree.canSplit(node, data.isRegression())) {
                histograms.computeIfAbsent(node, empty).add(rows.get(index), weight);
            }
        }
        return histograms.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().cells()));
    }

    /** Grows the tree by a level, from the sums of all shards' histograms. */
    Tree split(int number, Tree tree, Map<Integer, double[]> sums) {
        List<Tree.Node> nodes = new ArrayList<>(tree.nodes());
        Function<Integer, Histogram> empty = emptyHistograms(number, tree);
        new TreeMap<>(sums).forEach((node, cells) -> {
            Histogram histogram = empty.apply(node);
            histogram.addAll(cells);
            Tree.Leaf whole = histogram.whole();
            nodes.set(node, whole);
            histogram.best().ifPresent(choice -> {
                nodes.set(node, new Tree.Split(choice.feature(), choice.bin(), nodes.size(), whole.weight()));
                nodes.add(choice.left());
                nodes.add(choice.right());
            });
        });
        return new Tree(nodes, tree.nodes().size());
    }

    /** A node draws among the features that may still vary in it, since it stays a leaf if none that it draws does. */
    private Function<Integer, Histogram> emptyHistograms(int number, Tree tree) {
        IntFunction<int[]> openFeatures = tree.openFeatures(data);
        return node -> new Histogram(
                data,
                draw(openFeatures.apply(node), random(number, ~node)),
                tree.leaf(node).labels());
    }

    private int[] draw(int[] features, SplittableRandom random) {
        if (features.length == 0) {
            return new int[] {0}; // Any feature's bins add up to the leaf's sums.
        }
        return random.ints(0, features.length)
                .distinct()
                .limit(Math.min(features.length, Math.round(Math.sqrt(data.features()))))
                .map(place -> features[place])
                .toArray();
    }

    /** How often the tree's sample holds the row: Poisson with mean 1, which needs no look at other rows. */
    private int bootstrapWeight(int number, int row) {
        SplittableRandom random = random(number, row);
        int weight = 0;
        for (double product = random.nextDouble(); product > ONE_OVER_E; product *= random.nextDouble()) {
            weight++;
        }
        return weight;
    }

    private SplittableRandom random(int tree, int purpose) {
        long ofTree = new SplittableRandom(seed * GOLDEN_RATIO + tree).nextLong();
        return new SplittableRandom(ofTree + purpose);
    }
}
