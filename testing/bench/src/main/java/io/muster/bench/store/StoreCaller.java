package io.muster.bench.store;

import io.muster.client.Muster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that workloads make, over one connection. Tests put a store with planted faults behind it. */
public interface StoreCaller extends Merger, AutoCloseable {
    /** For a workload that is written on the client itself. */
    default Muster muster() {
        throw new UnsupportedOperationException("this caller does not lend its client");
    }

    /** One party's place in one round of an allreduce. */
    record Party(String allreduce, int parties, int number, long round) {}

    /** Adds one and returns the new value. */
    CompletableFuture<Long> increment(String counter);

    /** Claims one index, from 0. */
    CompletableFuture<Long> claim(String counter);

    CompletableFuture<Long> get(String counter);

    CompletableFuture<?> set(String counter, long value);

    CompletableFuture<?> delete(String counter);

    CompletableFuture<?> mergeAll(String map, Map<String, long[]> entries);

    CompletableFuture<long @Nullable []> read(String map, String key);

    CompletableFuture<double @Nullable []> readDoubles(String map, String key);

    CompletableFuture<Long> await(String barrier, int parties, Duration deadline);

    CompletableFuture<long[]> reduce(Party party, long[] values, Duration deadline);

    CompletableFuture<double[]> reduce(Party party, double[] values, Duration deadline);

    /** Sends the calls that are made on the given view together, to run one after another. Needs a named caller. */
    void chain(Duration deadline, Consumer<StoreCaller> calls);

    /** A view on the same connection for adds and reads of counters that are no part of a named worker's program. */
    default StoreCaller aside() {
        return this;
    }

    /** On a chain's view: the calls that this makes may run at once. */
    default void sideBySide(Runnable calls) {
        calls.run();
    }

    /** Does tasks until all are done, and gets the map's key. The work gets a task's number, and where its merges go. */
    default CompletableFuture<@Nullable Object> runTasks(
            String name, int count, String map, String key, BiFunction<Integer, Merger, CompletableFuture<?>> work) {
        throw new UnsupportedOperationException("this store has no tasks");
    }

    CompletableFuture<?> checkpoint(long round);

    /** Leaves a message for the other parts of a fleet. */
    CompletableFuture<?> post(String name, Object message);

    CompletableFuture<Object> awaitPost(String name);

    /** Closes the connection without waiting for answers. */
    @Override
    void close();
}
