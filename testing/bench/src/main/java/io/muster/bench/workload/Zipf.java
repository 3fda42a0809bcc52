package io.muster.bench.workload;

import java.util.function.IntSupplier;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** The skew of every workload. */
final class Zipf {
    private static final double EXPONENT = 0.99;

    private Zipf() {}

    /** Draws numbers below the count, 0 most often. */
    static IntSupplier below(int count, UniformRandomProvider random) {
        if (count == 1) {
            return () -> 0;
        }
        DiscreteSampler ranks = RejectionInversionZipfSampler.of(random, count, EXPONENT);
        return () -> ranks.sample() - 1;
    }
}
