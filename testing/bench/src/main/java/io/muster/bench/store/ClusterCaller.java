package io.muster.bench.store;

import io.muster.client.Counter;
import io.muster.client.Muster;
import io.muster.client.Task;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls through the public client's asynchronous methods.
 *
 * @param stepKeys set in the view for a named client's calls that are outside its program
 */
record ClusterCaller(Muster muster, boolean named, @Nullable AtomicLong stepKeys) implements StoreCaller {
    ClusterCaller(Muster muster, boolean named) {
        this(muster, named, null);
    }

    @Override
    public StoreCaller aside() {
        return named ? new ClusterCaller(muster, true, new AtomicLong()) : this;
    }

    @Override
    public CompletableFuture<Long> increment(String counter) {
        Muster view = stepKeys == null ? muster : muster.step(Long.toString(stepKeys.getAndIncrement()));
        return view.counter(counter).incrementAndGetAsync();
    }

    @Override
    public CompletableFuture<Long> claim(String counter) {
        return muster.counter(counter).claimAsync(1, Long.MAX_VALUE).thenApply(Counter.Claim::first);
    }

    @Override
    public CompletableFuture<Long> get(String counter) {
        return stepKeys == null
                ? muster.counter(counter).getAsync()
                : muster.readAsync("counter", counter, "get").thenApply(Long.class::cast);
    }

    @Override
    public CompletableFuture<?> set(String counter, long value) {
        return muster.counter(counter).setAsync(value);
    }

    @Override
    public CompletableFuture<?> delete(String counter) {
        return muster.counter(counter).deleteAsync();
    }

    @Override
    public CompletableFuture<?> merge(String map, String key, long[] values) {
        return muster.withLentArrays().map(map).mergeAsync(key, values);
    }

    @Override
    public CompletableFuture<?> merge(String map, String key, double[] values) {
        return muster.withLentArrays().map(map).mergeAsync(key, values);
    }

    @Override
    public CompletableFuture<double @Nullable []> readDoubles(String map, String key) {
        return muster.map(map).getDoublesAsync(key);
    }

    @Override
    public CompletableFuture<?> mergeAll(String map, Map<String, long[]> entries) {
        return muster.withLentArrays().map(map).mergeAllAsync(entries);
    }

    @Override
    public CompletableFuture<long @Nullable []> read(String map, String key) {
        return muster.map(map).getLongsAsync(key);
    }

    @Override
    public CompletableFuture<Long> await(String barrier, int parties, Duration deadline) {
        return muster.withDeadline(deadline).barrier(barrier, parties).awaitAsync();
    }

    @Override
    public CompletableFuture<long[]> reduce(Party party, long[] values, Duration deadline) {
        return muster.withDeadline(deadline)
                .withLentArrays()
                .allreduce(party.allreduce(), party.parties())
                .reduceAsync(party.number(), party.round(), values);
    }

    @Override
    public CompletableFuture<double[]> reduce(Party party, double[] values, Duration deadline) {
        return muster.withDeadline(deadline)
                .withLentArrays()
                .allreduce(party.allreduce(), party.parties())
                .reduceAsync(party.number(), party.round(), values);
    }

    @Override
    public void chain(Duration deadline, Consumer<StoreCaller> calls) {
        muster.withDeadline(deadline).chainAsync(next -> {
            calls.accept(new ClusterCaller(next, true));
            return CompletableFuture.completedFuture(null);
        });
    }

    @Override
    public void sideBySide(Runnable calls) {
        muster.sideBySide(calls);
    }

    @Override
    public CompletableFuture<@Nullable Object> runTasks(
            String name, int count, String map, String key, BiFunction<Integer, Merger, CompletableFuture<?>> work) {
        return muster.withLentArrays()
                .tasks(name, count)
                .runThenGetAsync(map, key, task -> work.apply(task.index(), new TaskMerger(task)));
    }

    private record TaskMerger(Task task) implements Merger {
        @Override
        public CompletableFuture<?> merge(String map, String key, long[] values) {
            return add(map, key, values);
        }

        @Override
        public CompletableFuture<?> merge(String map, String key, double[] values) {
            return add(map, key, values);
        }

        private CompletableFuture<?> add(String map, String key, Object values) {
            task.map(map).merge(key, values);
            return CompletableFuture.completedFuture(task);
        }
    }

    @Override
    public CompletableFuture<?> checkpoint(long round) {
        return muster.checkpointAsync(
                ByteBuffer.allocate(Long.BYTES).putLong(round).array());
    }

    @Override
    public CompletableFuture<?> post(String name, Object message) {
        return muster.value(name).setAsync(message);
    }

    @Override
    public CompletableFuture<Object> awaitPost(String name) {
        return muster.value(name).awaitAsync();
    }

    @Override
    public void close() {
        muster.close();
    }
}
