package io.muster.client;

import io.muster.protocol.NdArray;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shared map from text to values. Numbers, arrays and sparse vectors can be merged into what is there.
 * Sums are exact, and a floating one is rounded when it is read, so the order in which merges arrive does not matter.
 */
public final class SharedMap extends SharedObject {
    /** How a merge combines two numbers, or two vectors element by element. */
    public enum Merge {
        SUM,
        MIN,
        MAX;

        final String wireName = name().toLowerCase(Locale.ROOT);
    }

    /** Some entries, and what to pass for the following page: null after the last. */
    public record Page(
            Map<String, Object> entries, @Nullable String next) {
        private static Page of(Object result) {
            List<?> pair = (List<?>) result;
            return new Page(Decoding.map(pair.get(0)), (String) pair.get(1));
        }
    }

    SharedMap(Caller caller, String name) {
        super(caller, "map", name);
    }

    /** Returns the key's value, or null. */
    public @Nullable Object get(String key) {
        return block(() -> getAsync(key));
    }

    public CompletableFuture<@Nullable Object> getAsync(String key) {
        return read(Decoding::anything, "get", key);
    }

    /** Returns those of the keys that are there, with their values at one instant. */
    public Map<String, Object> getAll(Collection<String> keys) {
        return block(() -> getAllAsync(keys));
    }

    public CompletableFuture<Map<String, Object>> getAllAsync(Collection<String> keys) {
        return read(Decoding::map, "get-all", several(keys));
    }

    /** Returns the key's vector of longs, or null. */
    public long @Nullable [] getLongs(String key) {
        return block(() -> getLongsAsync(key));
    }

    public CompletableFuture<long @Nullable []> getLongsAsync(String key) {
        return read(Decoding.as(long[].class, key), "get", key);
    }

    /** Returns the key's vector of doubles, or null. */
    public double @Nullable [] getDoubles(String key) {
        return block(() -> getDoublesAsync(key));
    }

    public CompletableFuture<double @Nullable []> getDoublesAsync(String key) {
        return read(Decoding.as(double[].class, key), "get", key);
    }

    /** Returns the key's array, of any type and shape, or null. */
    public @Nullable NdArray getArray(String key) {
        return block(() -> getArrayAsync(key));
    }

    public CompletableFuture<@Nullable NdArray> getArrayAsync(String key) {
        return read(Decoding.array(key), "get", key);
    }

    /** Stores the value and returns the one that was there, or null. */
    public @Nullable Object put(String key, Object value) {
        return block(() -> lending().putAsync(key, value));
    }

    public CompletableFuture<@Nullable Object> putAsync(String key, Object value) {
        return change(Decoding::anything, "put", key, value);
    }

    /** Stores the value without fetching the old one, and says whether the key is new. */
    public boolean set(String key, Object value) {
        return block(() -> lending().setAsync(key, value));
    }

    public CompletableFuture<Boolean> setAsync(String key, Object value) {
        return change(Boolean.class::cast, "set", key, value);
    }

    /** Stores the value and returns null, unless there is one already, which it returns. */
    public @Nullable Object putIfAbsent(String key, Object value) {
        return block(() -> lending().putIfAbsentAsync(key, value));
    }

    public CompletableFuture<@Nullable Object> putIfAbsentAsync(String key, Object value) {
        return change(Decoding::anything, "put-if-absent", key, value);
    }

    /** Removes the key and returns its value, or null. */
    public @Nullable Object remove(String key) {
        return block(() -> removeAsync(key));
    }

    public CompletableFuture<@Nullable Object> removeAsync(String key) {
        return change(Decoding::anything, "remove", key);
    }

    /** Stores the value if the key holds {@code expected}, and says whether it did. Null stands for an absent key. */
    public boolean compareAndSet(String key, @Nullable Object expected, @Nullable Object value) {
        return block(() -> lending().compareAndSetAsync(key, expected, value));
    }

    public CompletableFuture<Boolean> compareAndSetAsync(
            String key, @Nullable Object expected, @Nullable Object value) {
        return change(Boolean.class::cast, "compare-and-set", key, expected, value);
    }

    /** Returns the number of keys. */
    public long size() {
        return block(() -> sizeAsync());
    }

    public CompletableFuture<Long> sizeAsync() {
        return read(Long.class::cast, "size");
    }

    /** Returns everything at one instant. A map too large for one result must be read with {@link #page}. */
    public Map<String, Object> all() {
        return block(() -> allAsync());
    }

    public CompletableFuture<Map<String, Object>> allAsync() {
        return read(Decoding::map, "all");
    }

    /** Returns up to {@code limit} entries. {@code after} is null at first, and then {@link Page#next()}. */
    public Page page(@Nullable String after, int limit) {
        return block(() -> pageAsync(after, limit));
    }

    public CompletableFuture<Page> pageAsync(@Nullable String after, int limit) {
        return read(Page::of, "page", after, limit);
    }

    /** Returns every key at one instant, in the order of their UTF-8 bytes. */
    public List<String> keys() {
        return block(this::keysAsync);
    }

    public CompletableFuture<List<String>> keysAsync() {
        return read(SharedMap::keysOf, "keys");
    }

    /** Returns up to {@code limit} keys, and none at the end. {@code after} is null at first, and then the last key. */
    public List<String> keys(@Nullable String after, int limit) {
        return block(() -> keysAsync(after, limit));
    }

    public CompletableFuture<List<String>> keysAsync(@Nullable String after, int limit) {
        return read(SharedMap::keysOf, "keys", after, limit);
    }

    private static List<String> keysOf(Object result) {
        return ((List<?>) result).stream().map(String.class::cast).toList();
    }

    /** Adds a number or a vector to the key's value. */
    public void merge(String key, Object value) {
        block(() -> lending().mergeAsync(key, value));
    }

    public CompletableFuture<Void> mergeAsync(String key, Object value) {
        return change(Decoding::nothing, "merge", key, value);
    }

    /** Combines a number or a vector with the key's value. */
    public void merge(String key, Object value, Merge how) {
        block(() -> lending().mergeAsync(key, value, how));
    }

    public CompletableFuture<Void> mergeAsync(String key, Object value, Merge how) {
        return change(Decoding::nothing, "merge", key, value, how.wireName);
    }

    /** Adds each value to its key's: all of them or none. */
    public void mergeAll(Map<String, ?> values) {
        block(() -> lending().mergeAllAsync(values));
    }

    public CompletableFuture<Void> mergeAllAsync(Map<String, ?> values) {
        return change(Decoding::nothing, "merge-all", values);
    }

    /** Combines each value with its key's: all of them or none. */
    public void mergeAll(Map<String, ?> values, Merge how) {
        block(() -> lending().mergeAllAsync(values, how));
    }

    public CompletableFuture<Void> mergeAllAsync(Map<String, ?> values, Merge how) {
        return change(Decoding::nothing, "merge-all", values, how.wireName);
    }

    /** Adds a number or a vector to the key's value and returns the sum. */
    public Object mergeAndGet(String key, Object value) {
        return block(() -> lending().mergeAndGetAsync(key, value));
    }

    public CompletableFuture<Object> mergeAndGetAsync(String key, Object value) {
        return change(Decoding::anything, "merge-and-get", key, value);
    }

    /** Combines a number or a vector with the key's value and returns the result. */
    public Object mergeAndGet(String key, Object value, Merge how) {
        return block(() -> lending().mergeAndGetAsync(key, value, how));
    }

    public CompletableFuture<Object> mergeAndGetAsync(String key, Object value, Merge how) {
        return change(Decoding::anything, "merge-and-get", key, value, how.wireName);
    }

    /** A caller that blocks cannot change its arrays meanwhile. */
    private SharedMap lending() {
        return new SharedMap(caller.lending(), name());
    }
}
