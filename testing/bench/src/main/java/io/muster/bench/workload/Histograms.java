package io.muster.bench.workload;

import java.util.Arrays;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.GeometricSampler;

/** Split statistics as a tree's trainer makes them: a third zero, the rest geometric with mean 20. */
final class Histograms {
    private static final double MEAN = 20;

    private Histograms() {}

    static long[] draw(int length, UniformRandomProvider random) {
        DiscreteSampler failuresBeforeSuccess = GeometricSampler.of(random, 1 / MEAN);
        long[] counts = new long[length];
        Arrays.setAll(counts, _ -> random.nextInt(3) == 0 ? 0 : 1L + failuresBeforeSuccess.sample());
        return counts;
    }
}
