package io.muster.bench.workload;

import io.muster.bench.check.Digest;
import io.muster.bench.store.Merger;
import io.muster.bench.store.StoreCaller;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.ContinuousSampler;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;
import org.jspecify.annotations.Nullable;

/**
 * Histograms of gradients: normally distributed, with full mantissas. A sum must be the exact one, rounded once. To work
 * that out, each element is also kept as a whole number of 2^-64, in three limbs that a long can add up without overflow.
 */
final class DoubleHistograms implements HistogramPool {
    private static final int LIMB_BITS = 23;
    private static final int FRACTION_BITS = 64;
    private static final int LOW_BITS = 2 * LIMB_BITS;

    /** The last bit of anything smaller would be below 2^-64. */
    private static final double LEAST = 0x1p-12;

    private final Digest digest;
    private final double[][] values;

    /** By histogram, limb from the highest, and element. */
    private final int[][][] limbs;

    DoubleHistograms(int size, int length, UniformRandomProvider random) {
        digest = new Digest(length);
        values = new double[size][length];
        limbs = new int[size][3][length];
        ContinuousSampler normal = ZigguratSampler.NormalizedGaussian.of(random);
        for (int histogram = 0; histogram < size; histogram++) {
            for (int i = 0; i < length; i++) {
                double value = normal.samples()
                        .filter(drawn -> Math.abs(drawn) >= LEAST)
                        .findFirst()
                        .orElseThrow();
                values[histogram][i] = value;
                double rest = Math.scalb(value, FRACTION_BITS - LOW_BITS);
                for (int[] limb : limbs[histogram]) {
                    limb[i] = (int) Math.floor(rest);
                    rest = Math.scalb(rest - limb[i], LIMB_BITS);
                }
            }
        }
    }

    @Override
    public int size() {
        return values.length;
    }

    @Override
    public CompletableFuture<?> merge(Merger merger, String map, String key, int histogram) {
        return merger.merge(map, key, values[histogram]);
    }

    @Override
    public CompletableFuture<Long> reduceToDigest(
            StoreCaller caller, StoreCaller.Party party, int histogram, Duration deadline) {
        return HistogramPool.digested(caller.reduce(party, values[histogram], deadline), digest::ofBits);
    }

    @Override
    public CompletableFuture<Long> readDigest(StoreCaller caller, String map, String key) {
        return HistogramPool.digested(caller.readDoubles(map, key), digest::ofBits);
    }

    @Override
    public long digestOf(@Nullable Object value) {
        return digest.ofBits((double[]) value);
    }

    @Override
    public long digestOfSum(long[] times) {
        long[] high = sumOfLimb(0, times);
        long[] middle = sumOfLimb(1, times);
        long[] low = sumOfLimb(2, times);
        double[] sum = new double[high.length];
        Arrays.setAll(sum, i -> rounded(high[i], middle[i], low[i]));
        return digest.ofBits(sum);
    }

    private long[] sumOfLimb(int limb, long[] times) {
        long[] sum = new long[values[0].length];
        for (int histogram = 0; histogram < size(); histogram++) {
            int[] terms = limbs[histogram][limb];
            long factor = times[histogram];
            for (int i = 0; factor != 0 && i < sum.length; i++) {
                sum[i] += factor * terms[i];
            }
        }
        return sum;
    }

    /** After the carries, two doubles hold the sum exactly, so adding them rounds it once. */
    private static double rounded(long high, long middle, long low) {
        long mask = (1L << LIMB_BITS) - 1;
        long carried = middle + (low >> LIMB_BITS);
        double upper = (double) (high + (carried >> LIMB_BITS));
        double lower = (double) ((carried & mask) << LIMB_BITS | (low & mask));
        return Math.scalb(upper, LOW_BITS - FRACTION_BITS) + Math.scalb(lower, -FRACTION_BITS);
    }
}
