package io.muster.bench.workload;

import io.muster.bench.check.Digest;
import io.muster.bench.check.Digest.Sample;
import io.muster.bench.store.Merger;
import io.muster.bench.store.StoreCaller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.UniformRandomProvider;
import org.jspecify.annotations.Nullable;

/** Histograms of counts. The digest of their sum is the sum of their digests. */
final class LongHistograms implements HistogramPool {
    private final Digest digest;
    private final List<Sample> samples;

    LongHistograms(int size, int length, UniformRandomProvider random) {
        digest = new Digest(length);
        samples = Stream.generate(() -> digest.sample(Histograms.draw(length, random)))
                .limit(size)
                .toList();
    }

    @Override
    public int size() {
        return samples.size();
    }

    @Override
    public CompletableFuture<?> merge(Merger merger, String map, String key, int histogram) {
        return merger.merge(map, key, samples.get(histogram).values());
    }

    @Override
    public CompletableFuture<Long> reduceToDigest(
            StoreCaller caller, StoreCaller.Party party, int histogram, Duration deadline) {
        return HistogramPool.digested(
                caller.reduce(party, samples.get(histogram).values(), deadline), digest::of);
    }

    @Override
    public CompletableFuture<Long> readDigest(StoreCaller caller, String map, String key) {
        return HistogramPool.digested(caller.read(map, key), digest::of);
    }

    @Override
    public long digestOf(@Nullable Object value) {
        return digest.of((long[]) value);
    }

    @Override
    public long digestOfSum(long[] times) {
        return IntStream.range(0, size())
                .mapToLong(i -> times[i] * samples.get(i).digest())
                .sum();
    }
}
