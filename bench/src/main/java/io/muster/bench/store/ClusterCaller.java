package io.muster.bench.store;

import io.muster.client.Counter;
import io.muster.client.Muster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Makes the calls through the public client's asynchronous methods. */
record ClusterCaller(List<Muster> clients, ToIntFunction<String> route) implements Caller {
    ClusterCaller(Muster muster) {
        this(List.of(muster), _ -> 0);
    }

    private Muster to(String name) {
        return clients.get(route.applyAsInt(name));
    }

    @Override
    public CompletableFuture<Long> increment(String counter) {
        return to(counter).counter(counter).incrementAndGetAsync();
    }

    @Override
    public CompletableFuture<Long> claim(String counter) {
        return to(counter).counter(counter).claimAsync(1, Long.MAX_VALUE).thenApply(Counter.Claim::first);
    }

    @Override
    public CompletableFuture<Long> get(String counter) {
        return to(counter).counter(counter).getAsync();
    }

    @Override
    public CompletableFuture<?> set(String counter, long value) {
        return to(counter).counter(counter).setAsync(value);
    }

    @Override
    public CompletableFuture<?> delete(String counter) {
        return to(counter).counter(counter).deleteAsync();
    }

    @Override
    public CompletableFuture<?> merge(String map, String key, long[] values) {
        return to(map).map(map).mergeAsync(key, values);
    }

    @Override
    public CompletableFuture<?> mergeAll(String map, Map<String, long[]> entries) {
        return to(map).map(map).mergeAllAsync(entries);
    }

    @Override
    public CompletableFuture<long @Nullable []> read(String map, String key) {
        return to(map).map(map).getLongsAsync(key);
    }

    @Override
    public CompletableFuture<Long> await(String barrier, int parties, Duration deadline) {
        return to(barrier).withDeadline(deadline).barrier(barrier, parties).awaitAsync();
    }

    @Override
    public void chain(Duration deadline, Consumer<Caller> calls) {
        clients.getFirst().withDeadline(deadline).chainAsync(next -> {
            calls.accept(new ClusterCaller(next));
            return CompletableFuture.completedFuture(null);
        });
    }

    @Override
    public CompletableFuture<?> checkpoint(long round) {
        byte[] state = ByteBuffer.allocate(Long.BYTES).putLong(round).array();
        return CompletableFuture.allOf(
                clients.stream().map(client -> client.checkpointAsync(state)).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public CompletableFuture<?> post(String name, Object message) {
        return to(name).value(name).setAsync(message);
    }

    @Override
    public CompletableFuture<Object> awaitPost(String name) {
        return to(name).value(name).awaitAsync();
    }

    @Override
    public void close() {
        clients.forEach(Muster::close);
    }
}
