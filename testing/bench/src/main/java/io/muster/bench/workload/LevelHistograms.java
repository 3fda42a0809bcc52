package io.muster.bench.workload;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts like those of one level of a real forest. Every part of a fleet makes the same ones from its seed. */
final class LevelHistograms {
    static final int TREES = 32;

    private static final int VARIANTS = 16;

    /** For each level, a task's dense KiB and the percentage of its counts that are not zero. */
    private static final int[] KIB = {40, 80, 160, 320, 640, 1280, 2560, 5120, 10_240, 19_584, 37_472, 71_680};

    private static final int[] PERCENT = {100, 98, 95, 93, 90, 79, 68, 58, 47, 35, 24, 16};

    private final int[][] variants;
    private final long[] weights;
    private final long[] digests;

    LevelHistograms(int level, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int length = KIB[level] * 1024 / Integer.BYTES / TREES;
        // Rows fall into the same bins on every shard, so each bin has a chance of its own. These average to the share.
        double[] chances = random.doubles(length)
                .map(draw -> Math.pow(draw, 100.0 / PERCENT[level] - 1))
                .toArray();
        double meanCount = Math.scalb(1.0, KIB.length - level);
        variants = new int[VARIANTS][length];
        for (int[] variant : variants) {
            for (int bin = 0; bin < length; bin++) {
                if (random.nextDouble() < chances[bin]) {
                    variant[bin] = 1 + (int) (random.nextExponential() * meanCount * chances[bin]);
                }
            }
        }
        weights = random.longs(length).map(weight -> weight | 1).toArray();
        digests = Stream.of(variants).mapToLong(this::digestOf).toArray();
    }

    /** Shared, so it must not be changed. */
    int[] of(long round, int task, int tree) {
        return variants[variant(round, task, tree)];
    }

    /** Compares sums with random weights, which costs the same however many tasks there were. */
    boolean isTotal(int[] total, long round, int tasks, int tree) {
        long expected = IntStream.range(0, tasks)
                .mapToLong(task -> digests[variant(round, task, tree)])
                .sum();
        return total.length == weights.length && digestOf(total) == expected;
    }

    private long digestOf(int[] counts) {
        long digest = 0;
        for (int bin = 0; bin < counts.length; bin++) {
            digest += weights[bin] * counts[bin];
        }
        return digest;
    }

    private static int variant(long round, int task, int tree) {
        return new SplittableRandom((round << Integer.SIZE) + (long) task * TREES + tree).nextInt(VARIANTS);
    }
}
