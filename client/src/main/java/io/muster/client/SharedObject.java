package io.muster.client;

import io.muster.client.engine.calls.Request.Kind;
import io.muster.client.types.Order;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A handle on an object in the cluster, which comes into being on first use. Handles are cheap and thread-safe. Each
 * blocking method has a twin, ending in {@code Async}, that returns a future.
 */
public abstract class SharedObject {
    final Caller caller;
    private final String type;
    private final String name;

    SharedObject(Caller caller, String type, String name) {
        this.caller = caller;
        this.type = type;
        this.name = name;
    }

    public final String name() {
        return name;
    }

    /** Deletes the object, wakes its waiters with {@code Status.DELETED}, and says whether it existed. */
    public final boolean delete() {
        return block(this::deleteAsync);
    }

    public final CompletableFuture<Boolean> deleteAsync() {
        return change(Boolean.class::cast, "delete");
    }

    @Override
    public final String toString() {
        return type + " " + name;
    }

    final <T> T block(Supplier<CompletableFuture<T>> call) {
        return caller.block(call);
    }

    final <T> CompletableFuture<T> read(Function<Object, T> convert, String method, @Nullable Object... arguments) {
        return caller.submit(caller.request(Kind.READ, convert, type, name, method, arguments));
    }

    final <T> CompletableFuture<T> change(Function<Object, T> convert, String method, @Nullable Object... arguments) {
        return caller.submit(caller.request(Kind.CHANGE, convert, type, name, method, arguments));
    }

    final <T> CompletableFuture<T> waitFor(Function<Object, T> convert, String method, @Nullable Object... arguments) {
        return caller.submit(caller.request(Kind.WAIT, convert, type, name, method, arguments));
    }

    /** Without {@code atLimit} to give a result, reaching the limit is a failure. */
    final <T> CompletableFuture<T> waitUpTo(
            Duration limit,
            Function<Object, T> convert,
            @Nullable Supplier<T> atLimit,
            String method,
            @Nullable Object... arguments) {
        return caller.submit(caller.withWaitLimit(limit)
                .request(Kind.WAIT, convert, type, name, method, arguments)
                .atWaitLimit(atLimit));
    }

    /** The order of a plain set can differ in each process, and a named worker's rerun must make the same bytes. */
    static @Nullable Object[] several(Collection<?> values) {
        try {
            return Order.valuesOf(values, value -> value).toArray();
        } catch (IllegalArgumentException leftToTheEncoder) {
            return values.toArray();
        }
    }
}
