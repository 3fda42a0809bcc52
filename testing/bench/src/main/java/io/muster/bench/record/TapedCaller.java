package io.muster.bench.record;

import io.muster.bench.record.Tape.Call;
import io.muster.bench.record.Tape.Method;
import io.muster.bench.store.StoreCaller;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts a caller's calls on a tape, and refuses those that the rules could not judge. */
public final class TapedCaller implements StoreCaller {
    private final StoreCaller caller;
    private final Tape tape;
    private final IntSupplier newClient;
    private final int client;

    public TapedCaller(StoreCaller caller, Tape tape, IntSupplier newClient) {
        this.caller = caller;
        this.tape = tape;
        this.newClient = newClient;
        client = newClient.getAsInt();
    }

    @Override
    public CompletableFuture<Long> increment(String counter) {
        return tape.record(new Call(client, Method.INCREMENT, counter, null), () -> caller.increment(counter));
    }

    @Override
    public CompletableFuture<Long> get(String counter) {
        return tape.record(new Call(client, Method.COUNT, counter, null), () -> caller.get(counter));
    }

    @Override
    public CompletableFuture<?> merge(String map, String key, long[] values) {
        return recordMerge(map, key, values, () -> caller.merge(map, key, values));
    }

    /** Doubles are not recorded: only the round merges them, and it checks every answer itself. */
    @Override
    public CompletableFuture<?> merge(String map, String key, double[] values) {
        return caller.merge(map, key, values);
    }

    @Override
    public CompletableFuture<double @Nullable []> readDoubles(String map, String key) {
        return caller.readDoubles(map, key);
    }

    /** Counts as a merge into each key. */
    @Override
    public CompletableFuture<?> mergeAll(String map, Map<String, long[]> entries) {
        Supplier<CompletableFuture<?>> send = () -> caller.mergeAll(map, entries);
        for (Map.Entry<String, long[]> entry : entries.entrySet()) {
            Supplier<CompletableFuture<?>> inner = send;
            send = () -> recordMerge(map, entry.getKey(), entry.getValue(), inner);
        }
        return send.get();
    }

    @Override
    public CompletableFuture<long @Nullable []> read(String map, String key) {
        return tape.record(new Call(client, Method.TOTAL, map + "/" + key, null), () -> caller.read(map, key));
    }

    /** Parked parties may share a connection, and each arrives once. */
    @Override
    public CompletableFuture<Long> await(String barrier, int parties, Duration deadline) {
        return tape.record(
                new Call(newClient.getAsInt(), Method.ARRIVE, barrier, (long) parties),
                () -> caller.await(barrier, parties, deadline));
    }

    @Override
    public CompletableFuture<Long> claim(String counter) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<?> set(String counter, long value) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<?> delete(String counter) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<?> checkpoint(long round) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<?> post(String name, Object message) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<Object> awaitPost(String name) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<long[]> reduce(Party party, long[] values, Duration deadline) {
        throw cannotRecord();
    }

    @Override
    public CompletableFuture<double[]> reduce(Party party, double[] values, Duration deadline) {
        throw cannotRecord();
    }

    @Override
    public void chain(Duration deadline, Consumer<StoreCaller> calls) {
        throw cannotRecord();
    }

    @Override
    public void close() {
        caller.close();
    }

    private CompletableFuture<?> recordMerge(
            String map, String key, long[] values, Supplier<CompletableFuture<?>> send) {
        return tape.record(
                new Call(client, Method.MERGE, map + "/" + key, values),
                () -> send.get().thenRun(() -> {}));
    }

    private static UnsupportedOperationException cannotRecord() {
        return new UnsupportedOperationException("no rule judges this call");
    }
}
