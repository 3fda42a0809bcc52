package io.muster.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A shared first-in, first-out queue. */
public final class SharedQueue extends SharedObject {
    SharedQueue(Caller caller, String name) {
        super(caller, "queue", name);
    }

    /** Adds an item and returns how many there are. */
    public long put(Object item) {
        return block(() -> putAsync(item));
    }

    public CompletableFuture<Long> putAsync(Object item) {
        return change(Long.class::cast, "put", item);
    }

    /** Removes the oldest item, waiting until there is one. */
    public Object take() {
        return block(() -> takeAsync());
    }

    public CompletableFuture<Object> takeAsync() {
        return waitFor(Decoding::anything, "take");
    }

    /** Removes the oldest item, or returns null. */
    public @Nullable Object poll() {
        return block(() -> pollAsync());
    }

    public CompletableFuture<@Nullable Object> pollAsync() {
        return change(Decoding::anything, "poll");
    }

    /** Removes the oldest item, or returns null if there is none within {@code limit}. */
    public @Nullable Object poll(Duration limit) {
        return block(() -> pollAsync(limit));
    }

    public CompletableFuture<@Nullable Object> pollAsync(Duration limit) {
        return waitUpTo(limit, Decoding::anything, () -> null, "take");
    }

    /** Returns the oldest item without removing it, or null. */
    public @Nullable Object peek() {
        return block(() -> peekAsync());
    }

    public CompletableFuture<@Nullable Object> peekAsync() {
        return read(Decoding::anything, "peek");
    }

    /** Returns the number of items. */
    public long size() {
        return block(() -> sizeAsync());
    }

    public CompletableFuture<Long> sizeAsync() {
        return read(Long.class::cast, "size");
    }
}
