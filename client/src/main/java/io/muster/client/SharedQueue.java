package io.muster.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A shared first-in, first-out queue. A named client holds no lease, so it gets items only by take and poll. */
public final class SharedQueue extends SharedObject {
    /** An item that is held under a lease, whose number is higher than any before it in its queue. */
    public record Item(Object value, long lease) {
        private static Item of(Object result) {
            List<Object> numberAndValue = Decoding.list(result);
            return new Item(numberAndValue.get(1), (Long) numberAndValue.get(0));
        }
    }

    /** Items that are held under one lease, and so are confirmed or released together. */
    public record Items(List<Object> values, long lease) {
        private static Items of(Object result) {
            Item all = Item.of(result);
            return new Items(Decoding.list(all.value), all.lease);
        }
    }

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

    /** Adds up to 10,000 items in their order, all or none, and returns how many there are. */
    public long putAll(Collection<?> items) {
        return block(() -> putAllAsync(items));
    }

    public CompletableFuture<Long> putAllAsync(Collection<?> items) {
        return change(Long.class::cast, "put-all", several(items));
    }

    /** Removes the oldest item, waiting until there is one. A taker that dies then loses it, which {@link #receive} avoids. */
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

    /**
     * Waits for the oldest free item, and holds it until it is confirmed or released. The client renews the lease, so the
     * item returns to its place ten seconds after the client has died, frozen or been cut off.
     */
    public Item receive() {
        return block(() -> receiveAsync());
    }

    public CompletableFuture<Item> receiveAsync() {
        return waitFor(Item::of, "receive");
    }

    /** As {@link #receive()}, or null if no item is free within {@code limit}. */
    public @Nullable Item receive(Duration limit) {
        return block(() -> receiveAsync(limit));
    }

    public CompletableFuture<@Nullable Item> receiveAsync(Duration limit) {
        return waitUpTo(limit, Item::of, () -> null, "receive");
    }

    /** As {@link #take}, for the oldest free items. It waits only for the first, and stops at {@code most} or 1 MiB. */
    public List<Object> takeMany(int most) {
        return block(() -> takeManyAsync(most));
    }

    public CompletableFuture<List<Object>> takeManyAsync(int most) {
        return waitFor(Decoding::list, "take-many", most);
    }

    /** As {@link #takeMany}, but returns an empty list if no item is free. */
    public List<Object> pollMany(int most) {
        return block(() -> pollManyAsync(most));
    }

    public CompletableFuture<List<Object>> pollManyAsync(int most) {
        return change(Decoding::list, "poll-many", most);
    }

    /** As {@link #takeMany}, but returns an empty list if no item is free within {@code limit}. */
    public List<Object> pollMany(int most, Duration limit) {
        return block(() -> pollManyAsync(most, limit));
    }

    public CompletableFuture<List<Object>> pollManyAsync(int most, Duration limit) {
        return waitUpTo(limit, Decoding::list, List::of, "take-many", most);
    }

    /** As {@link #receive()}, for the items that {@link #takeMany} would get. */
    public Items receiveMany(int most) {
        return block(() -> receiveManyAsync(most));
    }

    public CompletableFuture<Items> receiveManyAsync(int most) {
        return waitFor(Items::of, "receive-many", most);
    }

    /** As {@link #receiveMany(int)}, or null if no item is free within {@code limit}. */
    public @Nullable Items receiveMany(int most, Duration limit) {
        return block(() -> receiveManyAsync(most, limit));
    }

    public CompletableFuture<@Nullable Items> receiveManyAsync(int most, Duration limit) {
        return waitUpTo(limit, Items::of, () -> null, "receive-many", most);
    }

    /** Removes a lease's items for good, or fails with {@code Status.LEASE_LOST}, as do the other calls on a lease. */
    public void confirm(long lease) {
        block(() -> confirmAsync(lease));
    }

    public CompletableFuture<Void> confirmAsync(long lease) {
        return change(Decoding::nothing, "confirm", lease);
    }

    /** Returns a lease's items to their places. */
    public void release(long lease) {
        block(() -> releaseAsync(lease));
    }

    public CompletableFuture<Void> releaseAsync(long lease) {
        return change(Decoding::nothing, "release", lease);
    }

    /** Gives a lease a time to live, in place of its client's renewals. Another client can then confirm it. */
    public void renew(long lease, Duration ttl) {
        block(() -> renewAsync(lease, ttl));
    }

    public CompletableFuture<Void> renewAsync(long lease, Duration ttl) {
        return change(Decoding::nothing, "renew", lease, ttl.toMillis());
    }

    /** Returns the oldest free item without removing it, or null. */
    public @Nullable Object peek() {
        return block(() -> peekAsync());
    }

    public CompletableFuture<@Nullable Object> peekAsync() {
        return read(Decoding::anything, "peek");
    }

    /** Returns the number of items, with those that are held. */
    public long size() {
        return block(() -> sizeAsync());
    }

    public CompletableFuture<Long> sizeAsync() {
        return read(Long.class::cast, "size");
    }
}
