package io.muster.bench.workload;

import io.muster.bench.options.BenchOptions;
import io.muster.bench.store.Merger;
import io.muster.bench.store.StoreCaller;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.commons.rng.UniformRandomProvider;
import org.jspecify.annotations.Nullable;

/** The histograms that a run's workers merge, and what any sum of them must be. Thread-safe. */
interface HistogramPool {
    static HistogramPool draw(BenchOptions options, long seed) {
        UniformRandomProvider random = new SplittableRandom(seed)::nextLong;
        int length = options.bytes() / Long.BYTES;
        int size = Math.clamp((16 << 20) / options.bytes(), 4, 256);
        return switch (options.values()) {
            case LONG -> new LongHistograms(size, length, random);
            case DOUBLE -> new DoubleHistograms(size, length, random);
        };
    }

    /**
     * Empties the future once it has been digested. After a long wait it is in the old generation, from where it would
     * keep its vector alive, and a round of large ones would fill the heap.
     */
    static <T> CompletableFuture<Long> digested(CompletableFuture<T> total, Function<T, Long> digest) {
        return total.thenApply(vector -> {
            total.obtrudeValue(null);
            return digest.apply(vector);
        });
    }

    int size();

    CompletableFuture<?> merge(Merger merger, String map, String key, int histogram);

    CompletableFuture<Long> reduceToDigest(
            StoreCaller caller, StoreCaller.Party party, int histogram, Duration deadline);

    /** An absent key has the digest 0. */
    CompletableFuture<Long> readDigest(StoreCaller caller, String map, String key);

    long digestOf(@Nullable Object value);

    /** The digest of a key that each histogram has been merged into this many times. */
    long digestOfSum(long[] times);
}
