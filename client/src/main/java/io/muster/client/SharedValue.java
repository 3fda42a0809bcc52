package io.muster.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shared value, which callers can wait for. */
public final class SharedValue extends SharedObject {
    SharedValue(Caller caller, String name) {
        super(caller, "value", name);
    }

    /** Returns the value, or null. */
    public @Nullable Object get() {
        return block(() -> getAsync());
    }

    public CompletableFuture<@Nullable Object> getAsync() {
        return read(Decoding::anything, "get");
    }

    /** Sets the value and wakes those who wait for it. */
    public void set(Object value) {
        block(() -> setAsync(value));
    }

    public CompletableFuture<Void> setAsync(Object value) {
        return change(Decoding::nothing, "set", value);
    }

    /** Sets the value if it is {@code expected}, and says whether it was. Null stands for no value. */
    public boolean compareAndSet(@Nullable Object expected, @Nullable Object value) {
        return block(() -> compareAndSetAsync(expected, value));
    }

    public CompletableFuture<Boolean> compareAndSetAsync(@Nullable Object expected, @Nullable Object value) {
        return change(Boolean.class::cast, "compare-and-set", expected, value);
    }

    /** Returns the value, once there is one. */
    public Object await() {
        return block(() -> awaitAsync());
    }

    public CompletableFuture<Object> awaitAsync() {
        return waitFor(Decoding::anything, "await");
    }

    /** Returns the value, or null if there is none within {@code limit}. */
    public @Nullable Object await(Duration limit) {
        return block(() -> awaitAsync(limit));
    }

    public CompletableFuture<@Nullable Object> awaitAsync(Duration limit) {
        return waitUpTo(limit, Decoding::anything, () -> null, "await");
    }
}
