package io.muster.client;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A shared, fair semaphore, for clients without a name. Permits are held under a lease, whose number is higher than any
 * before it. The client renews the lease, so it expires ten seconds after the client has died, frozen or been cut off.
 */
public final class SharedSemaphore extends SharedObject {
    SharedSemaphore(Caller caller, String name) {
        super(caller, "semaphore", name);
    }

    private static OptionalLong lease(Object result) {
        return OptionalLong.of((Long) result);
    }

    /** Sets the permits unless they have been set before, and says whether this call did. */
    public boolean init(long permits) {
        return block(() -> initAsync(permits));
    }

    public CompletableFuture<Boolean> initAsync(long permits) {
        return change(Boolean.class::cast, "init", permits);
    }

    /** Returns how many permits are free. */
    public long availablePermits() {
        return block(() -> availablePermitsAsync());
    }

    public CompletableFuture<Long> availablePermitsAsync() {
        return read(Long.class::cast, "available");
    }

    /** Waits for the permits and returns their lease. */
    public long acquire(long permits) {
        return block(() -> acquireAsync(permits));
    }

    public CompletableFuture<Long> acquireAsync(long permits) {
        return waitFor(Long.class::cast, "acquire", permits);
    }

    /** Waits for the permits and returns their lease, which the client does not renew: it expires after {@code ttl}. */
    public long acquire(long permits, Duration ttl) {
        return block(() -> acquireAsync(permits, ttl));
    }

    public CompletableFuture<Long> acquireAsync(long permits, Duration ttl) {
        return waitFor(Long.class::cast, "acquire", permits, ttl.toMillis());
    }

    /** Returns a lease, or nothing if the permits were not free within {@code limit}. */
    public OptionalLong tryAcquire(long permits, Duration limit) {
        return block(() -> tryAcquireAsync(permits, limit));
    }

    public CompletableFuture<OptionalLong> tryAcquireAsync(long permits, Duration limit) {
        return waitUpTo(limit, SharedSemaphore::lease, OptionalLong::empty, "acquire", permits);
    }

    /** Returns a lease that lapses after {@code ttl}, or nothing if the permits were not free within {@code limit}. */
    public OptionalLong tryAcquire(long permits, Duration ttl, Duration limit) {
        return block(() -> tryAcquireAsync(permits, ttl, limit));
    }

    public CompletableFuture<OptionalLong> tryAcquireAsync(long permits, Duration ttl, Duration limit) {
        return waitUpTo(limit, SharedSemaphore::lease, OptionalLong::empty, "acquire", permits, ttl.toMillis());
    }

    /** Gives back a lease's permits and returns true, or fails with {@code Status.LEASE_LOST}. */
    public boolean release(long lease) {
        return block(() -> releaseAsync(lease));
    }

    public CompletableFuture<Boolean> releaseAsync(long lease) {
        return change(Boolean.class::cast, "release", lease);
    }

    /** Gives a lease a time to live, in place of its client's renewals. Returns true, or fails with {@code Status.LEASE_LOST}. */
    public boolean renew(long lease, Duration ttl) {
        return block(() -> renewAsync(lease, ttl));
    }

    public CompletableFuture<Boolean> renewAsync(long lease, Duration ttl) {
        return change(Boolean.class::cast, "renew", lease, ttl.toMillis());
    }
}
