package io.muster.bench.workload;

import io.muster.bench.check.Digest.Sample;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.apache.commons.rng.UniformRandomProvider;
import org.jspecify.annotations.Nullable;

/**
 * Every merge that the whole fleet makes in one round, and the totals that result. It follows from the seed alone, so
 * each part knows exactly what a read must return without asking the others. Thread-safe.
 *
 * <p>Even and odd rounds merge into different keys. A fast worker can be only one round ahead of a slow one, so it
 * never changes the key that the slow one has yet to read.
 */
final class RoundPlan {
    static final int MERGES_PER_WORKER = 2;
    static final List<String> KEYS = List.of("even", "odd");

    private final List<Sample> pool;
    private final SplittableRandom seeds;
    private final int key;
    private final int[] maps;
    private final int[] samples;

    /** The digest of each key of each map once this round's merges are in. */
    private final long[] totals;

    private volatile @Nullable CompletableFuture<RoundPlan> next;

    static RoundPlan first(long seed, int workers, int mapCount, List<Sample> pool) {
        return new RoundPlan(
                pool, new SplittableRandom(seed), 0, workers * MERGES_PER_WORKER, new long[mapCount * KEYS.size()]);
    }

    private RoundPlan(List<Sample> pool, SplittableRandom seeds, int key, int merges, long[] totals) {
        this.pool = pool;
        this.seeds = seeds;
        this.key = key;
        this.totals = totals;
        maps = new int[merges];
        samples = new int[merges];
        UniformRandomProvider random = seeds.split()::nextLong;
        IntSupplier map = Zipf.below(totals.length / KEYS.size(), random);
        for (int merge = 0; merge < merges; merge++) {
            maps[merge] = map.getAsInt();
            samples[merge] = random.nextInt(pool.size());
            totals[maps[merge] * KEYS.size() + key] += sample(merge).digest();
        }
    }

    int key() {
        return key;
    }

    int map(int merge) {
        return maps[merge];
    }

    Sample sample(int merge) {
        return pool.get(samples[merge]);
    }

    long total(int map, int ofKey) {
        return totals[map * KEYS.size() + ofKey];
    }

    /** The first call starts drawing the next round on another thread, so make it well before the plan is needed. */
    CompletableFuture<RoundPlan> next() {
        CompletableFuture<RoundPlan> known = next;
        return known != null ? known : drawNext();
    }

    private synchronized CompletableFuture<RoundPlan> drawNext() {
        CompletableFuture<RoundPlan> drawn = next;
        if (drawn == null) {
            drawn = CompletableFuture.supplyAsync(
                    () -> new RoundPlan(pool, seeds, 1 - key, maps.length, totals.clone()));
            next = drawn;
        }
        return drawn;
    }
}
