package io.muster.bench.workload;

import java.util.Arrays;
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
    static final int BUSIEST_MAP = 0;
    static final List<String> KEYS = List.of("even", "odd");

    private final HistogramPool pool;
    private final SplittableRandom seeds;
    private final int key;
    private final int[] maps;
    private final int[] samples;

    /** For each key of each map, how often each histogram is in it after this round. Unchanged rows are shared. */
    private final long[][] merged;

    private final long busiestTotal;

    private volatile @Nullable CompletableFuture<RoundPlan> next;

    static RoundPlan first(long seed, int workers, int mapCount, HistogramPool pool) {
        long[][] nothing = new long[mapCount * KEYS.size()][];
        Arrays.fill(nothing, new long[pool.size()]);
        return new RoundPlan(pool, new SplittableRandom(seed), 0, workers * MERGES_PER_WORKER, nothing);
    }

    private RoundPlan(HistogramPool pool, SplittableRandom seeds, int key, int merges, long[][] before) {
        this.pool = pool;
        this.seeds = seeds;
        this.key = key;
        merged = before.clone();
        maps = new int[merges];
        samples = new int[merges];
        UniformRandomProvider random = seeds.split()::nextLong;
        IntSupplier map = Zipf.below(merged.length / KEYS.size(), random);
        for (int merge = 0; merge < merges; merge++) {
            maps[merge] = map.getAsInt();
            samples[merge] = random.nextInt(pool.size());
            int cell = maps[merge] * KEYS.size() + key;
            merged[cell] = merged[cell] == before[cell] ? before[cell].clone() : merged[cell];
            merged[cell][samples[merge]]++;
        }
        busiestTotal = pool.digestOfSum(merged[BUSIEST_MAP * KEYS.size() + key]);
    }

    int key() {
        return key;
    }

    int map(int merge) {
        return maps[merge];
    }

    int histogram(int merge) {
        return samples[merge];
    }

    /** The digest of a key once this round's merges are in. */
    long total(int map, int ofKey) {
        return map == BUSIEST_MAP && ofKey == key ? busiestTotal : pool.digestOfSum(merged[map * KEYS.size() + ofKey]);
    }

    /** The first call starts drawing the next round on another thread, so make it well before the plan is needed. */
    CompletableFuture<RoundPlan> next() {
        CompletableFuture<RoundPlan> known = next;
        return known != null ? known : drawNext();
    }

    private synchronized CompletableFuture<RoundPlan> drawNext() {
        CompletableFuture<RoundPlan> drawn = next;
        if (drawn == null) {
            drawn = CompletableFuture.supplyAsync(() -> new RoundPlan(pool, seeds, 1 - key, maps.length, merged));
            next = drawn;
        }
        return drawn;
    }
}
