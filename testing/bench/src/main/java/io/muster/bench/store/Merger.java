package io.muster.bench.store;

import java.util.concurrent.CompletableFuture;

/** Where a worker's histograms go: to its connection, or into a task. */
public interface Merger {
    CompletableFuture<?> merge(String map, String key, long[] values);

    CompletableFuture<?> merge(String map, String key, double[] values);
}
