package io.muster.client;

import java.util.concurrent.CompletableFuture;

/** A shared {@code long}, 0 at first. A call that would overflow it fails and changes nothing. */
public final class Counter extends SharedObject {
    /** The {@code count} numbers from {@code first} on. */
    public record Claim(long first, long count) {
        private static Claim of(Object result) {
            long[] pair = (long[]) result;
            return new Claim(pair[0], pair[1]);
        }

        /** Whether the counter had already reached the limit. */
        public boolean isEmpty() {
            return count == 0;
        }
    }

    Counter(Caller caller, String name) {
        super(caller, "counter", name);
    }

    /** Returns the value. */
    public long get() {
        return block(() -> getAsync());
    }

    public CompletableFuture<Long> getAsync() {
        return read(Long.class::cast, "get");
    }

    /** Sets the value. */
    public void set(long value) {
        block(() -> setAsync(value));
    }

    public CompletableFuture<Void> setAsync(long value) {
        return change(Decoding::nothing, "set", value);
    }

    /** Sets the value and returns the old one. */
    public long getAndSet(long value) {
        return block(() -> getAndSetAsync(value));
    }

    public CompletableFuture<Long> getAndSetAsync(long value) {
        return change(Long.class::cast, "set", value);
    }

    /** Adds to the value and returns the new one. */
    public long addAndGet(long delta) {
        return block(() -> addAndGetAsync(delta));
    }

    public CompletableFuture<Long> addAndGetAsync(long delta) {
        return change(Long.class::cast, "add", delta);
    }

    /** Adds to the value and returns the old one. */
    public long getAndAdd(long delta) {
        return block(() -> getAndAddAsync(delta));
    }

    public CompletableFuture<Long> getAndAddAsync(long delta) {
        return change(Long.class::cast, "get-and-add", delta);
    }

    /** Adds one and returns the new value. */
    public long incrementAndGet() {
        return block(() -> incrementAndGetAsync());
    }

    public CompletableFuture<Long> incrementAndGetAsync() {
        return addAndGetAsync(1);
    }

    /** Adds one and returns the old value. */
    public long getAndIncrement() {
        return block(() -> getAndIncrementAsync());
    }

    public CompletableFuture<Long> getAndIncrementAsync() {
        return getAndAddAsync(1);
    }

    /** Sets the value if it is {@code expected}, and says whether it was. */
    public boolean compareAndSet(long expected, long value) {
        return block(() -> compareAndSetAsync(expected, value));
    }

    public CompletableFuture<Boolean> compareAndSetAsync(long expected, long value) {
        return change(Boolean.class::cast, "compare-and-set", expected, value);
    }

    /** Takes up to {@code count} consecutive numbers below {@code limit}. */
    public Claim claim(long count, long limit) {
        return block(() -> claimAsync(count, limit));
    }

    public CompletableFuture<Claim> claimAsync(long count, long limit) {
        return change(Claim::of, "claim", count, limit);
    }
}
